"""A network of version 2 is upgraded by the changelog's steps, one process at a time. cases.py runs it."""

import json
import signal
import subprocess
from pathlib import Path
from typing import Any

import releases
from acts import each
from kept_mail_cases import change_validators, hand_over, mailboxes, remit, says, two_banks
from mail_cases import Bank, haunt, is_sound
from net import LATTICE, Net, Server
from pages import keep_archive
from postman import Chain, head_after, sending, until
from registry import case


def install(net: Net, programs: Path) -> None:
    """As a package does it: a running process keeps its old program."""
    (link := net.folder / "bin.new").symlink_to(programs)
    net.program = str(link.replace(net.folder / "bin") / "lattice")


def restart(server: Server) -> None:
    server.kill(signal.SIGTERM)
    server.start()


def wait_until_ready(server: Server) -> None:
    """A closed epoch's validator of version 2 is never ready, so its status tells."""

    def is_ready() -> bool:
        answer = server.net.ask(server, "/readyz")
        has_closed = (answer["got"] or {}).get("code") == "moved"
        return bool(answer["status"] == 200 or has_closed and server.net.ask(server, "/v1/status")["got"]["synced"])

    until(f"{server.name} is ready", is_ready)


def is_upgraded(server: Server) -> bool:
    return Path(f"/proc/{server.process.pid}/exe").samefile(LATTICE)


def post(chain: Chain, body: bytes, query: str) -> tuple[str, bytes]:
    """Gives the block's id and bundle."""
    prepared = chain.insist("/prepare", body)
    status = chain.insist(f"/blocks?parent={prepared.headers['lattice-parent']}{query}", prepared.body)
    return status.json()["id"], prepared.body


class Sender:
    """A chain with an archive. Each of its blocks sends the shop one message."""

    def __init__(self, net: Net) -> None:
        self.chain = Chain(net, "bank", "", "--burst", 1, every_ms=1000)
        keep_archive(self.chain.gateway)
        self.payloads: list[bytes] = []
        self.bundles: dict[str, bytes] = {}  # Of all blocks that got 200, by their ids.

    def send(self, query: str = "&wait=final") -> None:
        self.payloads.append(b"payment %d" % len(self.payloads))
        self.bundles.update([post(self.chain, sending([("shop", self.payloads[-1])]), query)])

    def expect_all_at_the_validators(self) -> None:
        net = self.chain.net
        for block, bundle in self.bundles.items():
            assert net.cli("fetch", block, "--out", "bundle")["code"] == 0
            assert (net.folder / "bundle").read_bytes() == bundle
            assert net.cli("fetch", block, "--proof")["got"]["ruling"]["block"] == block

    def expect_all_at_the_gateway(self) -> None:
        net = self.chain.net
        for number, (block, bundle) in enumerate(self.bundles.items(), 1):
            proof = self.chain.insist(f"/final/{number}?wait_ms=60000")
            assert proof.json()["ruling"]["block"] == block
            assert self.chain.insist(f"/v1/blocks/{block}/bundle").body == bundle
            (net.folder / "proof.json").write_bytes(proof.body)
            net.must("verify", "--genesis", net.genesis, "proof.json")


def offences(net: Net, server: Server) -> Any:
    return until("it has the evidence", lambda: (it := net.ask(server, "/v1/offences"))["status"] == 200 and it["got"])


def rise(net: Net, seats: dict[int, Server], bank: Sender) -> None:
    """The same validators change to version 3. One team has not upgraded yet, nor has a verifier."""
    net.step("a change takes the genesis to version 3")
    install(net, releases.programs(2))
    late = Chain(net, "late", "", "--burst", 1, every_ms=1000)
    late.make(b"")
    queued = [post(late, b"", "")[0] for _ in range(20)]
    late.gateway.pause()
    install(net, Path(LATTICE).parent)
    for _ in range(12):
        bank.send("")
    third = list(change_validators(net, seats, list(seats), 3).values())
    late.gateway.resume()
    versions = [json.loads((it.home / "genesis.json").read_text())["version"] for it in (seats[0], third[0])]
    assert versions == [2, 3] and offences(net, third[0])
    bank.send()
    bank.expect_all_at_the_gateway()
    bank.expect_all_at_the_validators()
    old = [releases.programs(2) / "lattice", "verify", "--genesis", net.genesis, "proof.json"]
    subprocess.run(old, cwd=net.folder, check=True, capture_output=True)

    net.step("the gateway that was upgraded too late has kept its queue")
    assert not is_upgraded(late.gateway) and list(late.gateway.data.glob("**/queue/*"))
    restart(late.gateway)
    for number, block in enumerate(queued, 2):
        assert late.insist(f"/final/{number}?wait_ms=60000").json()["ruling"]["block"] == block


@case("long")
def upgrade(net: Net) -> bool:
    """Final and queued blocks, messages, an archive, ledgers, an offence and three epochs are all kept."""
    install(net, releases.programs(2))
    net.found({5: ["back-invalid"], 6: ["back-invalid"]})
    shop, idle, bank = Chain(net, "shop", "bank"), Chain(net, "idle", ""), Sender(net)
    east, west = two_banks(net)
    haunt(net, "idle", "shop")
    idle.make(sending([("shop", b"unfetched")]))
    bank.send()
    first = shop.make(b"", until("it has come", lambda: shop.peer("bank").get("ready") and "take=bank:1"))
    bank.send()
    says(east, 0, *remit("bob.key", 250))
    says(west, 0, "receive")
    evidence = offences(net, net.v[0])
    seats = change_validators(net, dict(enumerate(net.honest)), [0, 1, 2, 3, 4, 7], 2)
    second = list(seats.values())
    bank.send()
    says(east, 0, *remit("bob.key", 30))
    assert offences(net, second[0]) and not any(map(is_upgraded, net.v + net.gateways))

    net.step("the validators restart, and the chain goes on in every mix of versions")
    install(net, Path(LATTICE).parent)
    for server in second + net.honest:
        restart(server)
        wait_until_ready(server)
        assert is_upgraded(server)
        bank.send()

    net.step("the gateways restart, with LATTICE_NO_TOKEN=true")
    for _ in range(12):
        bank.send("")
    bank.chain.gateway.kill(signal.SIGTERM)
    assert list(bank.chain.gateway.data.glob("epoch-2/queue/*"))
    for server in net.gateways:
        restart(server)
        assert server.whole() and is_upgraded(server)
    bank.send()
    bank.expect_all_at_the_gateway()
    bank.expect_all_at_the_validators()

    until("all have come", lambda: shop.peer("bank")["ready"] == len(bank.payloads) - 1)
    taken = [("bank", number, payload) for number, payload in enumerate(bank.payloads)][1:]
    assert shop.make(b"")["head"] == head_after(first["head"], taken, b"")
    assert hand_over(idle, shop, 0) == [b"unfetched"]

    says(east, 0, *remit("bob.key", 4))
    until("both have come", lambda: west.chain.peer("east")["ready"] == 2)
    says(west, 0, "receive")
    assert east.command("balance", "ann.key")["balance"] == Bank.FUNDS - 284
    assert west.command("balance", "bob.key")["balance"] == Bank.FUNDS + 284

    for server in second + net.honest:
        assert [it["offence"] for it in offences(net, server)] == [it["offence"] for it in evidence]
    (net.folder / "offences.json").write_text(json.dumps(offences(net, second[0])))
    net.must("verify", "--genesis", net.genesis, "--offences", "offences.json")

    net.step("the validators have taken up the mailbox that version 2 left only in a bundle")
    kept = (idle.gateway.data / "mail/mailbox").read_bytes()
    assert all(server.whole() and any(mailbox in kept for mailbox in mailboxes(server)) for server in second)

    rise(net, seats, bank)
    until("it has come", lambda: shop.peer("bank")["ready"] == len(bank.payloads) - 1 - len(taken))
    says(east, 0, *remit("bob.key", 1))
    until("it has come", lambda: west.chain.peer("east")["ready"] == 1)
    says(west, 0, "receive")
    assert west.command("balance", "bob.key")["balance"] == Bank.FUNDS + 285

    net.step("the archive answers without any validator")
    last = f"archive/final/0/{len(bank.bundles)}.json"
    until("the archive is whole", (bank.chain.gateway.home / last).exists)
    held = is_sound(net)
    each(Server.kill, net.v)
    restart(bank.chain.gateway)
    bank.expect_all_at_the_gateway()
    return bool(held)
