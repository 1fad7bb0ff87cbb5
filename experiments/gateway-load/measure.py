#!/usr/bin/env python3
"""Measures gateways on a devnet of their own: posts in a row, idleness, and posts under 1,000 readers.

Run it from the project's root. It needs Linux, and `wrk` for the readers. It prints one JSON value for each figure.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import http.client
import json
import os
import pathlib
import random
import socket
import subprocess
import tempfile
import time
from typing import Any

READERS = 1000
IDLE_S = 15
# The new head is the old one plus 1, so the rules cost nothing.
RULES = """(module (memory (export "memory") 16) (global $top (mut i32) (i32.const 64))
(func (export "alloc") (param $n i32) (result i32)
  (global.get $top) (global.set $top (i32.add (global.get $top) (local.get $n))))
(func (export "validate") (param $head i32) (param i32 i32) (result i32)
  (i64.store (local.get $head) (i64.add (i64.load (local.get $head)) (i64.const 1))) (local.get $head)))"""


def ask(port: int, path: str, body: bytes | None = None) -> tuple[int, bytes]:
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=70)) as connection:
        try:
            connection.request("GET" if body is None else "POST", path, body)
            answer = connection.getresponse()
            return answer.status, answer.read()
        except (OSError, http.client.HTTPException):
            return 0, b""


def insist(port: int, path: str, body: bytes | None = None) -> bytes:
    deadline = time.monotonic() + 150
    while (answer := ask(port, path, body))[0] != 200:
        assert time.monotonic() < deadline, (path, answer)
        time.sleep(0.05)
    return answer[1]


def cpu_s(pids: list[int]) -> float:
    stats = [pathlib.Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in pids]
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def footprint(pid: int) -> dict[str, int]:
    pages = int(pathlib.Path(f"/proc/{pid}/statm").read_text().split()[1])
    return {"mb": pages * os.sysconf("SC_PAGESIZE") >> 20, "files": len(os.listdir(f"/proc/{pid}/fd"))}


def connections_opened() -> int:
    """By the whole machine."""
    lines = pathlib.Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("ActiveOpens")])


def spread_ms(seconds: list[float]) -> dict[str, int]:
    ranks = {"p50": 0.5, "p99": 0.99}
    return {name: round(1000 * sorted(seconds)[int(rank * len(seconds))]) for name, rank in ranks.items()}


class Site:
    def __init__(self, options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self.lattice, self.seconds, self.stack = os.path.abspath(options.lattice), options.seconds, stack
        self.folder = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.idlers: int = options.idlers
        cores = sorted(os.sched_getaffinity(0))
        if options.apart:
            (self.folder / "net").symlink_to(stack.enter_context(tempfile.TemporaryDirectory(dir=options.apart)))
            os.sched_setaffinity(0, cores[:-2])
        self.start("devnet", "--validators", options.validators, "--toy-chains", 0, "--dir", "net")
        if options.apart:
            os.sched_setaffinity(0, cores[-2:])
        deadline = time.monotonic() + 300
        while not (notice := self.folder / "net/devnet.json").exists():
            assert time.monotonic() < deadline, "the devnet did not start"
            time.sleep(0.2)
        self.validators = [one["pid"] for one in json.loads(notice.read_text())["validators"]]
        (self.folder / "rules.wat").write_text(RULES)
        keys = "--key", "net/registrar.key", "--producer", self.run("keygen", "producer.key")
        limits = "--interval-ms", 100, "--fuel", 10**6, "--bundle-bytes", 1 << 17
        self.run("chain", "register", "a", "rules.wat", "--genesis", "net/genesis.json", *keys, *limits)
        self.pid, self.port = self.gateway()
        self.ids = ["0" * 64]
        self.prove(self.post())

    def run(self, *arguments: object) -> str:
        return subprocess.check_output([self.lattice, *map(str, arguments)], cwd=self.folder, text=True).strip()

    def start(self, *arguments: object) -> int:
        with open(self.folder / "log", "a") as log:
            process = subprocess.Popen([self.lattice, *map(str, arguments)], cwd=self.folder, stdout=log, stderr=log)
        self.stack.enter_context(process)
        self.stack.callback(process.terminate)
        return process.pid

    def gateway(self) -> tuple[int, int]:
        with socket.create_server(("127.0.0.1", 0)) as free:
            port = free.getsockname()[1]
        places = "--no-token", "--data", f"data-{port}", "--listen", f"127.0.0.1:{port}"
        pid = self.start("gateway", "--genesis", "net/genesis.json", "--chain", "a", "--key", "producer.key", *places)
        insist(port, "/healthz")
        return pid, port

    def post(self, options: str = "") -> str:
        bundle = random.randbytes(round(2 ** random.uniform(8, 17)))
        status = json.loads(insist(self.port, f"/v1/chains/a/blocks?parent={self.ids[-1]}{options}", bundle))
        assert int.from_bytes(bytes.fromhex(status["head"]), "little") == status["number"] == len(self.ids), status
        self.ids.append(status["id"])
        return self.ids[-1]

    def prove(self, block: str) -> float:
        assert json.loads(insist(self.port, f"/v1/blocks/{block}/proof?wait_ms=60000"))["ruling"]["block"] == block
        return time.monotonic()

    def produce(self, per_s: int) -> dict[str, Any]:
        """Each post waits for the answer to the last. A wait runs from when its block was due, until its proof."""
        began, posts, proofs = time.monotonic(), list[float](), []
        with concurrent.futures.ThreadPoolExecutor(80) as pool:
            while max(due := began + len(posts) / per_s, time.monotonic()) < began + self.seconds:
                time.sleep(max(0, due - time.monotonic()))
                sent = time.monotonic()
                proofs.append((due, pool.submit(self.prove, self.post())))
                posts.append(time.monotonic() - sent)
        waits = [proven.result() - due for due, proven in proofs]
        return {"posts_per_s": len(posts) / self.seconds, "post_ms": spread_ms(posts), "wait_ms": spread_ms(waits)}

    def posts(self) -> None:
        print(json.dumps({"posts": self.produce(10)}), flush=True)

    def current(self) -> None:
        """One at a time: a post that must have a look of its own, and a read that must show its block as final."""
        posts, reads = [], []
        for _ in range(8):
            sent = time.monotonic()
            block = self.post("&current=true")
            posts.append(time.monotonic() - sent)
            proven = self.prove(block)
            assert json.loads(insist(self.port, "/v1/chains/a"))["final"]["id"] == block
            reads.append(time.monotonic() - proven)
        print(json.dumps({"current": {"post_ms": spread_ms(posts), "tip_ms": spread_ms(reads)}}), flush=True)

    def idle(self) -> None:
        gateways = [self.gateway() for _ in range(self.idlers)]
        for _, port in gateways:
            insist(port, "/readyz")
        time.sleep(5)
        groups = [pid for pid, _ in gateways], self.validators
        before = [cpu_s(pids) for pids in groups]
        time.sleep(IDLE_S)
        own, validators = (100 * (cpu_s(pids) - then) / IDLE_S for pids, then in zip(groups, before, strict=True))
        each = {"percent_of_a_core": round(own / len(gateways), 2), **footprint(gateways[0][0])}
        print(json.dumps({"idle": each, "validators_percent": round(validators)}), flush=True)

    def readers(self) -> None:
        paths = {"tips": "chains/a", "status": f"blocks/{self.ids[1]}", "waiting": "chains/a/final/999999?wait_ms=900"}
        for name, path in paths.items():
            url, opened = f"http://127.0.0.1:{self.port}/v1/{path}", connections_opened()
            command = ["wrk", "-t2", f"-c{READERS}", f"-d{self.seconds}s", "--timeout=60s", url]
            with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as wrk:
                with concurrent.futures.ThreadPoolExecutor(1) as pool:
                    blocks, peak = pool.submit(self.produce, 4), collections.Counter[str]()
                    while not concurrent.futures.wait([blocks], 0.5).done:
                        peak |= collections.Counter(footprint(self.pid))
                reads = float(wrk.communicate()[0].split("Requests/sec:")[1].split()[0])
            figures = {"reads_per_s": round(reads), "connections": connections_opened() - opened, **peak}
            print(json.dumps({name: {**figures, **blocks.result()}}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("figures", nargs="+", choices=["posts", "current", "readers", "idle"])
    parser.add_argument("--lattice", default="target/release/lattice")
    parser.add_argument("--validators", type=int, default=16)
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--idlers", type=int, default=10, help="gateways for the figure `idle`")
    parser.add_argument("--apart", metavar="DIR", help="keep the validators' data there, and them off two cores")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        site = Site(options, stack)
        for figure in options.figures:
            getattr(site, figure)()


if __name__ == "__main__":
    main()
