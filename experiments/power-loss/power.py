#!/usr/bin/env python3
"""The client's side of a power cut on real machines. See README.md. `lattice` must be on PATH."""

import argparse
import hashlib
import http.client
import json
import os
import random
import subprocess
import sys
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

MESH_PORT, API_PORT, FIRST_GATEWAY_PORT = 7400, 7480, 7500
FAILURES = (OSError, http.client.HTTPException)


def lattice(*words):
    command = ["lattice", *map(str, words)]
    return subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE).stdout.strip()


def ask(url, body=None):
    with urllib.request.urlopen(url, body, timeout=70) as answer:
        return answer.status, answer.read()


def found(args):
    """Holds a ceremony here, and leaves each host's home in NETWORK/HOST."""
    for host in args.hosts:
        addresses = "--validator", f"{host}:{MESH_PORT}", "--api", f"http://{host}:{API_PORT}"
        card = lattice("keygen", args.network / host / "seed.key", *addresses)
        (args.network / f"{host}.card").write_text(card)
    registrar = lattice("keygen", args.network / "registrar.key")
    folder = "--folder", args.network / "ceremony"
    plan = lattice("ceremony", "plan", *folder, "--registrar", registrar, *args.network.glob("*.card"))
    attend = "ceremony", "attend", *folder, "--plan", plan, "--key"
    with ThreadPoolExecutor(len(args.hosts)) as pool:
        list(pool.map(lambda host: lattice(*attend, args.network / host / "seed.key"), args.hosts))
    (args.network / "genesis.json").write_text(lattice("ceremony", "verify", *folder, "--plan", plan))


def start_gateway(args, nth):
    name, genesis = f"power-{nth}", ("--genesis", args.network / "genesis.json")
    key, port = args.network / f"{name}.key", FIRST_GATEWAY_PORT + nth
    if not key.exists():
        owners = "--key", args.network / "registrar.key", "--producer", lattice("keygen", key)
        lattice("chain", "register", name, args.rules, *genesis, *owners, "--interval-ms", 100)
    command = "lattice", "gateway", "--no-token", *genesis, "--chain", name, "--key", key
    return subprocess.Popen([*command, "--data", args.data / name, "--listen", f"127.0.0.1:{port}"])


def produce(args, nth, until, note):
    url = f"http://127.0.0.1:{FIRST_GATEWAY_PORT + nth}/v1/chains/power-{nth}/blocks"
    while time.time() < until:
        # The toy's rules read their cost from the first four bytes.
        bundle = bytes(4) + os.urandom(int(1000 * (args.most_bytes / 1000) ** random.random()))
        wait = "final" if random.random() < 0.1 else "saved"
        try:
            code, status = ask(f"{url}?wait={wait}", bundle)
        except FAILURES:
            time.sleep(0.2)
            continue
        if code == 200:
            block = {key: json.loads(status)[key] for key in ("id", "chain", "number", "stage")}
            digest = hashlib.sha256(bundle).hexdigest()
            note(block | {"at": time.time(), "bytes": len(bundle), "sha256": digest})


def load(args):
    """Hands in blocks as fast as they are saved, and appends each confirmation to RECORD."""
    lock, record = threading.Lock(), args.record.open("a")

    def note(block):
        with lock:
            print(json.dumps(block), file=record, flush=True)
            os.fsync(record.fileno())

    with ThreadPoolExecutor(args.chains) as pool:
        gateways = list(pool.map(lambda nth: start_gateway(args, nth), range(args.chains)))
        until = time.time() + args.seconds
        try:
            list(pool.map(lambda nth: produce(args, nth, until, note), range(args.chains)))
        finally:
            for gateway in gateways:
                gateway.terminate()


def check(args):
    """Fetches every block in RECORD from two validators. Run it while no gateway can help them."""
    apis = [v["api"] for v in json.loads((args.network / "genesis.json").read_text())["validators"]]
    blocks = [json.loads(line) for line in args.record.read_text().splitlines()]
    last_answer = time.time()

    def insist(url):
        nonlocal last_answer
        while True:
            try:
                body = ask(url)[1]
                last_answer = time.time()
                return body
            except FAILURES:
                if time.time() > last_answer + args.patience:
                    raise
                time.sleep(0.5)

    def flaw(block):
        for api in random.sample(apis, 2):
            url = f"{api}/v1/blocks/{block['id']}"
            try:
                if hashlib.sha256(insist(f"{url}/bundle")).hexdigest() != block["sha256"]:
                    return f"{url} has other bytes"
                if block["stage"] == "final" or args.all_final:
                    insist(f"{url}/proof")
            except FAILURES as error:
                return f"{url}, confirmed {block['stage']} at {block['at']:.3f}: {error}"
        return None

    with ThreadPoolExecutor(8) as pool:
        flaws = [flaw for flaw in pool.map(flaw, blocks) if flaw]
    megabytes = sum(block["bytes"] for block in blocks) / 1e6
    print(*flaws[:20], f"{len(blocks)} blocks, {megabytes:.0f} MB, {len(flaws)} lost", sep="\n")
    sys.exit(bool(flaws) or not blocks)


parser = argparse.ArgumentParser(description=__doc__)
commands = parser.add_subparsers(required=True)
for action in found, load, check:
    command = commands.add_parser(action.__name__, help=action.__doc__)
    command.set_defaults(action=action)
    command.add_argument("network", type=Path)
    if action is not found:
        command.add_argument("record", type=Path)
option = {name: command.add_argument for name, command in commands.choices.items()}
option["found"]("hosts", nargs="+")
option["load"]("--rules", type=Path, required=True, help="chains/toy/toy.wat")
option["load"]("--data", type=Path, required=True, help="for the gateways")
option["load"]("--chains", type=int, default=8)
option["load"]("--most-bytes", type=int, default=2_000_000)
option["load"]("--seconds", type=float, default=300)
option["check"]("--patience", type=float, default=60, help="seconds without any answer")
option["check"]("--all-final", action="store_true", help="every block must have a proof by now")
arguments = parser.parse_args()
arguments.action(arguments)
