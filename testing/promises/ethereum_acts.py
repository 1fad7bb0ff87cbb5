"""An Ethereum chain in the world of crossed_acts.py, and the rules for what its wallets see.

It needs $LATTICE_EVM, which names `lattice-evm`, and `npm ci --prefix ethereum/tests`, since viem signs the transfers.
"""

import collections
import http.client
import json
import math
import os
import random
import shutil
import subprocess
from collections.abc import Iterator
from time import sleep
from typing import Any

import power
from crossed_acts import World, play
from net import HERE, Net, Server
from postman import until

CHAIN, PAYEE = "eth", "0x" + "42" * 20
GAPS_S = (0.25, 2, 8)  # Between the transfers of each wallet. Each pays the payee 1 wei.
SIGN = """
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
const account = privateKeyToAccount(generatePrivateKey()), signed = [];
const terms = { chainId: 4711, to: process.argv[1], value: 1n, gas: 21000n, maxFeePerGas: 10n ** 11n };
for (let nonce = 0; nonce < process.argv[2]; nonce++)
  signed.push(await account.signTransaction({ ...terms, maxPriorityFeePerGas: 10n ** 9n, nonce }));
console.log(JSON.stringify({ address: account.address, signed }));
"""


def evm(net: Net, *words: Any) -> str:
    line = [os.environ["LATTICE_EVM"], *map(str, words)]
    return subprocess.run(line, cwd=net.folder, check=True, capture_output=True, text=True).stdout.strip()


def call(node: Server, method: str, *params: Any) -> Any:
    """On the record. None stands for an error too."""
    t0, answer, request = node.net.now(), {}, dict(jsonrpc="2.0", id=1, method=method, params=params)
    connection = http.client.HTTPConnection(node.net.host, node.port, timeout=5)
    try:
        connection.request("POST", "/", json.dumps(request), {"Content-Type": "application/json"})
        answer = json.loads(connection.getresponse().read())
    except (OSError, http.client.HTTPException):
        pass
    finally:
        connection.close()
    result = answer.get("result")
    node.net.add("rpc", t0=t0, at=node.name, method=method, params=params, result=result, error=answer.get("error"))
    return result


class Wallet:
    """Sends each transfer again until the final nonce has passed it, since a node forgets those that wait."""

    def __init__(self, net: Net, gap_s: float) -> None:
        line = ["node", "--input-type=module", "-e", SIGN, PAYEE, str(round(1000 / gap_s))]
        made = json.loads(subprocess.run(line, cwd=HERE.parents[1] / "ethereum/tests", capture_output=True).stdout)
        self.net, self.gap_s, self.address, self.signed = net, gap_s, made["address"], made["signed"]
        self.due, self.final, self.stopped = 0, 0, False

    def run(self, node: Server) -> None:
        while not self.net.over.wait(self.gap_s):
            if not self.stopped and self.due < min(self.final + 50, len(self.signed)):
                self.net.add("transfer", wallet=self.address, nonce=self.due)
                self.due += 1
            if taken := call(node, "eth_getTransactionCount", self.address, "pending"):
                for raw in self.signed[int(taken, 16) : self.due]:
                    if not call(node, "eth_sendRawTransaction", raw):
                        break
            self.final = int(call(node, "eth_getTransactionCount", self.address, "finalized") or hex(self.final), 16)


class Tenant:
    """A producing node and a follower, each with a gateway of its own."""

    def __init__(self, world: World) -> None:
        net = self.net = world.net
        self.wallets, self.is_calm = [Wallet(net, gap_s) for gap_s in GAPS_S], False
        funds = [f"--fund={it.address}" for it in self.wallets]
        (net.folder / "ethereum.json").write_text(evm(net, "genesis", "--chain-id", 4711, *funds))
        terms = "--cpu-ms", 1000, "--fuel", 40 * 10**9, "--memory", 1 << 28, "--producer", net.keys["b"]
        head = evm(net, "init", "ethereum.json", "--data", "first")
        module = HERE.parents[1] / "ethereum/rules/ethereum.wasm"
        net.register(CHAIN, "--first-head", head, *terms, module=str(module), interval_ms=250)
        self.nodes = [self.node("a", "--produce", "0x" + "43" * 20), self.node("b")]
        for wallet in self.wallets:
            net.thread(wallet.run, self.nodes[0])
        for node in self.nodes:
            net.thread(self.read, node)
        self.strikers = [net.thread(self.strike, node) for node in self.nodes]

    def node(self, key: str, *options: str) -> Server:
        net, port = self.net, next(self.net.gateway_ports)
        gateway = net.gateway(CHAIN, key, ["--archive", str(net.folder / f"archive-{key}")])
        (home := net.folder / f"n-{key}").mkdir()
        words = ["run", "--data", str(home / "data"), "--genesis", net.genesis, "--chain", CHAIN, *options]
        words += ["--gateway", f"http://{net.host}:{gateway.port}", "--listen", f"{net.host}:{port}"]
        node = Server(net, home.name, port, home, [os.environ["LATTICE_EVM"], *words])
        evm(net, "init", "ethereum.json", "--data", node.data)
        node.start()
        return node

    def read(self, node: Server) -> None:
        while not self.net.over.wait(0.3):
            if block := call(node, "eth_getBlockByNumber", "finalized", False):
                call(node, "eth_getBalance", PAYEE, block["number"])
                call(node, "eth_getBlockByNumber", hex(random.randint(0, int(block["number"], 16))), False)

    def strike(self, node: Server) -> None:
        rng = random.Random(f"{self.net.seed} {node.name}")
        while not self.net.over.wait(rng.uniform(5, 30)) and not self.is_calm:
            how = rng.choice(["kill", "kill", "pause", "power", "wipe"])
            self.net.step(f"{how} {node.name}")
            (node.pause if how == "pause" else node.kill)()
            if how == "power":
                power.plug_in(node)
                node.start()
                sleep(rng.uniform(3, 6))
                power.cut_all([node], rng)
                node.env.clear()
            elif how == "wipe":
                node.fail("lost")
                shutil.rmtree(node.data)
                evm(self.net, "init", "ethereum.json", "--data", node.data)
            sleep(rng.choice([0.2, 2, 8]))
            node.resume()
            node.start()
            node.mend("lost")

    def finish(self) -> None:
        self.is_calm = True
        for wallet in self.wallets:
            wallet.stopped = True
        for striker in self.strikers:
            striker.join()
        until("all transfers are final", lambda: all(it.final == it.due for it in self.wallets), 120)
        tip = until("it has a tip", lambda: call(self.nodes[0], "eth_getBlockByNumber", "finalized", False))["number"]
        newest = lambda: (call(self.nodes[1], "eth_getBlockByNumber", "finalized", False) or {}).get("number", "0x0")  # noqa: E731
        until("the follower has it", lambda: int(newest(), 16) >= int(tip, 16), 120)
        for number in range(int(tip, 16) + 1):
            call(self.nodes[number % 2], "eth_getBlockByNumber", hex(number), False)
        for node in self.nodes:
            node.kill()


def ethereum(net: Net) -> None:
    """Its nodes and gateways are struck too, through a change of validators, a blackout and a revival."""
    net.n = 4
    world = World(net, pace_ms=60)
    tenant = Tenant(world)
    play(world, *net.rng.sample([world.change, world.revival, world.blackout], 3), tenant.finish)


def final_blocks(h: Any) -> list[tuple[Any, Any]]:
    """Each answer with a block that its node had called final."""
    tips, found = collections.Counter[str](), []
    for e in (e for e in h.of["rpc"] if e["method"] == "eth_getBlockByNumber" and e["result"]):
        if e["params"][0] == "finalized":
            tips[e["at"]] = int(e["result"]["number"], 16)
        if int(e["result"]["number"], 16) <= tips[e["at"]]:
            found.append((e, e["result"]))
    return found


def finalized(h: Any) -> Iterator[str]:
    """What a node calls final is the relay's final block, for good, and its tip falls only with its disk."""
    hashes = {n: "0x" + h.headers[block]["head"] for (chain, n), block in h.by_number.items() if chain == CHAIN}
    tips: dict[str, tuple[int, float]] = {}
    for e, block in final_blocks(h):
        number, where = int(block["number"], 16), f"{e['t0']:.1f} s, {e['at']}"
        for at, its in ((number, block["hash"]), (number - 1, block["parentHash"])):
            if hashes.setdefault(at, its) != its:
                yield f"{where} has another final block {at}"
        before, since = tips.get(e["at"], (0, 0))
        if e["params"][0] == "finalized" and since < e["t0"]:
            if number < before and not h.troubled(e["at"], since, e["t"], "lost"):
                yield f"{where} went back from {before} to {number}"
            tips[e["at"]] = number, e["t"]


def paid(h: Any) -> Iterator[str]:
    """Each transfer is in one final block within the minute, and the payee's balance counts exactly those."""
    blocks = {int(block["number"], 16): block["transactions"] for _, block in final_blocks(h)}
    every = [it for transactions in blocks.values() for it in transactions]
    if not len(h.of["transfer"]) == len(every) == len(set(every)):
        yield f"{len(h.of['transfer'])} transfers were made, and final blocks have {len(every)}"
    nonces = collections.defaultdict(list)
    for e in (e for e in h.of["rpc"] if e["result"]):
        if e["method"] == "eth_getTransactionCount" and e["params"][1] == "finalized":
            nonces[e["params"][0]].append((int(e["result"], 16), e["t"]))
        if e["method"] == "eth_getBalance" and all(it in blocks for it in range(int(e["params"][1], 16) + 1)):
            if int(e["result"], 16) != sum(len(blocks[it]) for it in range(int(e["params"][1], 16) + 1)):
                yield f"a wrong balance: {e['t0']:.1f} s, {e['at']} gives {e['result']} at {e['params'][1]}"
    for e in h.of["transfer"]:
        end = min((t for nonce, t in nonces[e["wallet"]] if nonce > e["nonce"]), default=math.inf)
        if (wait := h.longest_calm(e["t"], min(end, h.end), "n-a", f"g-{CHAIN}")) >= 60:
            yield f"late: a transfer of {e['t']:.1f} s waited {wait:.0f} s with a quorum"
