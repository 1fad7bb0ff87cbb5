"""Cases on a `lost_to` or a `stored` that was not true. cases.py runs them."""

import shutil
import signal
from hashlib import sha256
from typing import Any

import releases
from acts import bring_back
from gateway_cases import limits, post, post_line, slow_chain, update
from kept_mail_cases import begin, change_validators
from net import LATTICE, Net, Server
from postman import POSTMAN, ZERO, Chain, until
from registry import case


def status_at(gateway: Server, block: str, wait_ms: int = 0) -> Any:
    path = f"/v1/blocks/{block}?wait_ms={wait_ms}"
    return until(path, lambda: (it := gateway.net.ask(gateway, path))["status"] not in (0, 500, 503) and it["got"])


def post_light(gateway: Server, parent: str, bodies: list[bytes], query: str = "") -> list[str]:
    """Each of these blocks takes just one token of its chain's rate."""
    ids = [parent]
    for body in bodies:
        ids.append(post(gateway.net, gateway, body, f"cpu_ms=50&parent={ids[-1]}{query}")["id"])
    return ids[1:]


@case("landing")
def prepared_under_an_undone_upgrade(net: Net) -> bool:
    """A standby reads a prepared bundle as its first gateway did, so the body is never called lost (bug 2520)."""
    begin(net, 86400)
    shop = Chain(net, "a", "", "--burst", 1, "--producer", net.keys["b"], module=net.module(1), every_ms=3_600_000)
    first, standby, body = shop.gateway, net.gateway("a", "b"), b"\0\0payment"
    parent = shop.make(b"\0\0first")["id"]
    update(net, "upgrade", "a", POSTMAN, "--from", 2, "--key", "owner.key")
    bundle = until("it has mail", lambda: (it := shop.insist(f"/prepare?parent={parent}", body).body) != body and it)
    block = shop.insist(f"/blocks?parent={parent}", bundle).json()["id"]
    first.kill()
    update(net, "upgrade", "a", net.module(2), "--from", 2, "--key", "owner.key")
    limits(net, "--interval-ms", 200)

    shop.gateway = standby
    assert "lost_to" not in shop.insist(f"/blocks?parent={parent}&wait=final", bundle, 409, "wrong-mail").json()
    shop.insist(f"/prepare?parent={parent}", bundle, 422)
    again = shop.insist(f"/prepare?parent={parent}", body).body
    twin = shop.insist(f"/blocks?parent={parent}&wait=final", again).json()["id"]
    bring_back([first])
    status = until("it has ended", lambda: (it := status_at(first, block, 2000)).get("stage") != "received" and it)
    assert (status["stage"], status["id"], status.get("lost_to")) == ("final", twin, None), status
    for shop.gateway in first, standby:
        repeat = until("it answers", lambda: (it := shop.call(f"/blocks?parent={parent}", bundle)).settles() and [it])
        assert "lost_to" not in repeat[0].json(), repeat[0].body
    return bool(shop.insist("").json()["included"]["number"] == 2)


@case("landing")
def stored_by_a_standby(net: Net) -> bool:
    """What a standby calls stored outlasts its disk and the first gateway's key (P89; bug 1400)."""
    net.n = 4
    net.found()
    net.register("a", "--burst", 4, "--producer", net.keys["b"], interval_ms=3_600_000)
    first, standby = net.gateway("a"), net.gateway("a", "b")
    parent = post_light(first, ZERO, [b"early"] * 4, "&wait=final")[-1]
    bodies = [b"payment %d" % number for number in range(3)]
    blocks = post_light(first, parent, bodies)
    assert all(net.until_stored(first, block) for block in blocks)
    first.kill()
    assert post_light(standby, parent, bodies) == blocks
    assert all(net.until_stored(standby, block) for block in blocks)
    update(net, "producers", "a", net.keys["b"], "--key", "owner.key")
    standby.wipe()
    bring_back([standby])
    new = post(net, standby, b"a new one", "")
    assert new["parent"] == blocks[-1], new
    limits(net, "--interval-ms", 200)
    return all(status_at(standby, block, 30000)["stage"] == "final" for block in [*blocks, new["id"]])


@case("landing")
def stored_only_under_another_key(net: Net) -> bool:
    """With no rate left for a second saving, a standby does not call the block stored, and still ends it (bug 1400)."""
    net.n = 4
    net.found()
    net.register("a", "--burst", 1, "--producer", net.keys["b"], interval_ms=3_600_000)
    gateway, standby = net.gateway("a"), net.gateway("a", "b")
    [first], bodies = post_light(gateway, ZERO, [b"first"], "&wait=final"), [b"payment"] * 5
    blocks = post_light(gateway, first, bodies)
    assert all(net.until_stored(gateway, block) for block in blocks)
    gateway.kill()
    assert post_light(standby, first, bodies) == blocks
    assert not net.until_stored(standby, blocks[0], 4000) and not status_at(standby, blocks[0]).get("stored")
    limits(net, "--interval-ms", 200)
    return all(status_at(standby, block, 30000)["stage"] == "final" for block in blocks)


@case("long")
def gap_in_a_queue_of_version_3(net: Net) -> bool:
    """Nobody calls the blocks above a lost file lost, although their lines were unknown when they crossed (bug 2521)."""
    net.program = str(releases.programs(3) / "lattice")
    gateway, first = slow_chain(net)
    update(net, "producers", "a", net.keys["a"], net.keys["b"], "--key", "owner.key")
    bodies = {number: b"payment %d" % number for number in range(2, 23)}
    ids = dict(enumerate([first, *post_line(net, gateway, first, list(bodies.values()))], 1))
    gateway.kill(signal.SIGTERM)
    net.program = LATTICE
    new = change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3, 4], 2)
    shutil.copy(new[0].home / "genesis.json", net.genesis)
    old = gateway.data.rename(gateway.home / "old")
    next(old.glob(f"queue/*-{ids[19]}")).unlink()  # It has never left the gateway.
    net.must("migrate", "gateway", "--genesis", net.genesis, old, gateway.data)
    gateway.command[0] = LATTICE
    gateway.start()
    limits(net, "--interval-ms", 100)
    parent = until("it is final", lambda: (it := status_at(gateway, ids[18], 2000)).get("stage") == "final" and it)["id"]
    above = {number: status_at(gateway, ids[number]).get("id", ids[number]) for number in (20, 21, 22)}
    print("stored above the gap:", [net.until_stored(gateway, block, 15000) for block in above.values()])
    gateway.kill()

    standby = net.gateway("a", "b")
    for number in range(19, 23):
        block = post(net, standby, bodies[number], f"parent={parent}&wait=final")
        assert (block.get("stage"), block.get("number")) == ("final", number), block
        parent = block["id"]
    gateway.start()
    for server in standby, gateway:
        for number, block in above.items():
            answers = [status_at(server, block, 2000), status_at(server, ids[number], 2000)]
            answers += [post(net, server, bodies[number + 1], f"parent={block}")] if number < 22 else []
            print(number, [it.get("stage") or it.get("code") for it in answers])
            assert not any("lost_to" in it for it in answers), answers
    final = net.ask(standby, f"/v1/blocks/{parent}/bundle")["sha256"]
    return bool(final == sha256(b"\0\0" + bodies[22]).hexdigest())
