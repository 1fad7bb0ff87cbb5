#!/usr/bin/env python3
"""What `lattice run` costs: a 5 MB hand-in against `lattice validator`, a forwarded read, and a closed epoch."""

import argparse
import os
import shutil
import signal
import statistics
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from check import new_folder  # noqa: E402
from net import HERE, Net, Server, at_once  # noqa: E402
from turn_cases import serve, wait_until_seated  # noqa: E402

BUNDLE_BYTES, POSTS, ROUNDS, IDLE_S = 5_000_000, 20, 3, 30


def children(pid: int) -> list[int]:
    return [int(it) for task in Path(f"/proc/{pid}/task").iterdir() for it in (task / "children").read_text().split()]


def family(pid: int) -> list[int]:
    return [pid, *(it for child in children(pid) for it in family(child))]


def is_later(pid: int) -> bool:
    return b"epochs" in Path(f"/proc/{pid}/cmdline").read_bytes()


def cpu_s(pids: list[int]) -> float:
    stats = [Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split() for pid in pids]
    return sum(int(it[11]) + int(it[12]) for it in stats) / os.sysconf("SC_CLK_TCK")


def own_mb(pids: list[int]) -> float:
    """Without the program's pages, which all share."""
    return sum(int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) for pid in pids) / 1000


def timed(net: Net, server: Server, path: str, body: bytes | None = None) -> tuple[float, str]:
    began = time.monotonic()
    answer = net.ask(server, path, body)
    assert answer["status"] == 200, answer
    return 1000 * (time.monotonic() - began), (answer["got"] or {}).get("id", "")


def spread(times: list[float]) -> str:
    return f"least {min(times):.1f} ms, median {statistics.median(times):.1f}, most {max(times):.1f}"


def measure(net: Net) -> None:
    net.found()
    net.register("a", "--burst", 16, module=str(HERE.parents[1] / "examples/checksum.wat"))
    gateway, plain, block = net.gateway("a"), [it.command for it in net.v], ""
    for is_served in [False, True] * ROUNDS:
        at_once(lambda it: it.kill(signal.SIGTERM), net.v)
        for server, command in zip(net.v, plain, strict=True):
            shutil.rmtree(server.home / "programs", ignore_errors=True)
            server.command = command
            serve(net, server) if is_served else server.start()
        at_once(Server.whole, [*net.v, gateway])
        pids, times = [it.process.pid for it in net.v if it.process], []
        before = cpu_s(pids)
        for _ in range(POSTS + 2):
            took_ms, block = timed(net, gateway, "/v1/chains/a/blocks?wait=saved", os.urandom(BUNDLE_BYTES))
            timed(net, gateway, f"/v1/blocks/{block}/proof?wait_ms=20000")
            times.append(took_ms)
        own = f"; all services took {1000 * (cpu_s(pids) - before) / len(times):.1f} ms of CPU a post" * is_served
        print(f"{'run' if is_served else 'validator'}: saved after {spread(times[2:])}{own}", flush=True)

    def read() -> str:
        return spread([timed(net, net.v[0], f"/v1/blocks/{block}/bundle?epoch=1")[0] for _ in range(POSTS + 1)][1:])

    print(f"a bundle from the front: {read()}")
    net.must("rotate", net.v[1].home)
    wait_until_seated(net, net.v, 2)
    print(f"forwarded to a closed epoch: {read()}", flush=True)
    time.sleep(10)
    services = [it.process.pid for it in net.v if it.process]
    epochs = [sorted(children(pid), key=is_later) for pid in services]
    groups = {"a service": services}
    for place, name in enumerate(["a closed epoch", "an idle live epoch"]):
        groups[name] = [pid for own in epochs for pid in family(own[place])]
    then = {name: cpu_s(pids) for name, pids in groups.items()}
    time.sleep(IDLE_S)
    for name, pids in groups.items():
        share = (cpu_s(pids) - then[name]) / IDLE_S / net.n
        print(f"{name}: {100 * share:.2f}% of a core, {own_mb(pids) / net.n:.0f} MB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--validators", type=int, default=7)
    net = Net(new_folder(), "service cost", parser.parse_args().validators)
    try:
        measure(net)
    finally:
        net.stop()
        shutil.rmtree(net.folder)


if __name__ == "__main__":
    main()
