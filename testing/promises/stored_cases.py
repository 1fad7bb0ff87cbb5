"""Cases on stored blocks that a gateway has lost, across a change of the validators. cases.py runs them."""

import shutil
from hashlib import sha256
from time import sleep

from acts import bring_back, each
from capacity_acts import TIMED, end_of, extend_honestly, include
from gateway_cases import limits, post, post_line, slow_chain, stage, update
from kept_mail_cases import begin, change_validators
from mail_cases import is_sound
from net import Net, Server
from postman import ZERO, Chain, until
from registry import case


@case("landing")
def stored_before_a_change(net: Net) -> bool:
    """A new disk takes up what the last epoch has stored, also behind a final twin (P89; bug 1223)."""
    begin(net, 86400)
    shop = Chain(net, "shop", "", "--burst", 1, module=net.module(1), every_ms=4000)
    ids, bundles = [ZERO], [b"\0\0payment %d" % number for number in range(7)]
    for bundle in bundles:
        ids.append(shop.insist(f"/blocks?parent={ids[-1]}", bundle).json()["id"])
    assert all(net.until_stored(shop.gateway, block) for block in ids[1:])
    shop.gateway.wipe()
    new = change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3, 4], 2)

    def tip() -> int:
        chain = until("it answers", lambda: (net.ask(new[0], "/v1/chains/shop")["got"] or {}).get("final"))
        return int(chain["number"])

    arrived = tip()
    assert arrived < len(bundles) - 1, "the old epoch has left too few blocks"
    bring_back([shop.gateway])
    until("a twin is final", lambda: tip() > arrived, 60)
    shop.gateway.wipe()
    bring_back([shop.gateway])
    assert shop.insist("/blocks", b"\0\0a new one").json()["number"] == len(bundles) + 1
    for number, bundle in enumerate(bundles, 1):
        block = shop.insist(f"/final/{number}?wait_ms=60000").json()["ruling"]["block"]
        assert shop.insist(f"/v1/blocks/{block}/bundle").body == bundle
        assert shop.insist(f"/v1/blocks/{ids[number]}").json()["id"] == block
    return bool(is_sound(net))


@case("landing")
def slow_earlier_epoch(net: Net) -> bool:
    """A new disk waits for the last epoch's lists, and then for its blocks however long they take (P89; bug 1627)."""
    gateway, first = slow_chain(net)
    [block] = post_line(net, gateway, first, [b"payment"])
    assert net.until_stored(gateway, block)
    gateway.wipe()
    old = dict(enumerate(net.v))
    new = change_validators(net, old, [0, 1, 2, 3, 4], 2)
    each(Server.whole, new.values())
    shutil.copy(new[0].home / "genesis.json", net.genesis)
    each(Server.pause, old.values())
    gateway.start()
    sleep(6)
    each(Server.resume, old.values())
    while " to list " in str(net.ask(gateway, "/readyz")["got"]):
        sleep(0.005)
    each(Server.pause, old.values())
    sleep(20)
    each(Server.resume, old.values())
    return bool(post(net, gateway, b"a new one", "")["number"] == 3)


@case("landing")
def long_gap_across_a_change(net: Net) -> bool:
    """Three lost blocks in a row keep their places across a change, although their ids change (P53; bug 1583)."""
    gateway, first = slow_chain(net)
    bundles = [b"payment %d" % number for number in range(21)]
    ids = post_line(net, gateway, first, bundles)
    gateway.lose(*(f"queue/*-{block}" for block in ids[17:20]))
    change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3, 4], 2)
    gateway.start()
    until("it has followed", (gateway.data / "epoch-2").exists)
    until("it asks for them", lambda: ids[19] in str(net.ask(gateway, "/readyz")["got"]))
    assert net.ask(gateway, f"/v1/chains/a/blocks?parent={ids[16]}", b"\0\0a sibling")["status"] == 503
    post_line(net, gateway, ids[16], bundles[17:20])
    until("the gap is closed", lambda: net.ask(gateway, "/readyz")["status"] == 200)
    return bool(post(net, gateway, b"a new one", "")["number"] == 23)


@case("landing")
def silent_earlier_epoch(net: Net) -> bool:
    """Only an operator cuts short a new disk's wait for the last epoch. A whole disk waits little (bug 1627)."""
    gateway, first = slow_chain(net)
    [block] = post_line(net, gateway, first, [b"payment"])
    assert net.until_stored(gateway, block)
    gateway.wipe()
    net.register("b"), net.register("c")
    whole, forced = net.gateway("b"), net.gateway("c")
    forced.wipe()
    old = dict(enumerate(net.v))
    new = change_validators(net, old, [0, 1, 2, 3, 4], 2)
    each(Server.whole, new.values())
    until("it has followed", (whole.data / "epoch-2").exists)
    shutil.copy(new[0].home / "genesis.json", net.genesis)
    each(Server.pause, old.values())
    gateway.start(), whole.kill()
    forced.command += ["--force-block", "1"]
    bring_back([whole, forced])
    until("it names the way out", lambda: "--force-block 2" in str(net.ask(gateway, "/readyz")["got"]), 30)
    sleep(5)
    assert net.ask(gateway, "/v1/chains/a/blocks", b"\0\0a sibling")["status"] == 503
    each(Server.resume, old.values())
    return bool(post(net, gateway, b"a new one", "")["number"] == 3)


@case("landing")
def gaps_across_a_change(net: Net) -> bool:
    """A queue crosses without a stored block, one that never left the gateway, and its last (P49; bugs 1182, 1620)."""
    gateway, first = slow_chain(net)
    bundles = {number: b"payment %d" % number for number in range(2, 23)}
    ids = dict(enumerate([first, *post_line(net, gateway, first, list(bundles.values()))], 1))
    assert net.until_stored(gateway, ids[2])
    gateway.lose(f"queue/*-{ids[2]}", f"queue/*-{ids[19]}")
    gateway.damage("flip", f"queue/*-{ids[22]}")
    new = change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3, 4], 2)
    gateway.start()
    for number in (19, 22):
        until("it asks for it", lambda lost=ids[number]: lost in str(net.ask(gateway, "/readyz")["got"]), 40)
        [ids[number]] = post_line(net, gateway, ids[number - 1], [bundles[number]])
    shutil.copy(new[0].home / "genesis.json", net.genesis)
    limits(net, "--interval-ms", 100)
    assert post(net, gateway, b"a new one", "wait=final")["number"] == 23
    for number, bundle in bundles.items():
        status = net.ask(gateway, f"/v1/blocks/{ids[number]}")["got"]
        assert (status["stage"], status["number"]) == ("final", number), status
        assert net.ask(gateway, f"/v1/blocks/{status['id']}/bundle")["sha256"] == sha256(b"\0\0" + bundle).hexdigest()
    return True


@case("long")
def ended_before_a_change(net: Net) -> bool:
    """A standby takes up no block that the last epoch has included and ended (bug 1410)."""
    net.checkers = 1
    net.found({i: ["back-invalid"] for i in (5, 6)}, pace_ms=40)
    net.register("forged", "--fuel", 8 * 10**10, "--cpu-ms", 50, module=TIMED, interval_ms=1000)
    extend_honestly(net)
    blocks = [include(net, 80, False), include(net, 0, False)]
    assert "final" not in [end_of(net, block) for block in blocks], "the slow block had its verdicts in time"
    change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3], 2)
    standby = net.gateway("forged")
    until("it is ready", lambda: net.ask(standby, "/readyz")["status"] == 200)
    print("the standby has taken up:", files := list(standby.data.glob("epoch-2/*/*")))
    return not files and net.ask(standby, "/v1/chains/forged/blocks?wait=final", b"\0\0new")["got"]["number"] == 2


@case("landing")
def stored_under_a_new_key(net: Net, restarts: bool = True) -> bool:
    """A block is dropped with its key, and stored again under the next. A backup has only its drop (P89; bug 1400)."""
    gateway, first = slow_chain(net)
    [block] = post_line(net, gateway, first, [b"payment"])
    assert net.until_stored(gateway, block)
    update(net, "producers", "a", net.keys["b"], "--key", "owner.key")
    assert stage(net, gateway, block, 20000) == "dropped"
    gateway.copy_disk()
    forgetful = net.v if restarts else []
    each(Server.kill, [*forgetful, gateway])
    gateway.command = [part.replace("/a.key", "/b.key") for part in gateway.command]
    bring_back([*net.v, gateway])
    each(Server.kill, forgetful)  # So that none has read its list of held blocks.
    bring_back(net.v)
    assert post_line(net, gateway, first, [b"payment"]) == [block] and net.until_stored(gateway, block)
    each(Server.kill, net.v)
    gateway.roll_back()
    bring_back([*net.v, gateway])
    print("a sibling gets:", answer := post(net, gateway, b"a sibling", f"parent={first}"))
    return bool(answer.get("code") == "contested" and answer["rival"]["id"] == block)


@case("landing")
def joined_under_a_new_key(net: Net) -> bool:
    """The same, while its backers still have it under the retired key (bug 1400)."""
    return stored_under_a_new_key(net, False)


@case("long")
def stored_under_two_keys(net: Net) -> bool:
    """Two gateways with keys of their own post each block at once, and both hear that it is stored (bug 1400)."""
    net.found()
    net.register("a", "--burst", 1, interval_ms=2000)
    update(net, "producers", "a", net.keys["a"], net.keys["b"], "--key", "owner.key")
    both, parent = [net.gateway("a", key) for key in "ab"], ZERO
    for number in range(8):
        began, bodies = net.now(), [b"note %d" % number]
        each(lambda it, *post: post_line(net, it, *post), both, parent, bodies)
        [parent] = post_line(net, both[0], parent, bodies)
        assert all(net.until_stored(it, parent) for it in both)
        print(f"both have it stored after {net.now() - began:.1f} s")
    return all(stage(net, it, parent, 30000) == "final" for it in both)
