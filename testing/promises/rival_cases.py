"""Cases on blocks that are still in a gateway's queue, while the chain goes on without it. cases.py runs them."""

import shutil
from time import sleep

from acts import bring_back, each
from failover_cases import standby_of
from gateway_cases import update
from kept_mail_cases import begin, wait_until_gone
from letter_cases import PAYMENTS, paying, queue
from net import Net, Server
from postman import POSTMAN, ZERO, Chain, sending, until
from registry import case


def two_gateways(net: Net, module: str = POSTMAN) -> tuple[Chain, list[Server], str]:
    """The chain's first block is final, and later ones wait for its rate."""
    begin(net, 86400)
    bank = Chain(net, "bank", "shop", "--burst", 1, module=module, every_ms=3_600_000)
    return bank, [bank.gateway, standby_of(net, "bank", "--senders", "shop")], bank.make(bytes(4))["id"]


def speed_up(net: Net) -> None:
    update(net, "limits", "bank", "--key", "registrar.key", "--interval-ms", 200)


@case("long")
def stored_behind_a_rival(net: Net) -> bool:
    """A stored body is not refused for a rival that is not included (P39; bug 2020)."""
    bank, gateways, parent = two_gateways(net)
    bodies, bundles, path = [b"pay 1", b"pay 2"], [], f"/blocks?parent={parent}"
    for bank.gateway, body in zip(gateways, bodies, strict=True):
        bundles.append(bank.insist(f"/prepare?parent={parent}", body).body)
        assert net.until_stored(bank.gateway, bank.insist(path, bundles[-1]).json()["id"])
    doubts = [bank.call(path, bundles[0]).status, bank.call(f"/prepare?parent={parent}", bodies[0]).status]
    assert doubts == [500, 503], doubts
    bank.insist(f"/prepare?parent={parent}", b"nobody has this", 409, "wrong-parent")
    speed_up(net)
    bank.insist("/final/2?wait_ms=30000")
    return until("one has lost", lambda: sorted(bank.call(path, it).status for it in bundles) == [200, 409], 20)


@case("long")
def stored_on_the_parents_twin(net: Net) -> bool:
    """The same for a body that is stored on the parent's twin (bug 2064)."""
    bank, gateways, base = two_gateways(net)
    bundle, parents = bank.insist(f"/prepare?parent={base}", b"parent").body, []
    for cpu_ms, bank.gateway in enumerate(gateways, 100):
        parents.append(bank.insist(f"/blocks?parent={base}&cpu_ms={cpu_ms}", bundle).json()["id"])
        child = bank.insist(f"/prepare?parent={parents[-1]}", b"pay %d" % cpu_ms).body
        block = bank.insist(f"/blocks?parent={parents[-1]}&cpu_ms=100", child).json()["id"]
        assert net.until_stored(bank.gateway, block)
    return bank.call(f"/prepare?parent={parents[1]}", b"pay 100").status == 503


@case("long", open_bug=2020)
def queued_behind_a_rival(net: Net) -> bool:
    """The same for a body that has not left another gateway (bug 2020)."""
    bank, (first, standby), parent = two_gateways(net, net.module(1))
    bundle = b"\0\0pay 1"
    each(Server.kill, net.v)
    bank.insist(f"/blocks?parent={parent}&current=false", bundle)
    first.kill()
    bring_back(net.v)
    bank.gateway = standby
    queue(bank, parent, b"\0\0pay 2")
    return bank.call(f"/blocks?parent={parent}", bundle).status != 409


@case("landing")
def letter_of_a_twin(net: Net) -> bool:
    """The letter of a block that is final in another envelope is that envelope's (P304; bug 2021)."""
    bank, gateways, parent = two_gateways(net)
    shop, ids = Chain(net, "shop", ""), []
    shop.make(sending([("bank", b"news")]))
    for count, bank.gateway in enumerate(gateways):
        until("it is ready", lambda: bank.peer("shop").get("ready"))
        bundle = bank.insist(f"/prepare?parent={parent}&take=shop:{count}", paying(0)).body
        ids.append(bank.insist(f"/blocks?parent={parent}", bundle).json()["id"])
        assert net.until_stored(bank.gateway, ids[-1])
    speed_up(net)
    for block, bank.gateway in zip(ids, gateways, strict=True):
        winner = bank.insist("/final/2?wait_ms=30000").json()["ruling"]["block"]
        letter = bank.insist(f"/v1/blocks/{block}/letters/shop").body
        assert letter == bank.insist(f"/v1/blocks/{winner}/letters/shop").body
        shop.insist("/inbox", letter)
    return ids[0] != ids[1]


@case("long", open_bug=2022)
def repeat_in_the_dark(net: Net) -> bool:
    """A gateway that cannot ask gives no stage of a repeated block that is out of date (P211; bug 2022)."""
    bank, (first, standby), parent = two_gateways(net)
    bundle, path = bank.insist(f"/prepare?parent={parent}", b"pay").body, f"/blocks?parent={parent}"
    bank.insist(path, bundle)
    first.kill()
    speed_up(net)
    bank.gateway = standby
    bank.insist(f"{path}&wait=final", bundle)
    each(Server.kill, net.v)
    first.start()
    bank.gateway = first
    status = bank.insist(path, bundle).json()
    assert "may have come further" in status["waiting_for"], status
    return bool(status["stage"] != "received")


@case("landing")
def count_after_a_restart(net: Net) -> bool:
    """An earlier parent's inbox counts messages that were taken after the count was saved (P211; bug 2023)."""
    begin(net, 86400)
    bank, shop = Chain(net, "bank", ""), Chain(net, "shop", "bank")

    def pass_one() -> str:
        bank.make(paying(0))
        until("it is ready", lambda: shop.peer("bank").get("ready"))
        return str(shop.make(b"")["id"])

    parent, tallies = pass_one(), shop.gateway.data / "mail/tallies"
    until("the count is saved", tallies.exists)
    saved = tallies.read_bytes()
    pass_one()
    until("the letter is spent", lambda: not list(shop.gateway.data.glob("mail/in/*")))
    shop.gateway.kill()
    tallies.write_bytes(saved)
    bring_back([shop.gateway])
    return bool(shop.insist(f"/inbox?parent={parent}").json()["peers"]["bank"]["waiting"] == 1)


@case("long")
def outbox_before_the_queue(net: Net, paused: int = 0) -> bool:
    """Just after a start, the outbox passes over no message of a queued block whose proof is gone (P113; bug 2043)."""
    begin(net, 10)
    bank, _ = Chain(net, "bank", "", "--burst", 1, every_ms=3_600_000), Chain(net, "shop", "")
    gateway, parent = bank.gateway, ZERO
    for number in range(20):
        parent = queue(bank, parent, paying(number == 10))
    gateway.copy_disk()
    speed_up(net)
    bank.insist("/final/20?wait_ms=60000")
    wait_until_gone(net, "/v1/chains/bank/final/19")
    each(Server.pause, net.v[:paused])
    for _start in range(3):
        gateway.wipe()
        shutil.copytree(gateway.home / "copy", gateway.data)
        gateway.start()
        while gateway.process and net.ask(gateway, "/readyz")["status"] != 200:
            sleep(0.01)
        asked = net.now()
        assert PAYMENTS[1] in bank.insist("/outbox/shop?after=10").body
        assert net.now() < asked + 60
    return True


@case("long")
def outbox_beside_a_paused_validator(net: Net) -> bool:
    """The same, and the search for expired letters does not wait for a silent validator (bug 2048)."""
    return outbox_before_the_queue(net, paused=1)


@case("long", open_bug=2093)
def beside_waiting_rivals(net: Net) -> bool:
    """Posts that will get `wrong-parent` keep no sound post out (bug 2093)."""
    begin(net, 86400)
    net.register("a", "--burst", 1, interval_ms=6000)
    gateway, path = net.gateway("a"), "/v1/chains/a/blocks"
    ids = [net.ask(gateway, path, b"\0\0%d" % number)["got"]["id"] for number in range(4)]
    for number in range(27):
        net.thread(net.ask, gateway, f"{path}?parent={ids[-2]}", bytes(4_900_000) + bytes([number]))
        sleep(0.06)
    status = net.ask(gateway, f"{path}?parent={ids[-1]}", bytes(4_900_000))["status"]
    assert status in (200, 429)
    return bool(status == 200)
