"""Cases on what a second gateway says of blocks that are still undecided. cases.py runs them."""

import json
import shutil
import time

from acts import bring_back, each
from failover_cases import standby_of
from kept_mail_cases import begin, change_validators
from letter_cases import queue
from net import HERE, Net, Server, at_once
from postman import Chain, sending, until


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


def undecided_parent(net: Net) -> bool:
    """A parent that may still win against its twin is not called expired (P40; bug 1855)."""
    begin(net, 86400)
    shop = Chain(net, "shop", "", "--burst", 1, every_ms=3_600_000)
    standby, base = standby_of(net, "shop"), shop.make(b"first")["id"]
    assert net.until_stored(shop.gateway, old := queue(shop, base, b"pay 1"))
    shop.gateway = standby
    bundle = shop.insist(f"/prepare?parent={base}", b"pay 1").body
    queue(shop, shop.insist(f"/blocks?parent={base}&cpu_ms=90", bundle).json()["id"], b"pay 2")
    return shop.call(f"/prepare?parent={old}", b"pay 2").status == 503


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
    return bool(answer["status"] == 200)


def rival_like_an_envelope(net: Net) -> bool:
    """On a chain without mail, a rival that looks like an envelope around the winner is only a rival (bug 1882)."""
    begin(net, 86400)
    bank, notary = Chain(net, "bank", ""), Chain(net, "notary", "", module=net.module(1))
    parent = notary.make(b"\0\0pay")["parent"]
    answer = notary.insist(f"/blocks?parent={parent}", bank.insist("/prepare", b"\0\0pay").body, 409)
    return bool(answer.json()["code"] == "wrong-parent")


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


CASES = (
    *(past_a_deadline, two_takes_at_once, undecided_parent, new_chain_old_silence),
    *(rival_like_an_envelope, archived_under_its_first_id),
)
