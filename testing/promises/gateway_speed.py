#!/usr/bin/env python3
"""Times a gateway's large posts, its posts among silent validators and during a change, and a follower's sync.

Run it from the project's root, with the names of the plays. It prints figures, and judges nothing.
"""

import argparse
import os
import shutil
import signal
import statistics
import sys
import time
from functools import partial
from pathlib import Path
from urllib.request import urlopen

sys.dont_write_bytecode = True
from check import new_folder  # noqa: E402
from gateway_cases import post  # noqa: E402
from kept_mail_cases import begin, change_validators  # noqa: E402
from net import Net, Server  # noqa: E402
from postman import until  # noqa: E402


def timed(net: Net, gateway: Server, body: bytes, query: str = "") -> float:
    began = time.monotonic()
    answer = post(net, gateway, body, query)
    assert "code" not in answer, answer
    return round(time.monotonic() - began, 3)


def large(net: Net) -> None:
    """30 posts of 5 MiB, ten a second, to a gateway on two cores."""
    net.n = 4
    net.found()
    net.register("a", "--burst", 64, interval_ms=1000)
    gateway = net.gateway("a")
    gateway.kill()
    gateway.command = ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[:2])), *gateway.command]
    gateway.start()
    timed(net, gateway, b"first", "wait=final")
    bodies, times, began = [os.urandom((5 << 20) - 2) for _ in range(30)], [], time.monotonic()
    for number, body in enumerate(bodies):
        time.sleep(max(0, began + number / 10 - time.monotonic()))
        times.append(timed(net, gateway, body))
    print(f"30 in {time.monotonic() - began:.2f} s, median {statistics.median(times):.3f}, most {max(times)}")


def silent(net: Net) -> None:
    """The gateway reaches six validators of ten. The relay to the others is frozen."""
    net.n = 10
    net.found()
    net.register("a")
    net.run("far.py", net.host, 17900, 18100, 6, 0)
    far = net.run("far.py", net.host, 17906, 18106, 4, 0)
    genesis = net.folder / "far.json"
    genesis.write_text((net.folder / "genesis.json").read_text().replace(f"{net.host}:181", f"{net.host}:179"))
    net.genesis = str(genesis)
    gateway = net.gateway("a")
    print("before:", [timed(net, gateway, b"%d" % number, "wait=final") for number in range(5)])
    far.send_signal(signal.SIGSTOP)
    print("after:", [timed(net, gateway, b"%d" % number, "wait=final") for number in range(5, 15)])
    far.send_signal(signal.SIGCONT)


def change(net: Net) -> None:
    """Posts follow each other while the validators change."""
    begin(net, 86400)
    net.register("a")
    gateway = net.gateway("a")
    changing = net.thread(change_validators, net, dict(enumerate(net.v)), [0, 1, 2, 3, 4], 2)
    times: list[float] = []
    while changing.is_alive():
        times.append(timed(net, gateway, b"%d" % len(times)))
        time.sleep(0.3)
    assert (gateway.data / "epoch-2").exists()
    print(f"{len(times)} posts, median {statistics.median(times):.3f}, the slowest {sorted(times)[-3:]}")


def follow(net: Net, count: int = 2000) -> None:
    """A new follower copies small blocks from another's archive."""
    begin(net, 86400)
    net.register("a", "--burst", 256, "--bundle-bytes", 65536, "--cpu-ms", 20, interval_ms=50)
    gateway, first = net.gateway("a"), net.follower("a", "first")
    for number in range(count):
        timed(net, gateway, b"%d" % number, "current=false")

    def has_all(follower: Server) -> bool:
        lines = urlopen(f"http://{net.host}:{follower.port}/metrics").read().decode().splitlines()
        return f"gateway_final_number {count}" in lines and "gateway_archive_behind_blocks 0" in lines

    until("the first has all", lambda: has_all(first), 300)
    for name in "second", "third", "fourth":
        began = time.monotonic()
        follower = net.follower("a", name, "--from", f"http://{net.host}:{first.port}")
        until("it has all", partial(has_all, follower), 300)
        assert follower.process
        ticks = sum([int(it) for it in Path(f"/proc/{follower.process.pid}/stat").read_text().split()[13:15]])
        print(f"{count} blocks in {time.monotonic() - began:.2f} s from its start, for {ticks / 100} s of CPU")


def main() -> None:
    plays = {play.__name__: play for play in (large, silent, change, follow)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("play", choices=plays)
    name = parser.parse_args().play
    net = Net(new_folder(), name)
    try:
        plays[name](net)
    finally:
        net.stop()
        shutil.rmtree(net.folder)


if __name__ == "__main__":
    main()
