"""Cases on what a second gateway says of blocks that are still undecided. cases.py runs them."""

import json
import shutil
import time

from acts import bring_back, each
from failover_cases import standby_of
from gateway_cases import post, slow_chain, stage, update
from kept_mail_cases import begin, change_validators
from letter_cases import queue
from net import HERE, Net, Server, at_once
from postman import POSTMAN, ZERO, Chain, sending, until
from registry import case


@case("landing")
def past_a_deadline(net: Net) -> bool:
    """A stored body is not called invalid once its deadline has passed (P114; bug 1851)."""
    begin(net, 86400)
    shop = Chain(net, "shop", "", "--burst", 1, every_ms=3_600_000, module=str(HERE / "deadline.wat"))
    standby, parent = standby_of(net, "shop"), shop.make(b"\xff" * 8)["id"]
    due_ms = shop.insist("/inbox").json()["time_ms"]
    body = due_ms.to_bytes(8, "little")
    bundle = shop.insist(f"/prepare?parent={parent}&time_ms={due_ms}", body).body
    assert net.until_stored(shop.gateway, shop.insist(f"/blocks?parent={parent}", bundle).json()["id"])
    shop.gateway.kill()
    shop.gateway = standby
    until("it is too late", lambda: shop.call("/prepare", body + b"another").status == 422)
    return shop.insist(f"/prepare?parent={parent}", body).body == bundle


@case("landing")
def two_takes_at_once(net: Net) -> bool:
    """Of two posts that wait at two gateways, only the one whose `take` is final gets 200 (P303; bug 1854)."""
    begin(net, 86400)
    bank, shop = Chain(net, "bank", ""), Chain(net, "shop", "bank", "--burst", 1, every_ms=20_000)
    gateways, posts = (shop.gateway, standby_of(net, "shop", "--senders", "bank")), []
    bank.make(sending([("shop", b"pay 0"), ("shop", b"pay 1")]))
    parent = shop.make(b"first", "take=")["id"]
    path = f"/v1/chains/shop/blocks?parent={parent}&wait=final"
    for count, gateway in enumerate(gateways, 1):
        shop.gateway = gateway
        until("both are ready", lambda: shop.peer("bank").get("ready") == 2)
        posts.append((gateway, shop.insist(f"/prepare?parent={parent}&take=bank:{count}", b"").body))

    def send(post: tuple[Server, bytes]) -> int:
        while (answer := net.ask(post[0], path, post[1], timeout=70))["retry_after"]:
            time.sleep(0.3)
        return int(answer["status"])

    return sorted(at_once(send, posts)) == [200, 409]


@case("landing")
def undecided_parent(net: Net) -> bool:
    """A parent that may still win against its twin is not called expired (P40; bug 1855)."""
    begin(net, 86400)
    shop = Chain(net, "shop", "", "--burst", 1, every_ms=3_600_000)
    standby, base = standby_of(net, "shop"), shop.make(b"first")["id"]
    assert net.until_stored(shop.gateway, old := queue(shop, base, b"pay 1"))
    shop.gateway = standby
    bundle = shop.insist(f"/prepare?parent={base}", b"pay 1").body
    child = queue(shop, shop.insist(f"/blocks?parent={base}&cpu_ms=90", bundle).json()["id"], b"pay 2")
    again = shop.call(f"/prepare?parent={old}", b"pay 2")
    return again.status == 200 and again.body == shop.insist(f"/v1/blocks/{child}/bundle").body


@case("long")
def new_chain_old_silence(net: Net) -> bool:
    """A chain that was registered after a change does not wait for the old validators (bug 1857)."""
    begin(net, 86400)
    old = dict(enumerate(net.v))
    net.register("a")
    (gateway := net.gateway("a")).wipe()
    new = change_validators(net, old, [0, 1, 2, 3], 2)
    shutil.copy(new[0].home / "genesis.json", net.genesis)
    net.register("b")
    each(Server.kill, [old[0], old[1]])
    gateway.command = ["b" if word == "a" else word for word in gateway.command]
    gateway.start()
    time.sleep(20)
    print(answer := net.ask(gateway, "/readyz"))
    assert answer["status"] == 200 or "each earlier epoch" in answer["got"]["detail"]
    block = net.ask(gateway, "/v1/chains/b/blocks?wait=final", b"\0\0first", timeout=70)["got"]
    return bool(answer["status"] == 200 and (block.get("number"), block.get("stage")) == (1, "final"))


@case("landing")
def rival_like_an_envelope(net: Net) -> bool:
    """A plain rival that looks like an envelope around the winner learns that it is lost (bugs 1882, 2323)."""
    begin(net, 86400)
    bank, notary = Chain(net, "bank", ""), Chain(net, "notary", "", module=net.module(1))
    parent, winner = ZERO, notary.make(b"\0\0pay")["id"]
    rival = bank.insist("/prepare", b"\0\0pay").body
    # It may be the winner's body, prepared under an upgrade that was undone. The next step tells, for either team.
    for module in POSTMAN, None:
        assert "lost_to" not in notary.insist(f"/blocks?parent={parent}", rival, 409, "wrong-mail").json()
        notary.insist(f"/prepare?parent={parent}", rival, 409, "wrong-parent")
        assert queue(notary, parent, b"\0\0pay") == winner
        if module:
            update(net, "upgrade", "notary", module, "--key", "owner.key")
            until("it has the new rules", lambda: notary.insist("/prepare", b"body").body != b"body")
    return True


@case("landing")
def archived_under_its_first_id(net: Net) -> bool:
    """An archive answers for a final id, although that had a twin in an epoch between (bug 1886)."""
    begin(net, 86400)
    shop = Chain(net, "shop", "", module=net.module(1))
    shop.gateway.kill()
    shop.gateway.command += ["--archive", str(net.folder / "archive")]
    bring_back([shop.gateway])
    block = shop.make(b"\0\0pay")["id"]
    until("it is archived", lambda: not list(shop.gateway.data.glob("queue/*")))
    shop.gateway.kill()
    # What two changes leave, if a standby then gets the repeat.
    (shop.gateway.data / "twins.json").write_text(json.dumps({block: "1" * 64}))
    bring_back([shop.gateway])
    return shop.call(f"/v1/blocks/{block}/proof").status == 200


@case("long")
def final_under_its_first_id(net: Net) -> bool:
    """A block is dropped among five validators, and a standby makes it final among four. Its first gateway
    has its proof and builds on it, also once the bundle has expired (bug 1886)."""
    begin(net, 30)
    shop = Chain(net, "shop", "", "--burst", 1, every_ms=3_600_000, module=net.module(1))
    first, parent = shop.gateway, shop.make(b"\0\0first")["id"]
    block = queue(shop, parent, b"\0\0pay")
    first.kill()
    five = change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3, 4], 2)
    bring_back([first])
    until("it has a twin", lambda: shop.insist(f"/v1/blocks/{block}").json().get("replaces"))
    update(net, "producers", "shop", net.keys["b"], "--key", "owner.key")
    until("it is dropped", lambda: stage(net, first, block) == "dropped")
    assert shop.insist(f"/v1/blocks/{block}").json()["replaces"] == block
    first.kill()
    four = change_validators(net, five, [0, 1, 2, 3], 3)
    shutil.copy(four[0].home / "genesis.json", net.genesis)
    update(net, "producers", "shop", net.keys["a"], "--key", "owner.key")
    shop.gateway = standby_of(net, "shop")
    bring_back([first])
    update(net, "limits", "shop", "--key", "registrar.key", "--interval-ms", 200)
    assert shop.make(b"\0\0pay", f"parent={parent}")["id"] == block
    until("it has expired", lambda: shop.call(f"/v1/blocks/{block}/bundle").status == 410, 200)
    shop.gateway = first
    assert shop.insist(f"/v1/blocks/{block}/proof").json()["ruling"]["block"] == block
    assert shop.make(b"\0\0next", f"parent={block}")["parent"] == block
    first.kill()
    bring_back([first])
    return stage(net, first, block) == "final"


def second_envelope(net: Net) -> tuple[Chain, str, bytes]:
    """Gives a query with a time, and the bundle for it, which takes both messages that wait."""
    begin(net, 86400)
    bank, shop = Chain(net, "bank", ""), Chain(net, "shop", "bank")
    bank.make(sending([("shop", b"pay 0"), ("shop", b"pay 1")]))
    until("both are ready", lambda: shop.peer("bank").get("ready") == 2)
    query = f"parent={ZERO}&time_ms={shop.insist('/inbox').json()['time_ms']}"
    return shop, query, shop.insist(f"/prepare?{query}", b"").body


@case("landing")
def second_envelope_after_a_restart(net: Net) -> bool:
    """A bundle whose messages were left to the gateway stands for the final one after a restart too (bug 1856)."""
    shop, query, bundle = second_envelope(net)
    block = shop.make(b"", f"{query}&take=bank:1")["id"]
    assert shop.insist(f"/blocks?parent={ZERO}", bundle).json()["id"] == block
    shop.gateway.kill()
    bring_back([shop.gateway])
    assert queue(shop, ZERO, b"") == block
    answer = shop.call(f"/blocks?parent={ZERO}", bundle).json()
    assert answer.get("id") == block or answer["code"] == "wrong-mail"
    return "code" not in answer


@case("landing")
def wish_after_a_backup(net: Net) -> bool:
    """An old disk gives no 200 to a bundle whose `take` was named after the copy (P303; bug 2061)."""
    shop, query, bundle = second_envelope(net)
    shop.gateway.copy_disk()
    named = shop.insist(f"/prepare?{query}&take=bank:2", b"").body
    assert named[16:] == bundle[16:], "they differ only in their marks"
    shop.make(b"", f"{query}&take=bank:1")
    shop.gateway.roll_back()
    bring_back([shop.gateway])
    return bool(shop.insist(f"/blocks?parent={ZERO}", named, 409, "wrong-mail"))


@case("long")
def debt_before_a_start(net: Net) -> bool:
    """After a restart or a failover, no block is taken that would wait 100 s for a heavy one (bug 1858)."""
    begin(net, 86400)
    terms, statuses = ("--mean-bundle-bytes", 100_000, "--bundle-bytes", 800_000, "--burst", 1), []
    for name, size in ("heavy", 800_000), ("light", 100_000):
        net.register(name, *terms, interval_ms=25_000)
        gateways = [net.gateway(name), *([standby_of(net, name)] if name == "heavy" else [])]
        assert net.ask(gateways[0], f"/v1/chains/{name}/blocks?wait=final", bytes(size))["status"] == 200
        gateways[0].kill()
        bring_back(gateways[:1])
    time.sleep(22)  # Until then, even a light block leaves no room.
    for gateway in net.gateways:
        statuses.append(net.ask(gateway, f"/v1/chains/{gateway.chain}/blocks", bytes(4))["status"])
    print("the restarted gateway, the standby and the light chain's gateway said", statuses)
    return statuses == [429, 429, 200]


@case("landing")
def lost_line_old_silence(net: Net) -> bool:
    """A gateway takes up this epoch's lost blocks while half of the old validators are off (bug 1880)."""
    gateway, _ = slow_chain(net)
    old = dict(enumerate(net.v))
    change_validators(net, old, [0, 1, 2, 3], 2)
    until("it has followed", lambda: list(gateway.data.glob("log/" + "0" * 20 + "-04*")))
    gateway.copy_disk()
    ids = [post(net, gateway, b"pay %d" % number, "cpu_ms=100")["id"] for number in range(4)]
    assert all(net.until_stored(gateway, block) for block in ids)
    gateway.roll_back()
    each(Server.kill, [old[0], old[1]])
    gateway.start()
    print(answer := post(net, gateway, b"next", ""))
    return bool(answer.get("parent") == ids[-1])
