"""Cases in which a gateway's disk is lost, exchanged or mixed with a backup (bugs 197 and 209). cases.py runs them."""

import collections
import random
import sys
from time import sleep
from typing import Any, Callable

from acts import bring_back, each
from check import load
from net import SAVED, Net, Server, rules
from postman import until
from registry import case

CONTROL = "--control" in sys.argv


def post(net: Net, gateway: Server, data: bytes, query: str) -> dict[str, Any]:
    deadline = net.now() + 60
    path = f"/v1/chains/a/blocks?{query}"
    while True:
        answer = net.ask(gateway, path, b"\0\0" + data)
        if (answer["status"] and not answer["retry_after"]) or net.now() >= deadline:
            return dict(answer["got"] or {})
        sleep(0.3)


def post_line(net: Net, gateway: Server, parent: str, bundles: list[bytes]) -> list[str]:
    ids = [parent]
    for bundle in bundles:
        status = post(net, gateway, bundle, f"parent={ids[-1]}")
        assert "code" not in status, status
        ids.append(status["id"])
    return ids[1:]


def stage(net: Net, server: Server, block: str, wait_ms: int = 0) -> str:
    got = net.ask(server, f"/v1/blocks/{block}?wait_ms={wait_ms}")["got"] or {}
    return str(got.get("stage") or got.get("code"))


def update(net: Net, *arguments: object) -> None:
    done = net.cli("chain", *arguments, chain="a", update=True)
    assert done["code"] == 0, done


def limits(net: Net, *options: object) -> None:
    update(net, "limits", "a", "--key", "registrar.key", *options)


def slow_chain(net: Net) -> tuple[Server, str]:
    """Its first block is final. Later ones are stored, and wait for the chain's rate."""
    net.n = 4
    net.found()
    net.register("a", "--burst", 1, interval_ms=3_600_000)
    gateway = net.gateway("a")
    return gateway, post(net, gateway, b"first", f"parent={rules.ZERO}&wait=final")["id"]


def drop(net: Net, gateway: Server, block: str) -> None:
    """The key is changed and changed back. In between, a restart makes the block's backers forget it."""
    update(net, "producers", "a", net.keys["b"], "--key", "owner.key")
    assert stage(net, gateway, block, 20000) == "dropped"
    each(Server.kill, net.v)
    bring_back(net.v)
    update(net, "producers", "a", net.keys["a"], "--key", "owner.key")


def called_saved(net: Net) -> set[str]:
    events = load(net.folder / "record.jsonl")
    statuses = [event["got"] for event in events if isinstance(event.get("got"), dict)]
    return {status["id"] for status in statuses if status.get("stage") in SAVED}


def all_final(net: Net, gateway: Server, blocks: list[str]) -> bool:
    ends = collections.Counter(stage(net, gateway, block, 20000) for block in blocks)
    print("the ends:", dict(ends))
    return set(ends) == {"final"}


def two_stored(net: Net, fault: Callable[[Server], None]) -> bool:
    gateway, first = slow_chain(net)
    [x] = post_line(net, gateway, first, [b"X %d " % random.getrandbits(30) * 200])
    assert net.until_stored(gateway, x)
    gateway.copy_disk()
    drop(net, gateway, x)
    [y] = post_line(net, gateway, first, [b"Y"])
    assert net.until_stored(gateway, y)
    print("a wait for Y gives:", post(net, gateway, b"Y", f"parent={first}&wait=saved&wait_ms=2000")["stage"])
    print("validators say:", [stage(net, v, y) for v in net.v])
    each(Server.kill, [*net.v, gateway])
    if not CONTROL:
        fault(gateway)
    bring_back(net.v)
    bring_back([gateway])
    sleep(3)
    limits(net, "--interval-ms", 200)
    after = post(net, gateway, b"after", "wait=final")
    bundles = [net.ask(gateway, f"/v1/blocks/{block}/bundle")["status"] for block in (x, y)]
    return all_final(net, gateway, list(called_saved(net))) and after["parent"] in (x, y) and bundles == [200, 200]


@case("landing")
def sibling_old_disk(net: Net) -> bool:
    """X is stored and dropped, Y is stored in its place, and a backup is restored. No saved block may lose (P53)."""
    return two_stored(net, Server.roll_back)


@case("landing")
def sibling_empty_disk(net: Net) -> bool:
    """The same, but the disk is lost."""
    return two_stored(net, Server.wipe)


@case("long")
def swapped(net: Net) -> bool:
    """A gateway goes between two disks with long queues, beside a paused validator. No saved block may lose (P53)."""
    net.n = 5
    net.found()
    net.register("a", "--burst", 1, interval_ms=700)
    gateway, until = net.gateway("a"), net.now() + 140
    while net.now() < until:
        (paused := net.rng.choice(net.v)).pause()
        for _ in range(4):
            post(net, gateway, net.rng.randbytes(3000), "wait=saved&wait_ms=20000")
            for _ in range(net.rng.randrange(7)):
                post(net, gateway, net.rng.randbytes(3000), "")
            gateway.kill()
            if not CONTROL:
                gateway.exchange()
            bring_back([gateway])
        paused.resume()
    return all_final(net, gateway, list(called_saved(net)))


@case("landing")
def reposted_on_new_disk(net: Net) -> bool:
    """A backup has the drops of twenty blocks, and a replacement of the first. They are posted again on a new disk, and
    the backup is copied over that (P49)."""
    gateway, first = slow_chain(net)
    bundles = [b"%d" % i for i in range(20)]
    ids = post_line(net, gateway, first, bundles)
    drop(net, gateway, ids[0])
    [other] = post_line(net, gateway, first, [b"other"])
    gateway.copy_disk()
    drop(net, gateway, other)
    post_line(net, gateway, first, bundles[:1])
    limits(net, "--interval-ms", 30000)
    assert "final" in [stage(net, gateway, ids[0], 20000) for _ in range(2)]
    gateway.wipe()
    bring_back([gateway])
    assert post_line(net, gateway, first, bundles) == ids
    return survive_the_backup(net, gateway, ids)


@case("landing")
def replaced(net: Net) -> bool:
    """The opposite: the backup has the dropped blocks queued, and their replacements must all become final (P49)."""
    gateway, first = slow_chain(net)
    old = post_line(net, gateway, first, [b"old %d" % i for i in range(20)])
    gateway.copy_disk()
    drop(net, gateway, old[0])
    return survive_the_backup(net, gateway, post_line(net, gateway, first, [b"new %d" % i for i in range(8)]))


def survive_the_backup(net: Net, gateway: Server, ids: list[str]) -> bool:
    gateway.kill()
    if not CONTROL:
        gateway.overlay(1)
    bring_back([gateway])
    limits(net, "--interval-ms", 200)
    return all_final(net, gateway, ids) and all_final(net, gateway, post_line(net, gateway, ids[-1], [b"after"]))


@case("long")
def in_turns(net: Net) -> bool:
    """Two gateways take turns, beside two paused validators. Neither may sign a final block's sibling (P53)."""
    net.found()
    net.register("a", "--producer", net.keys["b"], interval_ms=100)
    pair = [net.gateway("a"), net.gateway("a", "b")]
    each(Server.pause, net.v[:2])
    query = "wait=final&current=true" if CONTROL else "wait=final"
    ends = collections.Counter(post(net, pair[turn % 2], b"%d" % turn, query).get("stage") for turn in range(200))
    print("the ends:", dict(ends))
    return set(ends) == {"final"}


@case("long")
def in_rhythm(net: Net) -> bool:
    """One gateway posts every 3 s, often just after another's block is final. Neither may sign a sibling (P53)."""
    net.n = 4
    net.found()
    net.register("a", "--producer", net.keys["b"], interval_ms=3000)
    steady, other = net.gateway("a"), net.gateway("a", "b")
    query = "wait=final&current=true" if CONTROL else "wait=final"
    began, ends = net.now(), collections.Counter[object]()
    for turn in range(30):
        if turn % 5 == 4:
            sleep(max(0, began + 3 * turn - net.rng.uniform(0.5, 1) - net.now()))
            ends[post(net, other, b"between %d" % turn, query).get("stage")] += 1
        sleep(max(0, began + 3 * turn - net.now()))
        ends[post(net, steady, b"%d" % turn, query).get("stage")] += 1
    print("the ends:", dict(ends))
    return set(ends) == {"final"}


@case("long")
def stranded(net: Net) -> bool:
    """A gateway loses its disk, and starts while its block's only backer is paused. The block must end (P11)."""
    net.n = 4
    net.found()
    net.register("a")
    gateway, (backer, *others) = net.gateway("a"), net.v
    first = post(net, gateway, b"first", "wait=final")["id"]
    each(Server.pause, others)
    block = post(net, gateway, b"second", f"parent={first}&current=false")["id"]
    sleep(4)
    if not CONTROL:
        backer.pause()
    gateway.wipe()
    each(Server.kill, others)
    bring_back([*others, gateway])
    backer.resume()
    stages = [stage(net, gateway, block, 20000) for _ in range(3)]
    holders = [v.name for v in net.v if net.ask(v, f"/v1/blocks/{block}/header")["status"] == 200]
    print(f"in a minute: {stages}; held by {holders}")
    print("posted again:", post(net, gateway, b"second", f"parent={first}&wait=final").get("stage"))
    return stages[-1] in ("final", "unknown-block")


@case("landing")
def deep_cut(net: Net, *options: str) -> bool:
    """The queued blocks that a cut of the bundles spares still have their minute (P11; bug 1630)."""
    gateway, first = slow_chain(net)
    ids = post_line(net, gateway, first, [bytes([n]) * 4_000_000 for n in range(4)])
    mean = ("--mean-bundle-bytes", 5 << 20) if CONTROL else ()
    limits(net, "--interval-ms", 6000, "--bundle-bytes", 1000, *mean, *options)
    return "final" in (stage(net, gateway, ids[-1], 20000) for _ in range(3))


@case("landing")
def distant_cut(net: Net) -> bool:
    """So have those before a cut that begins far ahead (bug 1871)."""
    return deep_cut(net, "--from=1000")


@case("landing")
def raise_after_a_distant_cut(net: Net) -> bool:
    """The mean bundle that was kept for such a cut follows a later raise (bug 1890)."""
    net.n = 4
    net.found(pace_ms=40)
    for chain in "ab":
        net.register(chain, "--bundle-bytes", 20_000, interval_ms=6000)

    def set_bundles(chain: str, *options: object) -> None:
        assert net.cli("chain", "limits", chain, "--key", "registrar.key", "--bundle-bytes", *options)["code"] == 0

    set_bundles("a", 10_000, "--from=18")
    gateway = net.gateway("a")
    for _ in range(18):
        until("it is final", lambda: net.ask(gateway, "/v1/chains/a/blocks?wait=final", b"\0\0a")["status"] == 200)
    set_bundles("a", 5_000_000)
    set_bundles("b", 5_000_000)
    cut, never_cut = (net.ask(net.v[0], f"/v1/chains/{chain}")["got"]["allowance"] for chain in "ab")
    print(cut, never_cut)
    return bool(cut == never_cut)
