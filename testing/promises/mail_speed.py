#!/usr/bin/env python3
"""Times messages on real processes, with a drill's links of 100 ms and 500 Mbit/s. Run it from the project's root:

    python3 testing/promises/mail_speed.py [--receivers 0]

Each chain makes a block every 6 s through its gateway. A block sends 100 messages of 100 bytes to the next so many
chains, and takes all that waits. With no receivers the chains have the same bodies, and rules without mail.
Beside them, pairs of chains time single messages, each of which its receiver takes at once.
"""

import argparse
import json
import os
import shutil
import sys
import threading
import time

sys.dont_write_bytecode = True
from check import new_folder  # noqa: E402
from net import HERE, LATTICE, Net, Server, at_once  # noqa: E402
from postman import POSTMAN, Chain, sending  # noqa: E402

LINKS = {"round_trip_ms": 100, "mbit_s": 500, "slow_start": True}
PLAIN = str(HERE.parents[1] / "examples/checksum.wat")
INTERVAL_S, PING_S = 6, 2


def put_behind_links(net: Net) -> None:
    at_once(Server.kill, net.v + net.gateways)
    (orders := net.folder / "orders.json").write_text(json.dumps(dict(allies=[], strikes=[], links=LINKS, clock="")))
    for validator in net.v:
        validator.command = [LATTICE + "-rogue", "--orders", str(orders), *validator.command[2:]]
    for gateway in net.gateways:
        options = {name[2:]: value for name, value in zip(gateway.command[2::2], gateway.command[3::2], strict=True)}
        gateway.command = [LATTICE + "-rogue", "--gateway", json.dumps(options | dict(links=LINKS))]
        gateway.env = {"TOKIO_WORKER_THREADS": "2"}
    for servers in (net.v, net.gateways):
        at_once(Server.start, servers), at_once(lambda it: net.ask(it, "/readyz"), servers)


def produce(chain: Chain, body: bytes, dues: list[float], has_mail: bool, waits: list[float]) -> None:
    for due in dues:
        time.sleep(max(0, due - time.monotonic()))
        chain.make(body) if has_mail else chain.insist("/blocks?wait=final", body)
        waits.append(time.monotonic() - due)


def queue(chain: Chain, body: bytes, query: str) -> str:
    prepared = chain.insist(f"/prepare?{query}", body)
    return chain.insist(f"/blocks?parent={prepared.headers['lattice-parent']}", prepared.body).json()["id"]


def ping(sender: Chain, receiver: Chain, dues: list[float]) -> None:
    for due in dues:
        time.sleep(max(0, due - time.monotonic()))
        queue(sender, sending([(receiver.name, b"ping")]), "")


def answer(sender: Chain, receiver: Chain, dues: list[float], delays: list[float]) -> None:
    def see_through(block: str, numbers: list[int]) -> None:
        receiver.insist(f"/v1/blocks/{block}/proof?wait_ms=60000")
        delays.extend(time.monotonic() - dues[number] for number in numbers)

    threads: list[threading.Thread] = []
    numbers: list[int] = []
    while len(dues) - 1 not in numbers:
        if numbers := [it["number"] for it in receiver.insist("/inbox?wait_ms=30000").json()["messages"]]:
            block = queue(receiver, b"", f"take={sender.name}:{len(numbers)}")
            threads.append(receiver.net.thread(see_through, block, numbers))
    at_once(threading.Thread.join, threads)


def figures(name: str, times: list[float]) -> str:
    p50, p99, most = (sorted(times)[-(-len(times) * share // 100) - 1] for share in (50, 99, 100))
    return f"{name}: {len(times)}, p50 {p50:.3f} s, p99 {p99:.3f} s, max {most:.3f} s"


def measure(net: Net, count: int, receivers: int, pairs: int, seconds: int) -> None:
    net.found()
    module, senders = (POSTMAN, "all") if receivers else (PLAIN, "")
    chains = [Chain(net, f"c{n}", senders, module=module, every_ms=1000 * INTERVAL_S) for n in range(count)]
    probes = [(Chain(net, f"s{n}", ""), Chain(net, f"r{n}", f"s{n}")) for n in range(pairs)]
    names = [[f"c{(n + 1 + step) % count}" for step in range(receivers or 1)] for n in range(count)]
    for opened in range(0, receivers, 2):
        at_once(lambda n, at=opened: chains[n].make(sending((to, b"") for to in names[n][at : at + 2])), range(count))
    put_behind_links(net)
    at_once(lambda chain: chain.insist("/inbox"), chains)
    start, blocks, threads = time.monotonic() + 5, seconds // INTERVAL_S + 2, []
    waits: list[list[float]] = [[] for _ in chains]
    delays: list[float] = []
    for n, chain in enumerate(chains):
        body = sending((names[n][nth % len(names[n])], b"m" + os.urandom(99)) for nth in range(100))
        dues = [start + INTERVAL_S * (block + n / count) for block in range(blocks)]
        threads.append(net.thread(produce, chain, body, dues, receivers > 0, waits[n]))
    for n, pair in enumerate(probes):
        dues = [start + 2 * INTERVAL_S + PING_S * (nth + n / pairs) for nth in range(seconds // PING_S)]
        threads += [net.thread(ping, *pair, dues), net.thread(answer, *pair, dues, delays)]
    at_once(threading.Thread.join, threads)
    peers = [peer for chain in chains for peer in chain.insist("/inbox").json()["peers"].values()]
    print("messages:", {name: sum(peer[name] for peer in peers) for name in ("sent", "received")})
    assert all(len(own) == blocks for own in waits) and len(delays) == pairs * (seconds // PING_S)
    # A chain's first two blocks meet cold connections.
    print(figures("blocks", [wait for own in waits for wait in own[2:]]))
    print(figures("pings", delays))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for option, default in dict(validators=30, chains=60, receivers=10, pairs=5, seconds=60).items():
        parser.add_argument(f"--{option}", type=int, default=default)
    given = parser.parse_args()
    network = Net(new_folder(), "mail_speed", given.validators)
    try:
        measure(network, given.chains, given.receivers, given.pairs, given.seconds)
    finally:
        network.stop()
        shutil.rmtree(network.folder)
