"""Cases on an operator who frees a block's place. cases.py runs them."""

import json
import subprocess
from typing import Any

from acts import bring_back, each
from gateway_cases import limits, stage, update
from net import LATTICE, Net, Server
from postman import ZERO, until
from registry import case


def post(net: Net, gateway: Server, body: bytes, query: str = "") -> Any:
    def attempt() -> Any:
        answer = net.ask(gateway, f"/v1/chains/a/blocks?cpu_ms=50&{query}", body, timeout=70)
        return answer["status"] not in (0, 429, 500, 503) and answer

    answer = until("the post is answered", attempt)
    assert answer["status"] == 200, answer
    return answer["got"]


def payment(number: int) -> bytes:
    return b"\0\0payment %d" % number


def stored_queue(net: Net) -> tuple[Server, list[str]]:
    """Blocks 5 to 8 are stored, and wait for the chain's rate."""
    net.found()
    net.register("a", "--burst", 4, interval_ms=3_600_000)
    gateway, ids = net.gateway("a"), [ZERO]
    for number in range(1, 9):
        ids.append(post(net, gateway, payment(number), f"parent={ids[-1]}" + "&wait=final" * (number <= 4))["id"])
    assert all(net.until_stored(gateway, block) for block in ids[5:])
    return gateway, ids


def ending(net: Net, gateway: Server, block: str) -> Any:
    def attempt() -> Any:
        status = net.ask(gateway, f"/v1/blocks/{block}?wait_ms=2000")["got"] or {}
        return (status.get("stage") == "final" or status.get("lost_to")) and status

    return until("the block is final or lost", attempt, 30)


@case("landing")
def a_force_frees_one_number(net: Net) -> bool:
    """A stored block above the forced number keeps its place (bug 2440)."""
    gateway, ids = stored_queue(net)
    gateway.wipe()
    gateway.command += ["--force-block", "5"]
    gateway.start(), gateway.whole()
    for number in (5, 6, 7):
        assert post(net, gateway, payment(number), f"parent={ids[number - 1]}")["id"] == ids[number]
    new = post(net, gateway, b"\0\0a new one")
    assert (new["number"], new["parent"]) == (9, ids[8]), new
    limits(net, "--interval-ms", 200)
    return all(ending(net, gateway, block)["stage"] == "final" for block in (ids[8], new["id"]))


@case("landing")
def descendants_of_a_lost_block(net: Net) -> bool:
    """All of them end as lost, although the chain is idle and never reaches their numbers (bug 2680)."""
    gateway, ids = stored_queue(net)
    gateway.kill()
    update(net, "producers", "a", net.keys["b"], "--key", "owner.key")
    gateway = net.gateway("a", "b", ["--force-block", "5"])
    rival = post(net, gateway, b"\0\0a rival", f"parent={ids[4]}")["id"]
    limits(net, "--interval-ms", 200)
    assert ending(net, gateway, rival)["stage"] == "final"
    return all(ending(net, gateway, block).get("lost_to") == rival for block in reversed(ids[5:]))


@case("landing")
def a_queue_is_listed_and_shortened(net: Net) -> bool:
    """`queue drop` frees a place unless validators hold its block, and leaves a running gateway alone."""
    gateway, ids = stored_queue(net)
    each(Server.kill, net.v)
    for number in (9, 10):
        ids.append(post(net, gateway, payment(number), f"parent={ids[-1]}&current=false")["id"])

    def queue(*words: str) -> Any:
        line = [LATTICE, "gateway", "queue", *words, "--data", gateway.data, "--json"]
        done = subprocess.run(line, capture_output=True, text=True, timeout=20)
        return done.stderr if done.returncode else [it["id"] for it in json.loads(done.stdout)]

    assert "another gateway" in queue("drop", "5")
    gateway.kill()
    assert (queue("list"), queue("drop", "8"), queue("list")) == (ids[5:], ids[8:], ids[5:8])
    bring_back([*net.v, gateway])
    new = post(net, gateway, b"\0\0a replacement")
    print(stages := [stage(net, gateway, block) for block in ids[8:]])
    return bool(stages[1:] == ["dropped"] * 2 and new["parent"] == ids[8])
