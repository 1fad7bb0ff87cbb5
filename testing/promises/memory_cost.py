#!/usr/bin/env python3
"""Prints the memory of four validators each minute, while ten chains post 100 small blocks a second.

Run it from the project's root: memory_cost.py MINUTES RETENTION_S. glibc gives the last validator's free memory back
at once, which tells what the program holds from what the allocator keeps.
"""

import http.client
import os
import re
import shutil
import sys
import time
from contextlib import suppress
from pathlib import Path

sys.dont_write_bytecode = True
from check import new_folder  # noqa: E402
from net import Net, Server  # noqa: E402

CHAINS, GAP_S = 10, 0.1


def produce(net: Net, gateway: Server) -> None:
    connection, due = http.client.HTTPConnection(net.host, gateway.port, timeout=30), time.monotonic()
    while not net.over.wait(max(0, due - time.monotonic())):
        try:
            path = f"/v1/chains/{gateway.chain}/blocks?current=false&wait=received"
            connection.request("POST", path, b"\0\0" + os.urandom(998))
            connection.getresponse().read()
        except (OSError, http.client.HTTPException):
            connection.close()
        due = max(due + GAP_S, time.monotonic() - 5)


def usage(server: Server) -> str:
    """Megabytes that no file backs, and open files."""
    with suppress(OSError, ValueError):
        folder = Path(f"/proc/{server.process.pid if server.process else 0}")
        [kb] = re.findall(r"RssAnon:\s*(\d+)", (folder / "status").read_text())
        return f"{int(kb) / 1000:.1f} ({len(os.listdir(folder / 'fd'))})"
    return "down"


def main(minutes: int, retention_s: int) -> None:
    net = Net(new_folder(), "memory", 4, retention_s)
    try:
        net.found()
        net.v[3].env = dict(MALLOC_ARENA_MAX="1", MALLOC_TRIM_THRESHOLD_="65536", MALLOC_MMAP_THRESHOLD_="65536")
        net.v[3].kill(), net.v[3].start()
        for chain in map("c{}".format, range(CHAINS)):
            net.register(chain, "--bundle-bytes", 65536, interval_ms=int(GAP_S * 1000))
            net.thread(produce, net, net.gateway(chain))
        print("minute", "final blocks", *(f"{it.name} MB (files)" for it in net.v + net.gateways[:1]), sep=" | ")
        for minute in range(1, minutes + 1):
            time.sleep(60)
            tips = [net.ask(net.v[0], f"/v1/chains/{it}?hint=true") for it in net.chains]
            is_known = all(it["status"] == 200 for it in tips)
            final = sum(it["got"]["final"]["number"] for it in tips) if is_known else "unknown"
            print(minute, final, *map(usage, net.v + net.gateways[:1]), sep=" | ", flush=True)
    finally:
        net.stop()
        shutil.rmtree(net.folder)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
