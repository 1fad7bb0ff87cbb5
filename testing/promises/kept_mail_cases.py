"""Cases on messages and payments that wait for long. cases.py runs them."""

import copy
import json
import os
import shutil
import subprocess
from time import sleep, time
from typing import Any

import changes
from acts import bring_back, each
from mail_cases import Bank, is_sound, make_people
from net import LATTICE, Net, Server
from postman import ZERO, Chain, sending, until
from registry import case


def begin(net: Net, retention_s: int = 20, untaken_mib: int | None = 0) -> None:
    """Unless they are given room, validators keep no untaken message. They would hide a gateway's loss of one."""
    net.n, net.retention_s = 4, retention_s
    if untaken_mib is not None:
        net.env["LATTICE_UNTAKEN_MIB"] = str(untaken_mib)
    net.found(pace_ms=40)


def wait_until_gone(net: Net, path: str) -> None:
    until(f"{path} has expired", lambda: all(net.ask(v, path)["status"] == 410 for v in net.v), 200)


def outlast(net: Net, block: Any) -> None:
    wait_until_gone(net, f"/v1/blocks/{block['id']}/bundle")


def hand_over(sender: Chain, receiver: Chain, after: int) -> list[bytes]:
    """Imports one letter, and gives the payloads that can then be taken."""
    receiver.insist("/inbox", sender.insist(f"/outbox/{receiver.name}?after={after}").body)
    return [bytes.fromhex(it["payload"]) for it in receiver.insist("/inbox").json()["messages"]]


def says(bank: Any, code: int, *words: Any) -> str:
    line = [bank.net.program + "-payments", "--ledger", f"{bank.name}.ledger", *map(str, words), *bank.at]
    done = subprocess.run(line, cwd=bank.net.folder, capture_output=True, text=True, timeout=100)
    assert done.returncode == code, done
    return done.stderr + done.stdout


def remit(payee: str, amount: int) -> tuple[Any, ...]:
    return "transfer", "--from", "ann.key", "--to", payee, "--to-chain", "west", "--amount", amount


def two_banks(net: Net, *wests_terms: Any) -> tuple[Any, Any]:
    make_people(net)
    return Bank(net, "east", ["west"]), Bank(net, "west", ["east"], *wests_terms)


@case("landing")
def queued_mail(net: Net) -> bool:
    """Blocks become final behind a gateway's back, and it returns when their proofs are gone (P113; bug 1002)."""
    begin(net)
    bank, shop = Chain(net, "bank", "", "--burst", 1, every_ms=1000), Chain(net, "shop", "bank")
    shop.gateway.kill()
    parent, payloads = ZERO, [b"payment %d" % number for number in range(5)]
    for payload in payloads:
        bundle = bank.insist(f"/prepare?parent={parent}", sending([("shop", payload)])).body
        parent = bank.insist(f"/blocks?parent={parent}", bundle).json()["id"]
    # The disk of this moment comes back later, so no race decides how many blocks are still queued.
    bank.gateway.copy_disk()
    bank.insist(f"/final/{len(payloads)}?wait_ms=60000")
    bank.gateway.roll_back()
    wait_until_gone(net, f"/v1/chains/bank/final/{len(payloads) - 1}")
    bring_back(net.gateways)
    until("the queue is empty", lambda: not list(bank.gateway.data.glob("queue/*")), 60)
    bank.gateway.kill()
    bring_back([bank.gateway])
    return (
        hand_over(bank, shop, 0) == payloads and not list(bank.gateway.data.glob("mail/unproven/*")) and is_sound(net)
    )


@case("landing")
def foreign_mail(net: Net) -> bool:
    """Another producer's block is followed at once by the gateway's own (P113; bug 1003)."""
    begin(net)
    bank, shop = Chain(net, "bank", ""), Chain(net, "shop", "")
    payloads = [b"payment %d" % number for number in range(6)]
    for foreign, own in zip(payloads[::2], payloads[1::2], strict=True):
        (net.folder / "body").write_bytes(sending([("shop", foreign)]))
        parent = net.cli("submit", "bank", "body", "--key", "a.key")["got"]["id"]
        last = bank.make(sending([("shop", own)]), f"parent={parent}")
    outlast(net, last)
    return hand_over(bank, shop, 0) == payloads and is_sound(net)


@case("landing")
def imported_proof(net: Net) -> bool:
    """An import renews the proof of messages that the receiver has already (P113, P304; bug 1007)."""
    begin(net)
    bank, shop = Chain(net, "bank", ""), Chain(net, "shop", "bank")
    bank.make(sending([("shop", b"payment")]))
    until("it is on the receiver's disk", (shop.gateway.data / "mail/in/bank.0").exists)
    shop.gateway.kill()
    outlast(net, bank.make(b"it sends nothing"))
    # With the sender's mailbox, the receiver would renew the proof by itself.
    each(Server.lose, net.v, "mailboxes")
    bring_back([*net.v, shop.gateway])
    change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3, 4], 2)
    until("the old proof no longer counts", lambda: shop.peer("bank")["ready"] == 0)
    sleep(2)  # The two gateways read the time apart.
    assert hand_over(bank, shop, 0) == [b"payment"]
    shop.gateway.kill()
    bring_back([shop.gateway])
    shop.make(b"", "take=bank:1")
    return bool(shop.peer("bank") == dict(received=1, waiting=0, ready=0, sent=0) and is_sound(net))


@case("landing")
def wrong_payee(net: Net) -> bool:
    """Payments that leave the same head are not taken for each other, before or after they expire (P306; bug 1011)."""
    begin(net)
    east, _ = two_banks(net)
    first, second = "1" * 64, "2" * 64

    def pay_unseen() -> tuple[Any, bytes]:
        says(east, 0, *remit(first, 100), "--out", "made")
        says(east, 0, *remit(second, 100), "--out", "tried")
        body = (net.folder / "made").read_bytes()
        return east.chain.make(body), body

    backup = (net.folder / "east.ledger").read_bytes()
    _, body = pay_unseen()
    said = says(east, 0, "sync")
    assert f"to {first} is final" in said and second not in said, said
    assert [it.read_bytes() for it in (net.folder / "east.ledger.final").iterdir()] == [body]

    pay_unseen()
    other = copy.copy(east)
    other.name = "other"
    (net.folder / "other.ledger").write_bytes(backup)
    says(other, 0, "sync")
    last = other.command(*remit(first, 7), *east.at)
    # As an earlier version names its blocks.
    (net.folder / f"east.ledger.{last['head']}.block").write_bytes(
        east.chain.insist(f"/v1/blocks/{last['id']}/bundle?body=true").body
    )
    wait_until_gone(net, "/v1/chains/east/final/2")
    east.chain.gateway.kill()
    bring_back([east.chain.gateway])
    for known in (1, 2):
        said = says(east, 0, "sync")
        assert said.count(" is final") == said.count(f"to {first} is final") == known, said
        assert said.count("has expired") == 1 and last["head"] in said, said
        (net.folder / "east.ledger").write_bytes(backup)
    return bool(is_sound(net))


@case("landing")
def unread_mail(net: Net) -> bool:
    """Nothing says that no message waits while one may, and a restart alone casts no doubt (P113; bug 1018)."""
    begin(net)
    east, west = two_banks(net)
    west.chain.gateway.kill()
    outlast(net, east.command(*remit("bob.key", 250), *east.at))
    bring_back([west.chain.gateway])
    until("it shows", lambda: west.chain.peer("east") == dict(received=0, waiting=1, ready=0, sent=0), 30)
    assert "/outbox/west?after=0" in says(west, 1, "receive", "--wait-ms", 0)
    last = east.command(*remit("bob.key", 30), *east.at)
    until("both show", lambda: west.chain.peer("east") == dict(received=0, waiting=2, ready=0, sent=0), 30)
    assert "2 of them wait" in says(west, 1, "receive", "--wait-ms", 0)
    hand_over(east.chain, west.chain, 0)
    says(west, 0, "receive")
    outlast(net, last)
    west.chain.gateway.kill()
    bring_back([west.chain.gateway])
    assert says(west, 0, "receive", "--wait-ms", 5000) == "no message is waiting\n"
    return bool(west.command("balance", "bob.key")["balance"] == Bank.FUNDS + 280 and is_sound(net))


@case("landing")
def backlog(net: Net) -> bool:
    """More payments wait than the rules have fuel for (P111, P114; bug 1026)."""
    begin(net, 86400)
    make_people(net)
    east, west = Chain(net, "east", ""), Bank(net, "west", ["east"], "--fuel", 10**7, every_ms=2000)
    payees = [number.to_bytes(32, "big") for number in range(1, 1001)]
    east.make(sending(("west", bytes(33) + payee + (10).to_bytes(8, "little") + b"\0") for payee in payees))
    until("all have come", lambda: west.chain.peer("east").get("ready") == len(payees))
    assert "do not fit one block" in says(west, 0, "receive")
    until("all are taken", lambda: "no message" in says(west, 0, "receive", "--wait-ms", 0))
    paid = [west.command("balance", payee.hex())["balance"] for payee in payees[::111]]
    return bool(paid == [10] * 10 and west.chain.peer("east")["received"] == len(payees) and is_sound(net))


@case("landing")
def idle_mailbox(net: Net) -> bool:
    """A chain goes on although its gateway loses its disk after an idle day (bug 1220)."""
    begin(net)
    bank, _ = Chain(net, "bank", ""), Chain(net, "shop", "")
    outlast(net, bank.make(sending([("shop", b"payment")])))
    bank.gateway.wipe()
    bring_back([bank.gateway])
    [got] = until("it answers", lambda: [it for it in [bank.call("/prepare", b"")] if it.status in (200, 410)])
    return got.status == 200 and bank.make(b"")["number"] == 2 and bank.peer("shop")["sent"] == 1


def change_validators(net: Net, old: dict[int, Server], members: list[int], epoch: int) -> dict[int, Server]:
    new = changes.successor(net, old, members, epoch)
    each(Server.start, new.values())
    net.v += new.values()
    until("it has settled", lambda: changes.has_settled(net, list(old.values())), 150)
    for server in new.values():
        [server.data] = server.home.glob("data*")
    return new


def mailboxes(server: Server) -> list[bytes]:
    return [it.read_bytes() for it in sorted(server.data.glob("mailboxes/" + "?" * 64))]


def has_inherited_a_proof(server: Server) -> bool:
    return any(json.loads(it.read_text())["tips"] for it in server.data.glob("inherited.json"))


@case("landing")
def inherited_mailbox(net: Net) -> bool:
    """An idle chain's mailbox outlasts damage, every disk, and two changes of the validators (bug 1220)."""
    begin(net)
    bank, _ = Chain(net, "bank", ""), Chain(net, "shop", "")
    bank.make(b"")
    until("an earlier one is kept", lambda: all(map(mailboxes, net.v)))
    outlast(net, bank.make(sending([("shop", b"payment")])))
    bank.gateway.wipe()
    validators, [kept] = dict(enumerate(net.v)), mailboxes(net.v[0])
    for server in net.v:
        server.wipe()
        server.start()
        assert server.whole() and mailboxes(server) == [kept]
    for epoch in (2, 3):
        old, validators = validators, change_validators(net, validators, [0, 1, 2, 2 + epoch], epoch)
        until("it is inherited", lambda: all(mailboxes(it) == [kept] for it in net.v[-4:]))
        until("so is the tip's proof", lambda: all(map(has_inherited_a_proof, net.v[-4:])))
        each(Server.wipe, old.values())
    validators[0].damage("flip", "mailboxes/*")
    until("it is mended", lambda: mailboxes(validators[0]) == [kept])
    validators[1].wipe()
    validators[1].start()
    assert validators[1].whole() and mailboxes(validators[1]) == [kept]
    shutil.copy(validators[0].home / "genesis.json", net.genesis)
    bring_back([bank.gateway])
    until("the gateway has it", lambda: list(bank.gateway.data.glob("mail/mailboxes/?")))
    return bool(bank.make(b"")["number"] == 3 and bank.peer("shop")["sent"] == 1)


@case("landing")
def crossing_mail(net: Net) -> bool:
    """A final block's letters cannot be written before the gateway follows a change, and it then dies (bug 1222)."""
    begin(net)
    bank, shop = Chain(net, "bank", ""), Chain(net, "shop", "")
    bank.make(b"")
    until("its mailbox is written", lambda: list(bank.gateway.data.glob("mail/mailboxes/?")))
    (obstacle := bank.gateway.data / "mail/out").touch()
    last = bank.make(sending([("shop", b"payment")]))
    new = change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3], 2)
    until("its old queue is gone", lambda: not list(bank.gateway.data.glob("queue/*")))
    bank.gateway.kill()
    obstacle.unlink()
    path = f"/v1/blocks/{last['id']}/bundle"
    until("the bundle has expired", lambda: all(net.ask(v, path)["status"] == 410 for v in new.values()), 200)
    bring_back([bank.gateway])
    return hand_over(bank, shop, 0) == [b"payment"]


@case("landing")
def slips(net: Net) -> bool:
    """No command writes its output over a key or a ledger, and each still replaces its own (bug 1221)."""
    begin(net, 86400)
    east, _ = two_banks(net)
    block = east.command("transfer", "--from", "ann.key", "--to", "bob.key", "--amount", 5, *east.at)
    net.register("plain")
    (net.folder / "body").write_bytes(b"\0\0body")
    sealing = os.environ | {"LATTICE_PASSPHRASE": "open sesame"}
    subprocess.run([LATTICE, "keygen", "sealed.key"], cwd=net.folder, env=sealing, check=True, capture_output=True)
    lines = [
        ["rules"],
        ["prove", block["id"], "--out"],
        [*remit("bob.key", 7), "--out"],
        ["fetch", block["id"], "--genesis", net.genesis, "--out"],
        ["submit", "plain", "body", "--key", "a.key", "--genesis", net.genesis, "--proof"],
    ]
    for line in lines:
        program = [LATTICE] if "--genesis" in line else [LATTICE + "-payments", "--ledger", "east.ledger"]
        for name in ("cy.key", "east.ledger", "b.key", "sealed.key", "v0/validator.key", "output", "output"):
            before = name == "output" or (net.folder / name).read_bytes()
            words = [*program, *map(str, line), name, *(east.at if line[0] == "prove" else ())]
            done = subprocess.run(words, cwd=net.folder, capture_output=True, text=True, timeout=100)
            if name == "output":
                assert done.returncode == 0, done
            else:
                assert (net.folder / name).read_bytes() == before, f"{line} has overwritten {name}"
                assert done.returncode == 1 and "never overwritten" in done.stderr, done
    return bool(net.ask(net.v[0], "/v1/chains/plain")["got"]["included"]["number"] == 2)


@case("landing")
def change_after_a_lead(net: Net) -> bool:
    """Clocks were once ahead, and relay time still is. A chain with messages goes on after a change (P64; bug 1800)."""
    begin(net, 86400)
    bank, _ = Chain(net, "bank", ""), Chain(net, "shop", "")
    for v in net.v:
        v.kill()
    for v in net.v:
        v.clock(7200, False)
        v.start()
    for v in net.v:
        v.whole()
    ahead_ms = bank.make(sending([("shop", b"one")]))["header"]["mail"]["time_ms"]
    assert ahead_ms > 1000 * (time() + 7000)
    for v in net.v:
        v.clock(0)
    change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3], 2)
    return bool(bank.make(b"after the change")["header"]["mail"]["time_ms"] > ahead_ms)
