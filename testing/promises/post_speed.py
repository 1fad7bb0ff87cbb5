#!/usr/bin/env python3
"""Times posts that each await the last one's answer, and reads of their chain at a second gateway.

Four validators are 100 ms from each other and from the gateways, and a block is due each 100 ms.
Run it from the project's root. It prints figures, and judges nothing.
"""

import argparse
import os
import shutil
import statistics
import sys
import time

sys.dont_write_bytecode = True
from check import new_folder  # noqa: E402
from net import Net, Server  # noqa: E402
from postman import ZERO  # noqa: E402


def report(what: str, times: list[float]) -> None:
    median, high = statistics.median(times), statistics.quantiles(times, n=10)[-1]
    print(f"{what}: {len(times)}, median {1000 * median:.0f} ms, nine in ten within {1000 * high:.0f}")


def play(net: Net, seconds: float, query: str) -> None:
    net.n = 4
    net.found(slow_ms=50)
    net.register("a", "--burst", 256, "--bundle-bytes", 65536, interval_ms=100)
    net.run("far.py", net.host, 17900, 18100, net.n, 50)
    far = net.folder / "far.json"
    far.write_text((net.folder / "genesis.json").read_text().replace(f"{net.host}:181", f"{net.host}:179"))
    net.genesis = str(far)
    gateway, second = net.gateway("a"), net.gateway("a", "b")
    end, parent = time.monotonic() + seconds, ZERO
    posts: list[float] = []
    reads: list[float] = []
    pings: list[float] = []

    def repeat(server: Server, path: str, times: list[float]) -> None:
        while time.monotonic() < end:
            answer = net.ask(server, path)
            times.append(answer["t"] - answer["t0"])
            time.sleep(0.2)

    net.thread(repeat, second, "/v1/chains/a", reads)
    net.thread(repeat, Server(net, "relay", 17900, net.folder, []), "/healthz", pings)
    while (left := end - time.monotonic()) > 0:
        time.sleep(max(0, len(posts) / 10 - (seconds - left)))
        answer = net.ask(gateway, f"/v1/chains/a/blocks?parent={parent}&{query}", b"\0\0" + os.urandom(16000))
        if answer["status"] in (200, 202):
            parent = answer["got"]["id"]
            posts.append(answer["t"] - answer["t0"])
    report("round trips", pings)
    report(f"posts of {10 * seconds:.0f}", posts)
    report("reads", reads)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--query", default="", help="more for each post, such as current=false or wait=stored")
    args = parser.parse_args()
    net = Net(new_folder(), "post_speed")
    try:
        play(net, args.seconds, args.query)
    finally:
        net.stop()
        shutil.rmtree(net.folder)


if __name__ == "__main__":
    main()
