"""Blocks that are on their way when a network stops, and is revived. cases.py runs them."""

from typing import Any

from acts import each
from migration_cases import found, move_gateway
from net import LATTICE, Net, Server, rules
from postman import Chain, sending, until
from registry import case
from revivers import revive


def insist(net: Net, server: Server, path: str, body: bytes | None = None) -> Any:
    def attempt() -> Any:
        answer = net.ask(server, path, body, timeout=70)
        return answer["status"] not in (0, 429, 500, 503) and answer

    return until(path, attempt)["got"]


def store_a_block(net: Net) -> list[str]:
    """Gives the ids by number. The second is stored and not included when all stop, and its gateway's disk is lost."""
    net.n = 4
    net.found()
    net.register("a", "--burst", 1, interval_ms=15_000)
    gateway, ids = net.gateway("a"), [rules.ZERO]
    for number in range(2):
        ids.append(insist(net, gateway, f"/v1/chains/a/blocks?parent={ids[-1]}", b"\0\0%d" % number)["id"])
    until("the second is stored", lambda: net.until_stored(gateway, ids[2]))
    each(Server.kill, net.v), gateway.wipe()
    return ids


@case("long")
def stored_before_a_revival(net: Net) -> bool:
    """A gateway on an empty disk takes up the blocks that were stored before a revival (P89, bug 4020)."""
    ids, (gateway,) = store_a_block(net), net.gateways
    account, _ = revive(net, net.v)
    assert account["tips"]["a"][0] < 2 and all(it[1] < 2 for it in account["pending"]), account
    each(Server.start, [*net.v, gateway])
    number = min(2, insist(net, gateway, "/v1/chains/a/blocks", b"\0\0the next")["number"])
    path = f"/v1/chains/a/final/{number}?wait_ms=9000"
    return bool(until("it is final", lambda: insist(net, gateway, path).get("ruling"))["block"] == ids[number])


@case("long")
def a_stored_block_has_a_stage_after_a_revival(net: Net) -> bool:
    """Bug 4741. A gateway asks the same of a post's parent, and took `not-final` for a refusal."""
    ids = store_a_block(net)
    _, genesis = revive(net, net.v)
    each(Server.start, net.v), each(Server.whole, net.v)
    return bool((net.cli("status", ids[2], genesis=genesis)["got"] or {}).get("stage") == "received")


@case("long")
def saved_before_a_revival(net: Net) -> bool:
    """A block that was saved keeps its place through a revival with whole disks (P85, bug 4019)."""
    net.n = 4
    net.found(slow_ms=150)
    net.register("a", "--producer", net.keys["b"])
    gateway, standby = net.gateway("a"), net.gateway("a", "b")
    parent = insist(net, gateway, "/v1/chains/a/blocks?wait=final", b"\0\0first")["id"]
    post = f"/v1/chains/a/blocks?parent={parent}&wait="
    saved = insist(net, gateway, post + "saved", b"\0\0second")
    each(Server.pause, net.v), each(Server.kill, [*net.v, gateway])
    revive(net, net.v)
    each(Server.start, net.v), each(Server.whole, net.v)
    assert insist(net, standby, post + "final", b"\0\0a sibling").get("stage") != "final"
    return bool(insist(net, standby, "/v1/chains/a/final/2?wait_ms=9000")["ruling"]["block"] == saved["id"])


@case("long")
def too_few_chunks_hold_no_place(net: Net) -> bool:
    """Only one disk is left with a stored block's chunk. A gateway on an empty disk does not wait for that block."""
    stored = store_a_block(net)
    each(Server.wipe, net.v[1:])
    revive(net, net.v, "--disk-lost")
    each(Server.start, [*net.v, *net.gateways])
    block = insist(net, net.gateways[0], "/v1/chains/a/blocks?wait=final", b"\0\0the next")
    return bool(block["stage"] == "final" and block["id"] not in stored)


def keeps_a_taker(net: Net, version: int | None) -> bool:
    """A queued block that takes a message outlasts a revival that comes a day late (P49)."""
    net.n = 4
    found(net, version, None) if version else net.found()
    payer, shop = Chain(net, "payer", ""), Chain(net, "shop", "payer", "--burst", 1, every_ms=15_000)
    payer.make(sending([("shop", b"a payment")]))
    until("the message has come", lambda: shop.peer("payer").get("ready"))
    parent = shop.make(b"first", "take=")["id"]
    bundle = shop.insist(f"/prepare?parent={parent}", b"takes the message").body
    block = shop.insist(f"/blocks?parent={parent}", bundle).json()["id"]
    net.skip(25 * 3600)
    net.program = LATTICE
    account, genesis = revive(net, net.v)
    assert account["tips"]["shop"][0] == 1 and not account["pending"], account
    if version:
        each(lambda it: move_gateway(net, it, genesis, version), net.gateways)
    each(Server.start, net.v + net.gateways)

    def end() -> str | None:
        stage = insist(net, shop.gateway, f"/v1/blocks/{block}").get("stage")
        return stage if stage in ("final", "dropped") else None

    return until("it has ended", end) == "final"


@case("landing")
def taker_after_a_days_stop(net: Net) -> bool:
    """Bug 4004."""
    return keeps_a_taker(net, None)


@case("long")
def version_3_taker_after_a_days_stop(net: Net) -> bool:
    """The same in the queue of a gateway that is moved."""
    return keeps_a_taker(net, 3)
