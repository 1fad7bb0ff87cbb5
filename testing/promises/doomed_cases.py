"""A queued block whose parent becomes final with other messages is prepared again (P49)."""

import copy
import signal
import threading

from acts import bring_back, each
from kept_mail_cases import begin, change_validators
from net import Net, Server
from postman import Chain, sending, until
from registry import case
from revivers import revive


def two_gateways(net: Net) -> tuple[Chain, Chain]:
    """Only the second takes the chain's own messages."""
    begin(net, 86400)
    first = Chain(net, "bank", "nobody", "--producer", net.keys["b"])
    second = copy.copy(first)
    second.gateway = net.gateway("bank", "b", ["--senders", "bank"])
    first.make(b"")
    return first, second


def goes_on(net: Net, validators: list[Server], first: Chain, second: Chain) -> bool:
    tip = f"parent={first.make(sending([('bank', b'pay')]))['id']}"
    until("the message waits", lambda: second.insist("/inbox").json()["messages"])
    without, taking = (it.insist(f"/prepare?{tip}", b"parent").body for it in (first, second))
    is_queued = threading.Event()

    def back_nothing() -> None:
        while not is_queued.wait(0.01):
            each(lambda it: it.signal_workers(signal.SIGSTOP), validators)

    each(lambda it: it.signal_workers(signal.SIGSTOP), validators)
    stopper = net.thread(back_nothing)
    parent = "parent=" + second.insist(f"/blocks?{tip}", taking).json()["id"]
    child = second.insist(f"/blocks?{parent}", second.insist(f"/prepare?{parent}", b"child").body).json()["id"]
    is_queued.set()
    stopper.join()
    each(Server.kill, [second.gateway, *validators])
    each(Server.start, validators)
    assert first.insist(f"/blocks?{tip}&wait=final", without).json()["id"] not in parent
    bring_back([second.gateway])
    until("it is final", lambda: second.call(f"/v1/blocks/{child}").json().get("stage") == "final", 60)
    # Its parent's twin has left the message, so it is still there to take.
    assert second.make(b"next")["number"] == second.make(b"child", parent)["number"] + 1
    return bool(second.peer("bank")["received"] == 1)


@case("long")
def behind_a_twin(net: Net) -> bool:
    """It becomes final, and a repeat finds it (bug 3031)."""
    first, second = two_gateways(net)
    return goes_on(net, net.v, first, second)


@case("long")
def behind_a_twin_after_a_revival(net: Net) -> bool:
    """Half of the operators have lost their disks just after a change, so the closed epoch can deny nothing."""
    first, second = two_gateways(net)
    old = list(net.v)
    new = list(change_validators(net, dict(enumerate(old)), [0, 1, 2, 3], 2).values())
    net.genesis = str(new[0].home / "genesis.json")
    first.make(b"after the change")
    for server in new:
        [server.data] = server.home.glob("data*")
    each(Server.kill, new)
    each(Server.wipe, old[:2] + new[:2])
    revive(net, new)
    each(Server.start, old[:2] + new)
    return goes_on(net, new, first, second)
