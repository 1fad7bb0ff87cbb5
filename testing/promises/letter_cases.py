"""Cases on a gateway's files of mail, and on imports. cases.py runs them."""

import shutil
from time import sleep
from typing import Any

from acts import bring_back, each
from kept_mail_cases import begin, change_validators, hand_over, outlast, says, two_banks, wait_until_gone
from mail_cases import Bank, is_sound, make_people
from net import Net, Server
from postman import ZERO, Chain, sending, until
from registry import case

PAYMENTS = [b"payment %d" % number for number in range(4)]
AT_HOME = "transfer", "--from", "ann.key", "--to", "bob.key", "--amount", 5


def paying(*numbers: int) -> bytes:
    return sending(("shop", PAYMENTS[number]) for number in numbers)


def queue(chain: Chain, parent: str, body: bytes) -> str:
    bundle = chain.insist(f"/prepare?parent={parent}", body).body
    return str(chain.insist(f"/blocks?parent={parent}", bundle).json()["id"])


def submit(net: Net, *bodies: bytes) -> Any:
    """Makes final blocks without the gateway, and gives the last."""
    for body in bodies:
        (net.folder / "body").write_bytes(body)
        block = net.cli("submit", "bank", "body", "--key", "a.key")["got"]
    return block


def lose_mailboxes(net: Net) -> None:
    """As if the chains had been idle for a day when the validators were upgraded from version 2."""
    each(Server.pause, net.v)
    for server in net.v:
        shutil.rmtree(server.data / "mailboxes", ignore_errors=True)
    each(Server.resume, net.v)


def give_archive(gateway: Server) -> None:
    gateway.kill()
    gateway.command += ["--archive", str(gateway.home / "archive")]
    bring_back([gateway])


def after_a_drop(net: Net, dropped: list[bytes], final: list[bytes]) -> list[bytes]:
    """What the outbox has a day after some blocks were dropped, and others were made in their place."""
    begin(net, 30)
    bank, shop = Chain(net, "bank", "", "--burst", 1, every_ms=8000), Chain(net, "shop", "")
    block = bank.make(b"opening")["id"]
    for body in dropped:
        block = queue(bank, block, b"N" + (3000).to_bytes(4, "little") + body)
    until("they are dropped", lambda: bank.insist(f"/v1/blocks/{block}").json()["stage"] == "dropped")
    bank.gateway.kill()
    last = submit(net, *final)
    bring_back([bank.gateway])
    outlast(net, last)
    return hand_over(bank, shop, 0)


@case("landing")
def dropped_mail(net: Net) -> bool:
    """A dropped block has only the first message of the final block with its number (P113; bug 1160)."""
    return after_a_drop(net, [paying(0)], [paying(0, 1), paying(2)]) == PAYMENTS[:3] and is_sound(net)


@case("landing")
def shifted_mail(net: Net) -> bool:
    """A dropped block's messages are spread over several final ones (P113; bug 1360)."""
    final = [b"nothing", paying(0), paying(1, 2)]
    return after_a_drop(net, [paying(0, 1)], final) == PAYMENTS[:3] and is_sound(net)


@case("landing")
def half_proven_mail(net: Net) -> bool:
    """A lost message to one receiver does not hold back a block's letter to another (P113; bug 1363)."""
    begin(net)
    bank = Chain(net, "bank", "", "--burst", 1, every_ms=1000)
    shop = Chain(net, "shop", "")
    bundle = bank.insist("/prepare", sending([("bank", b"first")]) + paying(0)).body
    # No letter can be written, so the block stays in the queue however soon it is final.
    (bank.gateway.data / "mail").mkdir(exist_ok=True)
    (obstacle := bank.gateway.data / "mail/out").touch()
    bank.insist(f"/blocks?wait=final&parent={ZERO}", bundle)
    bank.gateway.kill()
    obstacle.unlink()
    lost = submit(net, sending([("bank", b"lost")]))
    paths = f"/v1/blocks/{lost['id']}/bundle", "/v1/chains/bank/final/1"

    def are_gone() -> bool:
        return all(net.ask(v, path)["status"] == 410 for path in paths for v in net.v)

    until("both have expired, while the chain goes on", lambda: submit(net, b"nothing") and are_gone(), 200)
    bring_back([bank.gateway])
    until("the queue is empty", lambda: not list(bank.gateway.data.glob("queue/*")))
    return hand_over(bank, shop, 0) == PAYMENTS[:1] and is_sound(net)


@case("landing")
def damaged_mail(net: Net) -> bool:
    """A running gateway mends a file of sent letters that nobody reads (P113; bug 1361)."""
    begin(net)
    bank, shop = Chain(net, "bank", ""), Chain(net, "shop", "")
    last = bank.make(paying(0))
    until("it is filed", (bank.gateway.data / "mail/mailboxes/1").exists)
    bank.gateway.damage("flip", "mail/out/1")
    outlast(net, last)
    return hand_over(bank, shop, 0) == PAYMENTS[:1]


@case("landing")
def vanished_mail(net: Net) -> bool:
    """A file of sent letters is gone after a restart, and nobody asks for it within its day (P113; bug 1411)."""
    begin(net, 30)
    bank, shop = Chain(net, "bank", ""), Chain(net, "shop", "")
    *_, last = [bank.make(body) for body in (paying(0), paying(1), paying(2), b"nothing")]
    sleep(3)  # The gateway has looked at every block by then.
    bank.gateway.lose("mail/out/2")
    bring_back([bank.gateway])
    outlast(net, last)
    return hand_over(bank, shop, 0) == PAYMENTS[:3] and is_sound(net)


@case("landing")
def archived_mail(net: Net) -> bool:
    """After their day, an untaken message is left only in the sender's archive (P113; bug 1621)."""
    begin(net)
    bank, shop = Chain(net, "bank", ""), Chain(net, "shop", "")
    give_archive(bank.gateway)
    for body in (paying(0), paying(1), b"nothing"):
        bank.make(body)
    wait_until_gone(net, "/v1/chains/bank/final/2")
    bank.gateway.wipe()
    bring_back([bank.gateway])
    until("its letters are back", lambda: len(list(bank.gateway.data.glob("mail/out/?"))) == 2, 30)
    return hand_over(bank, shop, 0) == PAYMENTS[:2] and is_sound(net)


@case("landing")
def imported_mailbox(net: Net) -> bool:
    """Only a backup of the folder `mail` has the chain's newest mailbox (P301; bug 1181)."""
    begin(net)
    bank, shop = Chain(net, "bank", ""), Chain(net, "shop", "")
    data = bank.gateway.data
    bank.make(paying(0))
    until("it is filed", (data / "mail/mailboxes/1").exists)
    bank.gateway.copy_disk()
    outlast(net, bank.make(paying(1)))
    bank.gateway.kill()
    shutil.copytree(data / "mail", bank.gateway.home / "copy/import/mail")
    lose_mailboxes(net)
    bank.gateway.roll_back()
    bring_back([bank.gateway])
    bank.make(paying(2))
    return hand_over(bank, shop, 0) == PAYMENTS[:3] and is_sound(net)


@case("landing")
def longer_letter(net: Net) -> bool:
    """A backup has a longer letter under the same name, and a repeated import mends a file (bugs 1624, 1625)."""
    begin(net, 86400)
    bank, shop = Chain(net, "bank", ""), Chain(net, "shop", "")
    gateway = shop.gateway
    bank.make(paying(0))
    short = bank.insist("/outbox/shop?after=0").body
    bank.make(paying(1))
    assert hand_over(bank, shop, 0) == PAYMENTS[:2]
    gateway.copy_disk()
    gateway.damage("flip", "mail/in/*")
    hand_over(bank, shop, 0)
    gateway.kill()
    bring_back([gateway])
    mended = shop.peer("bank")["ready"]
    gateway.wipe()
    bring_back([gateway])
    shop.insist("/inbox", short)
    gateway.kill()
    (gateway.home / "copy").rename(gateway.data / "import")
    bring_back([gateway])
    print("ready after the repeat, and after the backup:", ready := (mended, shop.peer("bank")["ready"]))
    return bool(ready == (2, 2) and shop.make(b"", "take=bank:2") and is_sound(net))


@case("landing")
def overlapping_letters(net: Net) -> bool:
    """Backups have left three letters that overlap, and a block takes all but the last message (P113; bug 1625)."""
    begin(net, 86400)
    bank, shop = Chain(net, "bank", ""), Chain(net, "shop", "")
    gateway = shop.gateway
    bank.make(paying(0))
    for first in range(3):
        bank.make(paying(first + 1))
        gateway.wipe()
        bring_back([gateway])
        hand_over(bank, shop, first)
        gateway.copy_over()
    gateway.roll_back()
    bring_back([gateway])
    shop.make(b"", "take=bank:3")
    until("the first is removed", lambda: not (gateway.data / "mail/in/bank.0").exists())
    gateway.kill()
    bring_back([gateway])
    return bool(shop.peer("bank")["ready"] == 1)


@case("landing")
def overlaid_mailbox(net: Net) -> bool:
    """A backup is copied over the folder that has the chain's only mailbox (P89, P301; bug 1167)."""
    begin(net)
    bank, shop = Chain(net, "bank", ""), Chain(net, "shop", "")
    bank.make(paying(0))
    until("it is filed", (bank.gateway.data / "mail/mailboxes/1").exists)
    bank.gateway.copy_disk()
    outlast(net, bank.make(paying(1)))
    lose_mailboxes(net)
    bank.gateway.overlay(1)
    bring_back([bank.gateway])
    bank.make(paying(2))
    until("one is left", lambda: [it.name for it in bank.gateway.data.glob("mail/mailboxes/*")] == ["3"])
    return hand_over(bank, shop, 0) == PAYMENTS[:3] and is_sound(net)


@case("landing")
def repeated_import(net: Net) -> bool:
    """Neither an import nor its repeat gets 200 until the letter is on disk (P304; bug 1164)."""
    begin(net, 86400)
    bank, shop = Chain(net, "bank", ""), Chain(net, "shop", "")
    bank.make(paying(0))
    letter = bank.insist("/outbox/shop?after=0").body
    (shop.gateway.data / "mail").mkdir(exist_ok=True)
    (obstacle := shop.gateway.data / "mail/in").touch()
    answers = [shop.call("/inbox", letter, 3).status for _ in range(2)]
    assert 200 not in answers, answers
    obstacle.unlink()
    shop.insist("/inbox", letter)
    shop.gateway.kill()
    bring_back([shop.gateway])
    return bool(shop.peer("bank")["ready"] == 1 and is_sound(net))


@case("landing")
def silent_partner(net: Net) -> bool:
    """An idle partner has never paid. The validators show that, or else an import does (P304; bug 1166)."""
    begin(net)
    east, west = two_banks(net)
    gateway = west.chain.gateway
    gateway.kill()
    outlast(net, east.command(*AT_HOME, *east.at))
    bring_back([gateway])
    until("it has counted", (gateway.data / "mail/tallies").exists)
    assert says(west, 0, "receive", "--wait-ms", 0) == "no message is waiting\n"

    lose_mailboxes(net)
    gateway.wipe()
    bring_back([gateway])
    until("the doubt shows", lambda: west.chain.peer("east").get("uncertain"), 30)
    assert "/outbox/west?after=0" in says(west, 1, "receive", "--wait-ms", 0)
    assert hand_over(east.chain, west.chain, 0) == []
    gateway.kill()
    bring_back([gateway])
    assert says(west, 0, "receive", "--wait-ms", 3000) == "no message is waiting\n"

    east.command(*AT_HOME, "--to-chain", "west", *east.at)
    west.chain.insist("/inbox", east.chain.insist("/outbox/north").body, 409, "is not what east has sent")
    forged = east.chain.insist("/outbox/north").body.replace(b"west", b"wast")
    west.chain.insist("/inbox", forged, 409, "is not what east has sent")
    return bool(is_sound(net))


@case("long")
def renewed_silence(net: Net) -> bool:
    """An idle chain still proves that it has sent nothing when its epoch's keys no longer count (bug 1166)."""
    begin(net)
    bank, shop = Chain(net, "bank", ""), Chain(net, "shop", "")
    bank.make(b"nothing")
    old = bank.insist("/outbox/shop").body
    change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3], 2)
    until("the old proof is refused", lambda: b"no longer counts" in shop.call("/inbox", old).body)
    imported = shop.insist("/inbox", bank.insist("/outbox/shop").body).json()
    return bool(imported == {"from": "bank", "first": 0, "next": 0})


@case("landing")
def proofless_sync(net: Net) -> bool:
    """An old ledger catches up over a block that the archive holds without a proof (P307; bug 1162)."""
    begin(net)
    make_people(net)
    east = Bank(net, "east", ["west"])
    gateway, ledger = east.chain.gateway, net.folder / "east.ledger"
    give_archive(gateway)
    shutil.copy(ledger, net.folder / "old.ledger")
    blocks = [east.command(*AT_HOME, *east.at) for _ in range(3)]
    wait_until_gone(net, "/v1/chains/east/final/2")
    gateway.kill()
    (gateway.home / "archive/final/0/2.json").write_bytes(b"damaged")
    bring_back([gateway])

    def proofs() -> list[bool]:
        return [bool(it["proof"]) for it in east.chain.call("/history?after=0").json().get("blocks", [])]

    until("the archive has it without a proof", lambda: proofs() == [True, False, True])
    east.name = "old"
    return blocks[-1]["head"] in says(east, 0, "sync")


@case("landing")
def busy_partner(net: Net) -> bool:
    """A block that cannot take all payments takes some from each partner (P111; bug 1362)."""
    begin(net, 86400)
    make_people(net)
    west = Bank(net, "west", ["east", "north"], "--fuel", 10**7, every_ms=2000)
    for name, count in (("east", 1000), ("north", 3)):
        payees = [number.to_bytes(32, "big") for number in range(1, count + 1)]
        body = sending(("west", bytes(33) + payee + (10).to_bytes(8, "little") + b"\0") for payee in payees)
        Chain(net, name, "").make(body)
    until("all have come", lambda: [west.chain.peer(it).get("ready") for it in ("east", "north")] == [1000, 3])
    assert "do not fit one block" in says(west, 0, "receive")
    return bool(west.chain.peer("north")["received"] == 3 < west.chain.peer("east")["received"] and is_sound(net))


@case("landing")
def current_inbox(net: Net) -> bool:
    """The inbox has all that was final when it was asked, also at once after a restart or a pause (bug 1525)."""
    net.n = 4
    net.found()
    bank, shops = Chain(net, "bank", ""), [Chain(net, "shop", "bank,nobody,mall"), Chain(net, "mall", "all")]
    for count, fault in enumerate([Server.resume, Server.kill, Server.pause] * 2, 1):
        each(fault, [it.gateway for it in shops])
        bank.make(sending([(it.name, b"payment") for it in shops]))
        for shop in shops:
            shop.gateway.resume()
            shop.gateway.start()
            peers = shop.insist("/inbox").json()["peers"]
            assert peers["bank"].get("uncertain") or peers["bank"]["waiting"] == count, peers
    whole = {"bank": dict(received=0, waiting=6, ready=6, sent=0)}
    until("no doubt is left", lambda: all(it.insist("/inbox").json()["peers"] == whole for it in shops))

    net.step("in an outage, a sender that was never heard of may have sent (bug 1588)")
    shop, mall = shops
    mall.gateway.pause()
    shop.make(sending([("mall", b"payment")]))
    each(Server.kill, net.v[1:])
    mall.gateway.resume()
    inbox = mall.call("/inbox")
    return inbox.status == 503 or "shop" in inbox.json()["peers"]


@case("landing")
def unfetched_partner(net: Net) -> bool:
    """`receive` does not say that nothing waits from a partner whose letters nobody fetches (bug 1523)."""
    net.n = 4
    net.found()
    east, west = two_banks(net)
    gateway = west.chain.gateway
    gateway.kill()
    gateway.command[gateway.command.index("--senders") + 1] = ""
    bring_back([gateway])
    east.command(*AT_HOME, "--to-chain", "west", *east.at)
    assert "--senders east" in says(west, 1, "receive", "--wait-ms", 0)
    hand_over(east.chain, west.chain, 0)
    says(west, 0, "receive")
    return bool(west.command("balance", "bob.key")["balance"] == Bank.FUNDS + 5)


@case("long")
def outbox_past_a_stranded_message(net: Net) -> bool:
    """The sixth of seven messages is lost, so after a change the fifth has no proof. The outbox gives all others, and
    the inbox shows that a short letter was not the last (P304; bug 2100)."""
    begin(net, 10)
    bank, shop = Chain(net, "bank", ""), Chain(net, "shop", "bank")
    shop.gateway.kill()
    blocks = [bank.make(paying(*numbers)) for numbers in ([0] * 5, [1], [2])]
    outlast(net, blocks[-1])
    bank.gateway.lose("mail/out/2")
    change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 4], 2)
    sleep(12)  # The old epoch's proofs count for the retention at most.
    bring_back(net.gateways)
    assert hand_over(bank, shop, 0) == PAYMENTS[:1] * 4
    assert shop.peer("bank")["waiting"] == 7
    letter = bank.insist("/outbox/shop?after=4").body
    shop.insist("/inbox", letter)
    return PAYMENTS[2] in letter and PAYMENTS[0] not in letter


@case("long")
def unread_proof_of_a_letter(net: Net) -> bool:
    """Messages whose proof needs a file that cannot be read are not passed over (P304; bug 2062)."""
    begin(net, 10)
    bank, _ = Chain(net, "bank", ""), Chain(net, "shop", "")
    blocks = [bank.make(paying(*numbers)) for numbers in ([0, 0], [1], [2])]
    outlast(net, blocks[-1])
    bank.gateway.lose("mail/out/2")
    change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 4], 2)
    sleep(12)
    bring_back([bank.gateway])
    assert PAYMENTS[0] in bank.insist("/outbox/shop?after=0").body
    file, sound, spare = bank.gateway.data / "mail/out/3", bank.gateway.home / "sound", bank.gateway.home / "spare"
    shutil.copy(file, sound)

    def flicker() -> None:
        for target in [bank.gateway.home, sound] * 400:  # To read a folder fails.
            spare.symlink_to(target)
            spare.rename(file)
            sleep(0.01)

    trouble, answers = net.thread(flicker), set()
    while trouble.is_alive():
        got = bank.call("/outbox/shop?after=0")
        answers.add((got.status, PAYMENTS[0] in got.body))
    print("the statuses, and whether each had the first message:", answers)
    return (503, False) in answers and answers <= {(200, True), (503, False)}
