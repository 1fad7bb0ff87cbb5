"""A running network of version 2 or 3 hands its chains to this release, by the steps of docs/upgrading.md."""

import json
import shutil
import signal
import subprocess
from pathlib import Path
from typing import Any

import releases
from acts import each
from kept_mail_cases import change_validators, hand_over, has_inherited_a_proof, mailboxes, remit, says, two_banks
from mail_cases import Bank, haunt, is_sound
from net import LATTICE, Net, Server
from pages import keep_archive
from postman import Chain, head_after, sending, until
from registry import case


def post(chain: Chain, body: bytes, query: str) -> tuple[str, bytes]:
    """Gives the block's id and bundle."""
    prepared = chain.insist("/prepare", body)
    status = chain.insist(f"/blocks?parent={prepared.headers['lattice-parent']}{query}", prepared.body)
    return status.json()["id"], prepared.body


class Sender:
    """A chain with an archive. Each of its blocks sends the shop one message."""

    def __init__(self, net: Net, name: str) -> None:
        self.chain = Chain(net, name, "", "--burst", 1, every_ms=1000)
        keep_archive(self.chain.gateway)
        self.payloads: list[bytes] = []
        self.bundles: dict[str, bytes] = {}  # Of all blocks that got 200, by the ids that they got.

    def send(self, query: str = "&wait=final") -> None:
        self.payloads.append(b"payment %d" % len(self.payloads))
        self.bundles.update([post(self.chain, sending([("shop", self.payloads[-1])]), query)])

    def expect_all_at_the_gateway(self) -> list[Any]:
        """Each is final in its place, is found by its first id, and is proven to the first genesis."""
        net, proofs = self.chain.net, []
        for number, (block, bundle) in enumerate(self.bundles.items(), 1):
            proof = self.chain.insist(f"/final/{number}?wait_ms=60000")
            final = proof.json()["ruling"]["block"]
            assert self.chain.insist(f"/v1/blocks/{block}").json()["id"] == final
            assert self.chain.insist(f"/v1/blocks/{final}/bundle").body == bundle
            (net.folder / "proof.json").write_bytes(proof.body)
            assert net.must("verify", "--genesis", net.genesis, "proof.json") == final
            proofs.append(proof.json())
        return proofs

    def expect_all_everywhere(self, genesis: Path, validator: Server) -> None:
        net, proofs = self.chain.net, self.expect_all_at_the_gateway()
        assert {it["version"] for it in proofs} == {1, 2}
        for proof, bundle in zip(proofs, self.bundles.values(), strict=True):
            block = proof["ruling"]["block"]
            assert net.cli("fetch", block, "--out", "bundle", genesis=genesis)["code"] == 0
            assert (net.folder / "bundle").read_bytes() == bundle
            assert net.cli("fetch", block, "--proof", genesis=genesis)["got"]["header"] == proof["header"]
            assert answer(validator, f"/v1/blocks/{block}")["stage"] == "final"


def answer(server: Server, path: str) -> Any:
    return until(path, lambda: (it := server.net.ask(server, path))["status"] == 200 and it["got"])


def offences(server: Server) -> Any:
    return answer(server, "/v1/offences")


def contents(folder: Path) -> dict[Path, bytes]:
    return {it: it.read_bytes() for it in folder.rglob("*") if it.is_file()}


def refuses(server: Server) -> None:
    """The new program is given this stopped server's data. It prints the steps, and changes nothing."""
    before = contents(server.home)
    line = [LATTICE, *server.command[1:]]
    done = subprocess.run(line, capture_output=True, text=True, timeout=60)
    assert done.returncode == 1 and "docs/upgrading.md" in done.stderr, done
    assert contents(server.home) == before


def is_not_replaced(server: Server) -> None:
    server.kill(signal.SIGTERM)
    refuses(server)
    server.start()
    assert server.whole()


def move(gateway: Server, genesis: Path) -> None:
    gateway.kill(signal.SIGTERM)
    gateway.command[0] = LATTICE
    gateway.command[gateway.command.index("--genesis") + 1] = str(genesis)
    refuses(gateway)
    old = gateway.data.rename(gateway.home / "old")
    gateway.net.must("migrate", "gateway", "--genesis", genesis, old, gateway.data)
    gateway.start()
    assert gateway.whole()


def upgrade(net: Net, version: int, members: list[int]) -> bool:
    """Final and queued blocks, an order, messages, archives, ledgers and an offence cross from a second epoch."""
    net.program = str(releases.programs(version) / "lattice")
    net.found({5: ["back-invalid"], 6: ["back-invalid"]})
    shop, idle, bank = Chain(net, "shop", "bank"), Chain(net, "idle", ""), Sender(net, "bank")
    late, (east, west) = Sender(net, "late"), two_banks(net)
    haunt(net, "idle", "shop")
    idle.make(sending([("shop", b"unfetched")]))
    bank.send()
    first = shop.make(b"", until("it has come", lambda: shop.peer("bank").get("ready") and "take=bank:1"))
    says(east, 0, *remit("bob.key", 250))
    says(west, 0, "receive")
    evidence = offences(net.v[0])
    seats = change_validators(net, dict(enumerate(net.honest)), [0, 1, 2, 3, 4, 7], 2)
    for sender in (bank, late):
        sender.send()
    says(east, 0, *remit("bob.key", 30))
    assert offences(seats[0])

    net.step("one gateway is cut off with a queue that an order has overtaken, and another is busy at the closing")
    for _ in range(10):
        late.send("")
    late.chain.gateway.kill()
    assert net.cli("chain", "limits", "late", "--fuel", 1_100_000_000, "--key", "registrar.key")["code"] == 0
    is_not_replaced(shop.gateway)
    for _ in range(30):
        bank.send("")
    net.program = LATTICE
    new = list(change_validators(net, seats, members, 3).values())
    genesis = net.folder / "new.json"
    net.must("change", "status", "--genesis", net.genesis, "--save", genesis)
    assert json.loads(genesis.read_text())["version"] == 4

    net.step("the gateways have kept their queues, and are moved")
    assert all(list(it.chain.gateway.data.glob("epoch-2/queue/*")) for it in (bank, late))
    for gateway in net.gateways:
        move(gateway, genesis)
    for sender in (bank, late):
        sender.send()
        sender.expect_all_everywhere(genesis, new[0])

    until("all have come", lambda: shop.peer("bank")["ready"] == len(bank.payloads) - 1)
    taken = [("bank", number, payload) for number, payload in enumerate(bank.payloads)][1:]
    assert shop.make(b"")["head"] == head_after(first["head"], taken, b"")
    assert hand_over(idle, shop, 0) == [b"unfetched"]
    says(east, 0, *remit("bob.key", 4))
    until("both have come", lambda: west.chain.peer("east")["ready"] == 2)
    says(west, 0, "receive")
    assert east.command("balance", "ann.key")["balance"] == Bank.FUNDS - 284
    assert west.command("balance", "bob.key")["balance"] == Bank.FUNDS + 284

    for server in new:
        assert [it["offence"] for it in offences(server)] == [it["offence"] for it in evidence]
    (net.folder / "offences.json").write_text(json.dumps(offences(new[0])))
    net.must("verify", "--genesis", net.genesis, "--offences", "offences.json")
    shown = net.cli("chain", "show", "bank")["got"]
    assert shown["final"]["number"] == len(bank.bundles), "the first genesis leads there"
    return outlives_the_validators(bank)


def outlives_the_validators(sender: Sender) -> bool:
    net, gateway = sender.chain.net, sender.chain.gateway
    net.step("the archive answers without any validator")
    until("the archive is whole", (gateway.home / f"archive/final/0/{len(sender.bundles)}.json").exists)
    held = is_sound(net)
    each(Server.kill, net.v)
    gateway.kill(signal.SIGTERM)
    gateway.start()
    sender.expect_all_at_the_gateway()
    return bool(held)


@case("long")
def upgrade_from_2(net: Net) -> bool:
    """The same validators go on."""
    return upgrade(net, 2, [0, 1, 2, 3, 4, 7])


@case("long")
def upgrade_from_3(net: Net) -> bool:
    """One validator leaves meanwhile, so the queued blocks are encoded anew."""
    return upgrade(net, 3, [0, 1, 2, 3, 4])


def retire(net: Net, version: int) -> bool:
    """The old validators retire by themselves. An idle chain's proof, mailbox and message outlast them."""
    net.n, net.retention_s, net.program = 4, 20, str(releases.programs(version) / "lattice")
    net.found()
    bank, shop, old = Chain(net, "bank", ""), Chain(net, "shop", ""), list(net.v)
    block = bank.make(sending([("shop", b"payment")]))
    is_not_replaced(old[0])
    net.program = LATTICE
    new = list(change_validators(net, dict(enumerate(old)), [0, 1, 2, 4], 2).values())
    genesis = Path(shutil.copy(new[0].home / "genesis.json", net.folder / "new.json"))
    until("all has been inherited", lambda: all(has_inherited_a_proof(it) and mailboxes(it) for it in new))
    until("the old validators have retired", lambda: all(list(it.data.glob("retired.*")) for it in old), 400)
    each(Server.kill, old)
    proof = net.cli("fetch", block["id"], "--proof", genesis=genesis)["got"]
    (net.folder / "proof.json").write_text(json.dumps(proof))
    assert net.must("verify", "--genesis", net.genesis, "proof.json") == block["id"]
    for gateway in net.gateways:
        move(gateway, genesis)
    assert hand_over(bank, shop, 0) == [b"payment"]
    assert shop.make(b"")["head"] == head_after("0" * 64, [("bank", 0, b"payment")], b"")
    bank.gateway.wipe()
    bank.gateway.start()
    return bool(bank.make(b"")["number"] == 2 and bank.peer("shop")["sent"] == 1)


@case("long")
def retire_from_2(net: Net) -> bool:
    return retire(net, 2)


@case("long")
def retire_from_3(net: Net) -> bool:
    return retire(net, 3)
