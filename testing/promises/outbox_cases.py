"""Cases on messages and mailboxes that a damaged or restored gateway can still find. cases.py runs them."""

import shutil
from time import sleep
from urllib.request import urlopen

from acts import bring_back
from kept_mail_cases import begin, hand_over, outlast, wait_until_gone
from letter_cases import PAYMENTS, give_archive, paying
from net import Net
from postman import Chain, sending, until
from registry import case
from restore_cases import bad_sector, flip, with_an_inner_archive


def exported(bank: Chain) -> list[bytes]:
    letter = bank.insist("/outbox/shop?after=0").body
    return [it for it in PAYMENTS if it in letter]


@case("landing")
def one_damaged_letter(net: Net) -> bool:
    """A damaged file loses only its own messages, and none if the archive has them (P113; bug 2040)."""
    begin(net)
    bank, keeper, _ = (Chain(net, name, "") for name in ("bank", "keeper", "shop"))
    give_archive(keeper.gateway)
    *_, last = [chain.make(paying(number)) for number in range(3) for chain in (bank, keeper)]
    outlast(net, last)
    letters = []
    for chain in (bank, keeper):
        flip(0)(chain.gateway.data / "mail/out/1")
        letters.append(exported(chain))
    return letters == [PAYMENTS[1:3], PAYMENTS[:3]]


@case("long")
def implied_mail_of_a_late_disk(net: Net) -> bool:
    """An import brings the messages of blocks without proofs, also at a later try (P113; bug 2041)."""
    begin(net, 10)
    bank, shop = Chain(net, "bank", ""), Chain(net, "shop", "")
    give_archive(gateway := bank.gateway)
    for body in (paying(0), paying(1), paying(2), b"nothing"):
        bank.make(body)
    wait_until_gone(net, "/v1/chains/bank/final/3")
    gateway.wipe()
    archive, away, disk = (gateway.home / name for name in ("archive", "away", "disk"))
    for number in (1, 2, 3):
        (proof := archive / f"final/0/{number}.json").write_bytes(b"")
        proof.rename(proof.with_suffix(".implied"))
    archive.rename(away)
    archive.mkdir()
    (archive / "import").symlink_to(disk)
    bring_back([gateway])
    sleep(2)
    away.rename(disk)
    return hand_over(bank, shop, 0) == PAYMENTS[:3]


@case("long")
def mail_of_an_unfinished_restore(net: Net) -> bool:
    """No message is called lost while the backup that may have it is still to be read (P113; bug 2042)."""
    begin(net)
    bank, _ = Chain(net, "bank", ""), Chain(net, "shop", "")
    bank.make(paying(0))
    outlast(net, bank.make(paying(1)))
    (gateway := bank.gateway).copy_disk()
    gateway.wipe()
    shutil.copytree(gateway.home / "copy", gateway.data / "import")
    bad_sector(gateway.data / "import/mail/out/1")
    bring_back([gateway])
    assert PAYMENTS[1] in bank.insist("/outbox/shop?after=1").body
    early = bank.call("/outbox/shop?after=0")
    gateway.kill()
    shutil.rmtree(gateway.data / "import")
    bring_back([gateway])
    return early.status == 503 and b"`import`" in early.body and exported(bank) == PAYMENTS[1:2]


@case("landing")
def mailboxes_of_one_name(net: Net) -> bool:
    """A backup's mailbox is taken although an older one has its name, as all have in version 2 (P301; bug 2044)."""
    begin(net, 86400)
    bank, _ = Chain(net, "bank", ""), Chain(net, "shop", "")
    gateway, mailboxes = bank.gateway, []
    for number in (1, 2):
        bank.make(paying(number))
        until("it is filed", (path := gateway.data / f"mail/mailboxes/{number}").exists)
        mailboxes.append(path.read_bytes())
    gateway.copy_disk()
    (gateway.home / "copy/mail/mailboxes/2").rename(gateway.home / "copy/mail/mailbox")
    for validator in net.v:
        validator.kill()  # They would have it too.
    for part in ("", "mail"):
        gateway.wipe()
        for number, mailbox in enumerate(mailboxes, 1):
            shutil.copytree(gateway.home / "copy" / part, gateway.data / "import" / part)
            (gateway.data / "import/mail/mailbox").write_bytes(mailbox)
            gateway.start()
            until("it is imported", (gateway.data / f"imported-{number}").exists)
            gateway.kill()
        folder = gateway.data / "mail" / ("offered" if part else "mailboxes")
        if mailboxes[1] not in [it.read_bytes() for it in folder.iterdir()]:
            return False
    return True


@case("long")
def letters_that_come_back(net: Net) -> bool:
    """Messages are found again once their disk, or their file, is back (P113; bugs 2060, 2063)."""
    begin(net, 10)
    bank, _ = Chain(net, "bank", ""), Chain(net, "shop", "")
    bank.make(paying(0))
    outlast(net, bank.make(paying(1)))
    (gateway := bank.gateway).exchange()
    assert bank.call("/outbox/shop?after=0").status == 503
    gateway.exchange()
    assert exported(bank) == PAYMENTS[:2]
    for kept in (PAYMENTS[1:2], PAYMENTS[:2]):
        flip(0)(gateway.data / "mail/out/1")
        assert exported(bank) == kept
    gateway.wipe()
    (gateway.data / "import").mkdir(parents=True)
    bring_back([gateway])
    early = bank.call("/outbox/shop?after=0")
    return early.status == 503 and b"`import`" in early.body


@case("long")
def read_of_an_absent_archive(net: Net) -> bool:
    """A read while the archive's disk is away makes no block count as lost (P239; bug 2081)."""
    begin(net, 10)
    give_archive(gateway := (bank := Chain(net, "bank", "")).gateway)
    for _ in range(6):
        bank.make(b"")
    wait_until_gone(net, "/v1/chains/bank/final/5")
    gateway.kill()
    bring_back([gateway])
    sleep(3)
    (point := gateway.home / "archive").rename(gateway.home / "disk")
    assert bank.call("/final/2").status == 503
    sleep(8)
    (gateway.home / "disk").rename(point)
    sleep(3)
    with urlopen(f"http://{net.host}:{gateway.port}/metrics") as metrics:
        return b"gateway_archive_lost_blocks 0\n" in metrics.read()


@case("long")
def bundle_of_an_unfinished_restore(net: Net) -> bool:
    """A bundle is not called expired while the backup's file is still to be read (P116; bug 2074)."""
    begin(net, 10)
    gateway = (bank := with_an_inner_archive(net, "bank")).gateway
    outlast(net, block := bank.make(b"first"))
    gateway.copy_disk()
    gateway.wipe()
    shutil.copytree(gateway.home / "copy", gateway.data / "import")
    bad_sector(max(gateway.data.glob(f"import/archive/blocks/*/{block['id']}")))
    bring_back([gateway])
    return bool(bank.call(f"/v1/blocks/{block['id']}/bundle").status == 503)


@case("long")
def status_behind_a_damaged_proof(net: Net) -> bool:
    """Nor is a block whose proof is damaged there, and which its child's proof implies (bug 2074)."""
    begin(net, 10)
    gateway = (bank := with_an_inner_archive(net, "bank")).gateway
    blocks = [bank.make(b"note %d" % number) for number in range(5)]
    wait_until_gone(net, "/v1/chains/bank/final/4")
    gateway.copy_disk()
    gateway.wipe()
    shutil.copytree(gateway.home / "copy", gateway.data / "import")
    flip(50)(gateway.data / "import/archive/final/0/3.json")
    gateway.start()
    while not (answer := bank.call(f"/v1/blocks/{blocks[2]['id']}")).settles():
        assert gateway.process and net.now() < 300
    return bool(answer.status == 200)


@case("long")
def letter_for_two_comes_back(net: Net) -> bool:
    """A file that is back is kept until both its receivers have their messages (P113; bug 2090)."""
    begin(net, 10)
    bank, shop, _ = (Chain(net, name, "") for name in ("bank", "shop", "cafe"))
    bank.make(sending([("shop", b"for the shop"), ("cafe", b"for the cafe")]))
    outlast(net, bank.make(b"nothing"))
    file, away = bank.gateway.data / "mail/out/1", bank.gateway.home / "away"
    file.rename(away)
    bank.call("/outbox/shop?after=0")
    away.rename(file)
    assert hand_over(bank, shop, 0) == [b"for the shop"]
    shop.make(b"", "take=bank:1")
    sleep(12)
    bank.gateway.kill()
    bring_back([bank.gateway])
    return b"for the cafe" in bank.insist("/outbox/cafe?after=0").body


@case("long")
def cut_below_mail(net: Net) -> bool:
    """A cut that is too deep for mail is refused, or a raise before it begins undoes it (P68; bug 2095)."""
    begin(net, 86400)
    (bank := Chain(net, "bank", "", every_ms=1000)).make(b"first")
    limits = ("chain", "limits", "bank", "--key", "registrar.key", "--bundle-bytes")
    net.cli(*limits, 500_000)
    bank.make(b"second")
    assert net.cli(*limits, 5 << 20)["code"] == 0
    for number in range(3, 38):
        if bank.call("/prepare", b"next").status == 409:
            return False
        bank.make(b"block %d" % number)
    return True
