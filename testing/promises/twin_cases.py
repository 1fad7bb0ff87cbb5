"""Cases on blocks that go on under other ids, and on a gateway's backups across a change. cases.py runs them."""

import itertools
import shutil

from acts import bring_back, each
from gateway_cases import limits, post, post_line, slow_chain, stage, update
from kept_mail_cases import begin, change_validators
from letter_cases import queue
from net import Net, Server
from postman import ZERO, Chain, sending, until
from registry import case

FIVE = [0, 1, 2, 3, 4]


def stored_line(net: Net, count: int) -> tuple[Server, list[bytes], list[str]]:
    """The gateway loses its disk, while the last of these blocks are stored and wait for the chain's rate."""
    begin(net, 86400)
    net.register("a", "--burst", 1, interval_ms=6000)
    gateway, bundles = net.gateway("a"), [b"payment %d" % number for number in range(count)]
    ids = post_line(net, gateway, ZERO, bundles)
    assert net.until_stored(gateway, ids[-1])
    gateway.wipe()
    return gateway, bundles, ids


@case("landing")
def twins_by_an_upgrade(net: Net) -> bool:
    """Stored blocks are posted again under new rules. None is said to have lost, by its first id (P38; bug 1520)."""
    gateway, bundles, old = stored_line(net, 6)
    update(net, "upgrade", "a", net.module(2), "--key", "owner.key", "--from", 5)
    bring_back([gateway])
    assert post_line(net, gateway, ZERO, bundles)[-2] != old[-2], "the upgrade came too late"
    said: set[str] = set()

    def has_ended() -> bool:
        said.add(stage(net, gateway, old[-1]))
        return bool(said & {"final", "expired"})

    until("the last is final", has_ended)
    print("it was called:", said)
    return not said & {"orphaned", "refused", "expired"}


@case("landing")
def post_on_an_old_id(net: Net) -> bool:
    """A new disk takes a post on the id that a stored block had before a change (P107; bug 1521)."""
    gateway, _, ids = stored_line(net, 8)
    change_validators(net, dict(enumerate(net.v)), FIVE, 2)
    bring_back([gateway])
    tip = gateway.data / "epoch-2/final"
    until("a twin is final", lambda: tip.exists() or stage(net, gateway, ids[-1]) == "final")
    return post(net, gateway, b"its child", f"parent={ids[-1]}").get("number") == 9


@case("landing")
def posts_during_a_change(net: Net) -> bool:
    """Many posters do not hold up a crossing, which then forgets no final block (P275, P50; bugs 1527, 1522)."""
    begin(net, 86400)
    net.register("a")
    net.register("busy", interval_ms=50)
    idle, busy, numbers = net.gateway("a"), net.gateway("busy"), itertools.count()
    assert post(net, idle, b"first", f"parent={ZERO}&wait=final")["stage"] == "final"

    def keep_posting() -> None:
        while not net.over.wait(0.5):
            net.ask(busy, "/v1/chains/busy/blocks?current=true", b"\0\0%d" % next(numbers), timeout=200)

    for _ in range(24):
        net.thread(keep_posting)
    new = change_validators(net, dict(enumerate(net.v)), FIVE, 2)
    until("both have followed", lambda: all((it.data / "epoch-2").exists() for it in net.gateways), 40)
    each(Server.kill, [idle, *new.values()])
    idle.start()
    path = f"/v1/chains/a/blocks?parent={ZERO}"
    status = until("it listens", lambda: net.ask(idle, path, b"\0\0first", 60)["status"])
    return bool(status == 500)


@case("landing")
def too_old_after_a_restart(net: Net) -> bool:
    """A block that was dropped as too old leaves its parent free after a restart too (P54; bug 1529)."""
    begin(net, 86400)
    bank = Chain(net, "bank", "", "--burst", 1, every_ms=8000)
    parent = queue(bank, bank.make(b"")["id"], b"second")
    old = queue(bank, parent, b"N" + (3000).to_bytes(4, "little"))
    until("it is dropped", lambda: stage(net, bank.gateway, old) == "dropped")
    bank.gateway.kill()
    bring_back([bank.gateway])
    return queue(bank, parent, b"its replacement") != old


@case("landing")
def backup_of_an_epoch(net: Net) -> bool:
    """An import is cut short, mends files without checksums, and brings old ids (P49, P283; bugs 1541, 1543, 1544)."""
    gateway, first = slow_chain(net)
    ids, backup = post_line(net, gateway, first, [b"%d" % number for number in range(20)]), gateway.home / "copy"
    second = change_validators(net, dict(enumerate(net.v)), FIVE, 2)
    until("it has followed", (gateway.data / "epoch-2").exists)
    gateway.copy_disk()

    def restore() -> str:
        (gateway.data / "import").symlink_to(backup)
        gateway.start()
        assert gateway.whole(), gateway.last_words()
        return stage(net, gateway, ids[-1])

    for name, text in ("genesis.json", None), ("genesis.json", "{"), ("owner", "3 \0\0 a\n"):
        gateway.lose(f"epoch-2/{name}")
        if text:
            (gateway.data / "epoch-2" / name).write_text(text)
        assert restore() == "received"
    shutil.copy(second[0].home / "genesis.json", net.genesis)
    limits(net, "--interval-ms", 100)
    until("all are final", lambda: stage(net, gateway, ids[-1]) == "final")
    until("the queue is empty", lambda: not list(gateway.data.glob("epoch-2/queue/*")))
    gateway.copy_disk()
    gateway.wipe()
    change_validators(net, second, FIVE, 3)
    bring_back([gateway])
    gateway.kill()
    return restore() == "final" and post(net, gateway, b"next", f"parent={ids[-1]}").get("number") == 22


@case("landing")
def foreign_backup(net: Net) -> bool:
    """Another chain's folder `mail` is refused by its letters, and harms nothing without any (P68; bug 1547)."""
    begin(net, 86400)
    east, bank = Chain(net, "east", ""), Chain(net, "bank", "east")
    for body in sending([("bank", b"payment")]), b"", b"":
        east.make(body)
    bank.make(b"", "take=")
    each(Server.kill, net.gateways)
    shutil.copytree(east.gateway.data / "mail", backup := bank.gateway.data / "import/mail")
    bank.gateway.start()
    assert not bank.gateway.whole() and "another chain's letter" in bank.gateway.last_words()
    shutil.rmtree(backup / "out")
    bring_back([bank.gateway])
    bank.make(b"")
    return bool(until("it keeps its own mailbox", (bank.gateway.data / "mail/mailboxes/2").exists, 20))
