"""Cases on restoring a gateway with damaged files, and on its archive. cases.py runs them."""

import json
import re
import shutil
from pathlib import Path
from time import sleep
from typing import Callable

from acts import bring_back, each
from failover_cases import send_to_the_shop, standby_of
from gateway_cases import post_line, slow_chain, stage
from kept_mail_cases import begin, change_validators, hand_over, mailboxes, outlast, wait_until_gone
from letter_cases import PAYMENTS, give_archive, paying, queue
from mail_cases import is_sound
from net import HERE, Net, Server
from postman import Chain, sending, until
from registry import case

Damage = Callable[[Path], None]


def flip(place: int) -> Damage:
    def strike(path: Path) -> None:
        content = bytearray(path.read_bytes())
        content[place] ^= 0x80
        path.write_bytes(content)

    return strike


def spoil_the_end(path: Path) -> None:
    path.write_bytes(path.read_bytes()[:-1] + b",\xff")


def other_digits(pattern: str) -> Damage:
    """Changes the digit after each match, so that the file still parses."""

    def change(path: Path) -> None:
        text, count = re.subn(rf"({pattern}\D*)(\d)", lambda it: it[1] + str(int(it[2]) ^ 1), path.read_text())
        assert count
        path.write_text(text)

    return change


def bad_sector(path: Path) -> None:
    """A read of a process's own first page gives EIO."""
    path.unlink()
    path.symlink_to("/proc/self/mem")


def restores(net: Net, trials: list[tuple[str, Damage]]) -> bool:
    """Each trial damages a file of the gateway, of a backup for an empty disk (`import/`), or of a gateway
    without one (`./`)."""
    gateway, first = slow_chain(net)
    ids, failed = post_line(net, gateway, first, [b"%d" % number for number in range(20)]), []
    change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3, 4], 2)
    until("it has followed", (gateway.data / "epoch-2").exists)
    gateway.copy_disk()
    twin = json.loads((gateway.data / "epoch-2/twins.json").read_text())[ids[-1]]
    for name, damage in trials:
        gateway.wipe()
        if not name.startswith("import/"):
            shutil.copytree(gateway.home / "copy", gateway.data)
        if not name.startswith("./"):
            shutil.copytree(gateway.home / "copy", gateway.data / "import")
        damage(max(gateway.data.glob(name)))
        gateway.start()
        if (
            not gateway.whole()
            or stage(net, gateway, ids[-1]) != "received"
            or not any(gateway.data.glob(f"epoch-2/queue/*{twin}"))
        ):
            print(name, damage.__name__, gateway.last_words()[-200:])
            failed.append(name)
    return not failed


@case("landing")
def damaged_data(net: Net) -> bool:
    """An import mends files that are no text or cannot be read, and a damaged list of twins stops no start
    (bugs 1941, 1942)."""
    trials = [("epoch-2/owner", flip(0)), ("./epoch-2/twins.json", spoil_the_end)]
    return restores(
        net, trials + [(f"epoch-2/{name}", bad_sector) for name in ("owner", "genesis.json", "twins.json", "queue/0*")]
    )


@case("landing")
def damaged_backup(net: Net) -> bool:
    """A backup gives its blocks although its owner or its genesis is damaged (bug 1943)."""
    trials = [
        ("import/owner", flip(9)),
        ("import/owner", bad_sector),
        ("import/epoch-2/owner", flip(9)),
        ("import/final", bad_sector),
    ]
    return restores(net, [*trials, ("import/epoch-2/genesis.json", flip(0))])


@case("landing")
def changed_digits(net: Net) -> bool:
    """Files without checksums are mended although they still parse (P89, P283; bug 1847)."""
    twins, genesis, owner = other_digits('":'), other_digits('"nonce"'), other_digits(" (?=.{64})")
    trials = [("epoch-2/twins.json", twins), ("epoch-2/genesis.json", genesis), ("epoch-2/owner", owner)]
    return restores(net, [*trials, *((f"import/{name}", it) for name, it in trials), ("./epoch-2/twins.json", twins)])


@case("landing")
def inner_archive(net: Net) -> bool:
    """A backup mends, and restores, an archive that lies in the data directory (P89; bug 1846)."""
    begin(net, 10)
    gateway = (bank := Chain(net, "bank", "")).gateway
    gateway.kill()
    gateway.command += ["--archive", str(gateway.data / "archive")]
    bring_back([gateway])
    outlast(net, block := bank.make(b"first"))
    gateway.copy_disk()
    gateway.kill()
    flip(-1)(max(gateway.data.glob(f"archive/blocks/*/{block['id']}")))
    for _ in range(2):
        shutil.copytree(gateway.home / "copy", gateway.data / "import")
        bring_back([gateway])
        bank.insist(f"/v1/blocks/{block['id']}/bundle", saying="first")
        assert (gateway.data / "imported-1").exists()
        gateway.wipe()
    return True


def ends_its_import(net: Net, name: str, damage: Damage) -> bool:
    """A gateway whose archive lies in its data directory imports a backup of itself."""
    begin(net)
    gateway = Chain(net, "bank", "").gateway
    gateway.kill()
    gateway.command += ["--archive", str(gateway.data / "archive")]
    bring_back([gateway])
    gateway.copy_disk()
    gateway.kill()
    shutil.copytree(gateway.home / "copy", gateway.data / "import")
    damage(gateway.data / name)
    gateway.start()
    return bool(gateway.whole() and (gateway.data / "imported-1").exists())


@case("landing")
def emptied_inner_archive(net: Net) -> bool:
    """The backup has the archive's folder, but none of its files (bug 1883)."""

    def empty(folder: Path) -> None:
        shutil.rmtree(folder)
        folder.mkdir()

    return ends_its_import(net, "import/archive", empty)


@case("landing")
def inner_archives_owner(net: Net) -> bool:
    """The backup mends the archive's owner (P89; bug 1884)."""
    return ends_its_import(net, "archive/owner", other_digits(":"))


def with_an_inner_archive(net: Net, name: str) -> Chain:
    gateway = (chain := Chain(net, name, "")).gateway
    gateway.kill()
    gateway.command += ["--archive", str(gateway.data / "archive")]
    bring_back([gateway])
    return chain


@case("landing")
def whose_inner_archive(net: Net) -> bool:
    """An archive's proofs tell a damaged owner from another chain's, which is never replaced (bug 1884)."""
    begin(net, 86400)
    for chain in (chains := [with_an_inner_archive(net, name) for name in ("bank", "shop")]):
        chain.make(b"")
        until("it is archived", (chain.gateway.data / "archive/final/0/1.json").exists)
        chain.gateway.copy_disk()
    gateway, theirs = chains[0].gateway, chains[1].gateway.home / "copy/archive"
    sound = ((archive := gateway.data / "archive") / "owner").read_bytes()
    for damage in (flip(0), other_digits(":"), bad_sector):
        gateway.kill()
        damage(archive / "owner")
        shutil.copytree(gateway.home / "copy", gateway.data / "import")
        bring_back([gateway])
        assert (archive / "owner").read_bytes() == sound and not (gateway.data / "import").exists()
    gateway.kill()
    shutil.rmtree(archive)
    shutil.copytree(theirs, archive)
    shutil.copytree(gateway.home / "copy", gateway.data / "import")
    gateway.start()
    assert not gateway.whole() and "cannot be the archive" in gateway.last_words()
    return all((archive / it).read_bytes() == (theirs / it).read_bytes() for it in ("owner", "final/0/1.json"))


@case("long")
def implied_in_a_backup(net: Net) -> bool:
    """A restored gateway never calls a block expired that its archive has without a proof (bug 2120)."""
    begin(net, 10)
    gateway = (bank := with_an_inner_archive(net, "bank")).gateway
    blocks = [bank.make(b"note %d" % number)["id"] for number in range(3)]
    wait_until_gone(net, "/v1/chains/bank/final/2")
    gateway.copy_disk()
    gateway.wipe()
    shutil.copytree(gateway.home / "copy", gateway.data / "import")
    for number in (1, 2):
        (proof := gateway.data / f"import/archive/final/0/{number}.json").write_bytes(b"")
        proof.rename(proof.with_suffix(".implied"))
    gateway.start()
    deadline = net.now() + 60
    while not (first := bank.call(f"/v1/blocks/{blocks[0]}")).settles() and net.now() < deadline:
        sleep(0.002)
    print(first.status, first.body[:200])
    return bool(first.status == 200 and first.json()["stage"] == "final")


@case("landing")
def line_on_a_full_disk(net: Net) -> bool:
    """Lost blocks keep their places through a start on a full disk (P53; bug 2121)."""
    gateway, first = slow_chain(net)
    bundles = [b"payment %d" % number for number in range(21)]
    ids = post_line(net, gateway, first, bundles)
    gateway.lose(*(f"queue/*-{block}" for block in ids[17:20]))
    for disk in ("full", "sound"):
        gateway.kill()
        gateway.disk(disk)
        gateway.start()
        until("it asks for them", lambda: ids[19] in str(net.ask(gateway, "/readyz")["got"]))
    if net.ask(gateway, f"/v1/chains/a/blocks?parent={ids[16]}", b"\0\0a sibling")["status"] != 503:
        return False
    return post_line(net, gateway, ids[16], bundles[17:20]) == ids[17:20]


@case("landing")
def later_epochs_mail(net: Net) -> bool:
    """A backup of `mail` from a later epoch than the genesis is taken, but not if it is another network's
    (bug 1582)."""
    (net.folder / "staging").mkdir()
    staging = Net(net.folder / "staging", "staging")
    try:
        begin(staging, 86400)
        theirs, _ = Chain(staging, "bank", ""), Chain(staging, "shop", "")
        change_validators(staging, dict(enumerate(staging.v)), [0, 1, 2, 3], 2)
        theirs.make(sending([("shop", b"staging 0"), ("shop", b"staging 1")]))
        until("it is filed", (theirs.gateway.data / "mail/out/1").exists)
        theirs.gateway.copy_disk()

        def offer_to(gateway: Server) -> None:
            shutil.copytree(theirs.gateway.home / "copy/mail", gateway.data / "import/mail")
            bring_back([gateway])

        theirs.gateway.wipe()
        offer_to(theirs.gateway)
        assert (theirs.gateway.data / "imported-1").exists()
    finally:
        staging.stop()
    bank, _ = send_to_the_shop(net, b"real 0")
    bank.gateway.kill()
    offer_to(bank.gateway)
    return b"real 0" in bank.insist("/outbox/shop?after=0").body


@case("landing")
def implied_mail(net: Net) -> bool:
    """The sender's archive has untaken messages in blocks whose proofs it never got (P113; bug 1621)."""
    begin(net, 10)
    bank, shop = Chain(net, "bank", ""), Chain(net, "shop", "")
    give_archive(bank.gateway)
    for body in (paying(0), b"nothing", paying(1, 2), b"nothing"):
        bank.make(body)
    wait_until_gone(net, "/v1/chains/bank/final/3")
    bank.gateway.wipe()
    for number in (1, 2, 3):
        (proof := bank.gateway.home / f"archive/final/0/{number}.json").write_bytes(b"")
        proof.rename(proof.with_suffix(".implied"))
    bring_back([bank.gateway])
    until("its letters are back", lambda: len(list(bank.gateway.data.glob("mail/out/?-" + "?" * 64))) == 2, 30)
    return hand_over(bank, shop, 0) == PAYMENTS[:3] and is_sound(net)


@case("landing")
def messages_far_from_a_lost_one(net: Net) -> bool:
    """After a change, the loss of the sixth message strands at most the fifth, with which it shares a subtree
    (P113; bug 1528)."""
    begin(net, 10)
    bank, shop = Chain(net, "bank", ""), Chain(net, "shop", "bank")
    bank.make(sending([("shop", b"kept")] * 5))
    until("they are on the receiver's disk", (shop.gateway.data / "mail/in/bank.0").exists)
    shop.gateway.kill()
    outlast(net, bank.make(sending([("shop", b"lost")])))
    bank.gateway.wipe()
    new = change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 4], 2)
    until("it is inherited", lambda: all(map(mailboxes, new.values())))
    sleep(12)  # The old epoch's proofs count for the retention at most.
    bring_back([shop.gateway])
    until("four are ready", lambda: shop.peer("bank")["ready"] >= 4, 30)
    shop.make(b"", "take=bank:4")
    return bool(shop.peer("bank")["received"] == 4)


@case("landing")
def late_archive(net: Net) -> bool:
    """A gateway stops once another folder has taken its archive's place. Nor does an alert advise a copy over
    it (P247; bugs 1840, 1841)."""
    begin(net)
    gateway = Chain(net, "bank", "").gateway
    give_archive(gateway)
    (gateway.home / "archive").rename(gateway.home / "under")
    shutil.copytree(gateway.home / "under", gateway.home / "archive")
    until("it has stopped", lambda: not gateway.process, 20)
    [advice] = re.findall(
        "ArchiveHasGaps.*?summary:([^\n]*)", (HERE.parents[1] / "deploy/alerts.yml").read_text(), re.S
    )
    return "Start it again" in gateway.last_words() and "`import`" in advice


@case("landing")
def absent_archive(net: Net) -> bool:
    """No archive is begun in the mount point of a disk that is away (P238; bugs 1860, 1947)."""
    begin(net, 10)
    give_archive(gateway := (bank := Chain(net, "bank", "")).gateway)
    outlast(net, block := bank.make(b""))
    (point := gateway.home / "archive").rename(gateway.home / "disk")
    point.mkdir()
    sleep(4)
    assert gateway.process, gateway.last_words()
    assert bank.call(f"/v1/blocks/{block['id']}/bundle").status == 503
    gateway.kill()
    gateway.start()
    assert not gateway.whole() and "not mounted" in gateway.last_words() and not any(point.iterdir())
    (gateway.data / "archive-path").unlink()
    gateway.start()
    return bool(gateway.whole())


@case("long")
def mail_behind_a_gap(net: Net) -> bool:
    """A new disk's first answer has a message from an imported archive with a long gap (bugs 1862 to 1864)."""
    begin(net, 10)
    bank, _ = Chain(net, "bank", "", every_ms=10), Chain(net, "shop", "")
    give_archive(bank.gateway)
    tip, archive = bank.make(paying(0))["id"], bank.gateway.home / "archive"
    until("it is archived", (archive / "final/0/1.json").exists)
    shutil.copytree(archive, bank.gateway.home / "other/import")
    for _number in range(300):
        tip = queue(bank, tip, b"nothing")
    wait_until_gone(net, "/v1/chains/bank/final/300")
    bank.gateway.wipe()
    shutil.rmtree(archive)
    (bank.gateway.home / "other").rename(archive)
    bank.gateway.start()
    return PAYMENTS[0] in bank.insist("/outbox/shop?after=0").body


@case("landing")
def mail_below_the_tip(net: Net) -> bool:
    """A standby's outbox has the messages of the blocks below the tip at once (P211; bug 1866)."""
    begin(net, 86400)
    bank, _ = Chain(net, "bank", ""), Chain(net, "shop", "")
    standby = standby_of(net, "bank")
    for body in (paying(0), paying(1), b"nothing"):
        bank.make(body)
    bank.gateway = standby
    return PAYMENTS[1] in bank.insist("/outbox/shop?after=0").body


@case("landing")
def backups_of_a_later_epoch(net: Net) -> bool:
    """An old genesis restores a later epoch's backup, and its `mail` also after an outage (bugs 1861, 1865)."""
    begin(net, 86400)
    bank, _, old = Chain(net, "bank", ""), Chain(net, "shop", ""), list(net.v)
    gateway, new = bank.gateway, change_validators(net, dict(enumerate(old)), [0, 1, 2, 3], 2)
    gateway.wipe()
    shutil.copy(new[0].home / "genesis.json", net.genesis)
    bring_back([gateway])
    bank.make(paying(0))
    until("it is filed", (gateway.data / "mail/out/1").exists)
    gateway.copy_disk()
    shutil.copy(old[0].home / "genesis.json", net.genesis)
    for part, silent in (("mail", old), ("", [])):
        gateway.wipe()
        shutil.copytree(gateway.home / "copy" / part, gateway.data / "import" / part)
        each(Server.pause, silent)
        gateway.start()
        sleep(5)
        each(Server.resume, silent)
        if not gateway.whole() or not (gateway.data / "imported-1").exists():
            return False
    gateway.kill()
    gateway.start()
    return bool(gateway.whole())


@case("landing")
def mail_after_a_pause(net: Net) -> bool:
    """A standby's outbox and inbox miss no block of its own chain that was final when they were asked (P211;
    bug 1823)."""
    begin(net, 86400)
    bank, shop = Chain(net, "bank", ""), Chain(net, "shop", "")
    first, standby = bank.gateway, standby_of(net, "bank")
    for number in range(4):
        standby.pause()
        sleep(5)  # Its open polls end without news.
        bank.gateway = first
        bank.make(paying(number))
        sleep(1)
        standby.resume()
        bank.gateway = standby
        if not (
            bank.peer("shop")["sent"] == number + 1
            if number % 2
            else PAYMENTS[number] in bank.insist(f"/outbox/shop?after={number}").body
        ):
            return False
    return hand_over(bank, shop, 0)[:1] == PAYMENTS[:1]


@case("landing")
def closed_by_readyz(net: Net) -> bool:
    """A closed epoch's validator is ready, and on a new disk only once it has its data back (P60; bug 1944)."""
    begin(net, 86400)
    Chain(net, "bank", "").make(b"")
    old = list(net.v)
    change_validators(net, dict(enumerate(old)), [0, 1, 2, 3], 2)
    until("all are ready", lambda: all(net.ask(it, "/readyz")["status"] == 200 for it in old), 60)
    old[0].wipe()
    old[0].start()
    until("it says why not", lambda: "still restoring" in str(net.ask(old[0], "/readyz")["got"]), 30)
    return bool(until("it is ready", lambda: net.ask(old[0], "/readyz")["status"] == 200, 120))


@case("long")
def import_of_a_late_disk(net: Net) -> bool:
    """The outbox calls no message lost while an archive's import has failed (P113; bug 1891)."""
    begin(net, 10)
    bank, _ = Chain(net, "bank", ""), Chain(net, "shop", "")
    gateway, home = bank.gateway, bank.gateway.home
    give_archive(gateway)
    for body in (paying(0), b"nothing"):
        bank.make(body)
    outlast(net, bank.make(b"nothing"))
    gateway.wipe()
    (home / "archive").rename(home / "away")
    (home / "archive").mkdir()
    (home / "archive/import").symlink_to(home / "disk")
    bring_back([gateway])
    early = bank.call("/outbox/shop?after=0").status
    (home / "away").rename(home / "disk")
    until("the next try brings it", lambda: PAYMENTS[0] in bank.call("/outbox/shop?after=0").body, 100)
    return bool(early == 503)


def refuses_a_mount_point(net: Net, prepare: Callable[[Server], object]) -> bool:
    begin(net, 86400)
    gateway = (bank := Chain(net, "bank", "")).gateway
    give_archive(gateway)
    bank.make(b"note")
    gateway.kill()
    (gateway.home / "archive").rename(gateway.home / "disk")
    (gateway.home / "archive").mkdir()
    prepare(gateway)
    gateway.start()
    return not gateway.whole(20) and "not mounted" in gateway.last_words()


@case("landing")
def marked_mount_point(net: Net) -> bool:
    """No archive is begun in a mount point that has a file (P116; bug 1892)."""
    return refuses_a_mount_point(net, lambda it: (it.home / "archive/NOT_MOUNTED").touch())


@case("landing")
def mount_point_after_a_restore(net: Net) -> bool:
    """Nor by a gateway that is restored from a backup. The error's advice works although that stays in place."""

    def restore(gateway: Server) -> None:
        gateway.data.rename(gateway.home / "backup")
        gateway.data.mkdir()
        (gateway.home / "backup").rename(gateway.data / "import")

    if not refuses_a_mount_point(net, restore):
        return False
    [gateway] = net.gateways
    (gateway.data / "imported-1").rename(gateway.data / "import")
    (gateway.data / "archive-path").unlink()
    gateway.start()
    return bool(gateway.whole())


@case("landing")
def restart_after_a_later_backup(net: Net) -> bool:
    """A gateway that restored a later epoch's backup needs the old validators no more (P109; bug 1893)."""
    begin(net, 86400)
    bank, old = Chain(net, "bank", ""), list(net.v)
    gateway, new = bank.gateway, change_validators(net, dict(enumerate(old)), [0, 1, 2, 3], 2)
    gateway.wipe()
    shutil.copy(new[0].home / "genesis.json", net.genesis)
    bring_back([gateway])
    bank.make(b"note")
    gateway.copy_disk()
    gateway.wipe()
    shutil.copytree(gateway.home / "copy", gateway.data / "import")
    shutil.copy(old[0].home / "genesis.json", net.genesis)
    bring_back([gateway])
    each(Server.kill, [gateway, *old])
    gateway.start()
    return bool(gateway.whole(20))
