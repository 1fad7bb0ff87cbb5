"""A chain that needs more than it has reserved is lent the network's idle capacity (P73)."""

import os
import time

from net import Net, Server, rules
from order_cases import MODULE, post
from postman import until
from registry import case

INTERVAL_MS, BLOCKS = 20_000, 40


def final_number(net: Net, gateway: Server) -> int:
    answer = net.ask(gateway, f"/v1/chains/{gateway.chain}")
    return int(answer["got"]["final"]["number"]) if answer["status"] == 200 else 0


def bring(net: Net, gateway: Server, seconds: float) -> int:
    """Posts as fast as the gateway takes blocks, for so long at most. Gives how many it has taken."""
    parent, count, end = rules.ZERO, 0, time.monotonic() + seconds
    while count < BLOCKS and time.monotonic() < end:
        status, block = post(net, gateway, bytes(4) + os.urandom(1000), f"parent={parent}")
        assert status in (200, 429), block
        if status == 200:
            parent, count = block["id"], count + 1
        time.sleep(0.1)
    return count


@case("landing")
def idle_capacity_is_lent(net: Net) -> bool:
    """By its rate alone, a chain's fortieth block would take four minutes. A smaller burst still holds one to that."""
    net.n, net.machines = 4, ()
    net.found()
    net.register("free", module=str(MODULE), interval_ms=INTERVAL_MS)
    net.register("held", "--burst", 15, module=str(MODULE), interval_ms=INTERVAL_MS)
    free, held, began = net.gateway("free"), net.gateway("held"), time.monotonic()
    assert bring(net, free, 60) == BLOCKS
    until("all are final", lambda: final_number(net, free) == BLOCKS, 60)
    assert net.cli("chain", "show", "free")["got"]["granted_ms"] > 0
    assert net.ask(net.v[0], "/v1/status")["got"]["validator"]["free_cpu_ms"] > 0
    bring(net, held, 8)
    until("its burst is final", lambda: final_number(net, held) >= 15, 60)
    return final_number(net, held) <= 15 + 2000 * (time.monotonic() - began) / INTERVAL_MS
