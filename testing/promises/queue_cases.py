"""Cases on a gateway that must not give up what it has confirmed. cases.py runs them."""

import shutil
from pathlib import Path
from typing import Any

from acts import bring_back, each
from failover_cases import standby_of
from gateway_cases import all_final, limits, post, post_line, slow_chain, update
from kept_mail_cases import begin, wait_until_gone
from letter_cases import give_archive, queue
from net import Net, Server
from postman import ZERO, Chain, head_after, sending, until
from registry import case

ONE, TWO = ("a", 0, b"one"), ("a", 1, b"two")


@case("landing")
def wrong_key_holds_the_queue(net: Net) -> bool:
    """A start with a key that is no producer's loses nothing, and goes on once it is one (P49; bug 4001)."""
    gateway, first = slow_chain(net)
    ids = post_line(net, gateway, first, [b"%d" % number for number in range(20)])
    gateway.kill()
    gateway.command = [part.replace("/a.key", "/b.key") for part in gateway.command]
    gateway.start()

    def says_why() -> bool:
        status = net.ask(gateway, f"/v1/blocks/{ids[-1]}?hint=true")["got"] or {}
        assert status.get("stage") != "dropped", status
        return "is not a producer" in str(status.get("waiting_for"))

    until("it says why it waits", says_why)
    assert post(net, gateway, b"another", f"parent={ids[-1]}")["code"] == "unknown-producer"
    assert "is not a producer" in net.ask(gateway, "/readyz")["got"]["detail"]
    update(net, "producers", "a", net.keys["b"], "--key", "owner.key")
    limits(net, "--interval-ms", 200)
    return all_final(net, gateway, ids)


def slow_shop(net: Net) -> tuple[Chain, Any]:
    """Gives its final tip too. Two messages wait for it, and its next blocks for its rate."""
    begin(net, 86400)
    shop = Chain(net, "a", "a", "--burst", 1, every_ms=3_600_000)
    tip = shop.make(sending([("a", b"one"), ("a", b"two")]))
    until("both messages wait", lambda: shop.peer("a").get("ready") == 2)
    return shop, tip


def end_of(shop: Chain, block: str) -> Any:
    path = f"/v1/blocks/{block}?wait_ms=5000"
    return until("it ends", lambda: (it := shop.call(path).json()).get("stage") in ("final", "dropped") and it)


@case("landing")
def too_old_is_prepared_again(net: Net) -> bool:
    """A block grows too old in the queue. It and its descendants become final, each with its own messages, also
    across a restart (P49, P298; bug 4003)."""
    shop, tip = slow_shop(net)
    ids = [tip["id"]]
    for body, query in (b"N" + (8000).to_bytes(4, "little"), "&take="), (b"x", "&take=a:1"), (b"y", ""):
        ids.append(queue(shop, ids[-1], body, query))

    def has_another_id() -> bool:
        status = shop.insist(f"/v1/blocks/{ids[-1]}?hint=true").json()
        assert status["stage"] != "dropped", status
        return "replaces" in status

    until("the last is prepared again", has_another_id)
    shop.gateway.kill()
    bring_back([shop.gateway])
    limits(net, "--interval-ms", 200)
    timed, x, y = ends = [end_of(shop, block) for block in ids[1:]]
    assert [(it["stage"], it["number"]) for it in ends] == [("final", 2), ("final", 3), ("final", 4)], ends
    assert (x["head"], y["head"]) == (head_after(timed["head"], [ONE], b"x"), head_after(x["head"], [TWO], b"y"))
    return bool(shop.make(b"y", f"parent={ids[-2]}")["id"] == y["id"])


@case("landing")
def stated_heads_behind_a_twin(net: Net) -> bool:
    """A standby makes the first queued body final at a later time. The others keep the heads that their team has
    stated. Only one whose stated time has passed is dropped, and its bundle stays (P49; bugs 3031, 4001)."""
    shop, tip = slow_shop(net)
    first, standby = shop.gateway, standby_of(net, "a")
    ids, heads = [tip["id"]], [tip["head"]]
    for body, query, taken in (b"w", "&take=", []), (b"x", "&take=a:1", [ONE]), (b"y", "", [TWO]):
        heads.append(head_after(heads[-1], taken, body))
        prepared = shop.insist(f"/prepare?parent={ids[-1]}{query}", body)
        ids.append(shop.insist(f"/blocks?parent={ids[-1]}&head={heads[-1]}", prepared.body).json()["id"])
    time_ms = int(prepared.headers["lattice-time-ms"])
    bundle = shop.insist(f"/prepare?parent={ids[-1]}&time_ms={time_ms}", b"z").body
    late = shop.insist(f"/blocks?parent={ids[-1]}", bundle).json()["id"]
    each(Server.kill, [first, *net.v])
    bring_back(net.v)
    shop.gateway = standby
    limits(net, "--interval-ms", 200)
    until("relay time has moved", lambda: shop.insist("/inbox").json()["time_ms"] > time_ms)
    assert shop.make(b"w", f"parent={ids[0]}&take=")["id"] != ids[1]
    bring_back([first])
    shop.gateway = first
    ends = [end_of(shop, block) for block in ids]
    assert [(it["stage"], it["head"]) for it in ends] == [("final", head) for head in heads], ends
    return end_of(shop, late)["stage"] == "dropped" and shop.insist(f"/v1/blocks/{late}/bundle").body == bundle


@case("landing")
def prepare_reads_the_archive(net: Net) -> bool:
    """A repeat of `/prepare` gives the first bundle, when only the gateway's archive has it (P469; bug 4028)."""
    begin(net, 10)
    shop = Chain(net, "a", "")
    give_archive(shop.gateway)
    bundle = shop.insist(f"/prepare?parent={ZERO}", b"old").body
    block = shop.insist(f"/blocks?parent={ZERO}&wait=final", bundle).json()["id"]
    wait_until_gone(net, f"/v1/blocks/{block}/bundle")
    return shop.insist(f"/prepare?parent={ZERO}", b"old").body == bundle


def spoil(path: Path) -> None:
    """Nothing is mapped at the start of a process's memory, so each read gives EIO, as that of a bad sector does."""
    path.unlink()
    path.symlink_to("/proc/self/mem")


@case("landing")
def bad_sectors_stop_no_gateway(net: Net) -> bool:
    """The validators make up for unreadable files of the queue and of the mail (P11, P490; bugs 4220, 4225)."""
    shop, tip = slow_shop(net)
    gateway, block = shop.gateway, queue(shop, tip["id"], sending([("a", b"three")]), "&take=")
    assert net.until_stored(gateway, block, 60_000)
    gateway.kill()
    [queued] = gateway.data.glob(f"queue/*{block}")
    each(spoil, [queued, *(it for it in gateway.data.glob("mail/**/*") if it.is_file())])
    limits(net, "--interval-ms", 200)
    bring_back([gateway])
    assert end_of(shop, block)["stage"] == "final"
    until("its file has gone", lambda: not queued.is_symlink())
    until("all its messages wait", lambda: shop.peer("a").get("ready") == 3)
    letter = shop.insist("/outbox/a?after=0").body
    return all(it in letter for it in (b"one", b"two", b"three")) and shop.make(b"next")["number"] == 3


@case("landing")
def unreadable_letter_is_not_passed_over(net: Net) -> bool:
    """Only the sender's disk has it, so its receiver must not be told to skip it (P113; bug 4225)."""
    begin(net, 10)
    bank = Chain(net, "a", "")
    Chain(net, "shop", "").gateway.kill()
    block, file = bank.make(sending([("shop", b"only copy")]))["id"], bank.gateway.data / "mail/out/1"
    until("it is filed", lambda: file.exists() and not list(bank.gateway.data.glob("queue/*")))
    wait_until_gone(net, f"/v1/blocks/{bank.make(b'next')['id']}/bundle")
    wait_until_gone(net, f"/v1/blocks/{block}/bundle")
    bank.gateway.kill()
    sound = file.read_bytes()
    spoil(file)
    bring_back([bank.gateway])

    def names_the_file() -> bool:
        answer = bank.call("/outbox/shop?after=0")
        assert answer.status != 200
        return b"out/1" in answer.body

    until("it says why it waits", names_the_file)
    (net.folder / "sound").write_bytes(sound)
    shutil.move(net.folder / "sound", file)
    return b"only copy" in bank.insist("/outbox/shop?after=0").body
