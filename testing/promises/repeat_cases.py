"""Cases on repeats of a post, and on what a gateway remembers of its settings. cases.py runs them."""

from time import monotonic, sleep

from acts import bring_back
from failover_cases import standby_of
from gateway_cases import limits, post, stage
from kept_mail_cases import begin
from letter_cases import give_archive, queue
from net import Net
from postman import ZERO, Chain, sending, until
from queue_cases import end_of, slow_shop
from registry import case
from trust_cases import behind_one_proxy


def lasting(ms: int) -> bytes:
    return b"N" + ms.to_bytes(4, "little")


@case("long")
def a_repeats_time_is_kept(net: Net) -> bool:
    shop, tip = slow_shop(net)
    block = queue(shop, tip["id"], lasting(10_000), "")
    time_ms = shop.insist(f"/v1/blocks/{block}").json()["header"]["mail"]["time_ms"]
    assert queue(shop, tip["id"], lasting(10_000), f"&time_ms={time_ms}") == block
    sleep(15)
    limits(net, "--interval-ms", 200)
    end = end_of(shop, block)
    return bool(end["stage"] != "final" or end["header"]["mail"]["time_ms"] == time_ms)


@case("long")
def a_standby_keeps_what_states_nothing(net: Net) -> bool:
    shop, tip = slow_shop(net)
    assert net.until_stored(shop.gateway, queue(shop, tip["id"], lasting(15_000), ""))
    shop.gateway.kill()
    shop.gateway = standby_of(net, "a", "--senders", "a")
    until("it has taken the block up", lambda: list((shop.gateway.data / "queue").iterdir()))
    block = queue(shop, tip["id"], lasting(15_000), "")
    sleep(20)
    limits(net, "--interval-ms", 200)
    return bool(end_of(shop, block)["stage"] == "final")


@case("long")
def an_archive_knows_a_first_id(net: Net) -> bool:
    begin(net, 86400)
    shop = Chain(net, "a", "", "--burst", 1, "--cpu-ms", 200, "--fuel", 10**7, every_ms=3_600_000)
    give_archive(shop.gateway)
    first = queue(shop, shop.make(b"opening")["id"], lasting(6000), "")
    first = queue(shop, queue(shop, first, b"x", ""), b"y", "")
    until("it is prepared again", lambda: "replaces" in shop.insist(f"/v1/blocks/{first}").json())
    limits(net, "--interval-ms", 50, "--burst", 20)
    top = end_of(shop, first)["id"]
    for number in range(560):
        top = queue(shop, top, b"z%d" % number, "")
    assert end_of(shop, top)["stage"] == "final"
    sleep(2)
    return shop.call(f"/v1/blocks/{first}").status == 200


@case("long")
def damage_brings_no_sender_back(net: Net) -> bool:
    begin(net, 86400)
    shop, spam = Chain(net, "shop", "bank,spam"), Chain(net, "spam", "")
    spam.make(sending([("shop", b"hello")]))
    command, file = shop.gateway.command, shop.gateway.data / "mail/senders"

    def takes_spam() -> bool:
        return "spam" in shop.insist(f"/prepare?parent={ZERO}", b"body").headers.get("lattice-take", "")

    until("it is offered", takes_spam)
    shop.gateway.kill()
    command[command.index("--senders") + 1] = "bank"
    bring_back([shop.gateway])
    assert not takes_spam()
    shop.gateway.kill()
    file.write_bytes(bytes(it ^ (at == 9) for at, it in enumerate(file.read_bytes())))
    bring_back([shop.gateway])
    return not takes_spam()


@case("long")
def a_second_gateway_calls_a_ruled_body_final(net: Net) -> bool:
    """It is a race, which shows in about one post of fifty."""
    begin(net, 86400)
    net.register("a")
    first, second, parent, end = net.gateway("a"), standby_of(net, "a"), ZERO, monotonic() + 300
    while (now := monotonic()) < end:
        query, body = f"parent={parent}", b"%f" % now
        parent = post(net, first, body, f"{query}&wait=saved")["id"]
        net.ask(second, "/v1/chains/a"), second.pause()
        assert net.ask(first, f"/v1/blocks/{parent}/ruling?wait_ms=10000")["status"] == 200
        second.resume()
        if (told := post(net, second, body, query))["stage"] != "final" and not told.get("at_least"):
            return False
    return True


@case("long")
def confirmed_outlives_the_gateways_disk(net: Net) -> bool:
    """A post gets no 200 while no backer can be reached. After one, the disk may be lost (P49, P200; bug 4002)."""
    begin(net, 86400)
    net.register("a")
    is_held = True
    behind_one_proxy(net, lambda _, path, ask: (503, [], b"") if is_held and "/v1/hand-in" in path else ask(path))
    gateway, path, body = net.gateway("a"), f"/v1/chains/a/blocks?parent={ZERO}&wait_ms=2000", b"\0\0payment"
    queued = net.ask(gateway, path, body)
    if queued["status"] != 202 or queued["got"]["stored"]:
        return False
    is_held = False
    block = until("it is stored", lambda: (it := net.ask(gateway, path, body))["status"] == 200 and it["got"]["id"])
    gateway.wipe()
    bring_back([gateway])
    return bool(block == queued["got"]["id"] and stage(net, gateway, block, 60000) == "final")
