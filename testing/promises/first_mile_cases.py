"""Cases on a bad path between a gateway and its validators. cases.py runs them, as root."""

import os

from first_mile import Mile
from net import Net
from registry import case

MIB = 1 << 20


@case("long")
def forgotten_connections(net: Net) -> bool:
    """A firewall forgets the gateway's open connections. No block waits for a request's time limit."""
    mile = Mile(net)
    calm, forgotten = [mile.wait_s(MIB) for _ in range(4)], set(mile.ports)
    mile.drops = lambda _, port: port in forgotten
    print("before:", calm, "after:", after := [mile.wait_s(MIB) for _ in range(3)])
    return max(after) < 5 and "firewall" in mile.log()


@case("long")
def large_packets_vanish(net: Net) -> bool:
    """A tunnel drops large packets without a word. Large blocks become final, and the log names the cause."""
    mile = Mile(net)
    mile.drops = lambda packet, _: len(packet) > 1420
    print(waits := [mile.wait_s(MIB) for _ in range(3)])
    return max(waits) < 10 and "drops large packets" in mile.log()


@case("long")
def lossy_uploads(net: Net, lacks_bbr: bool = False) -> bool:
    """100 ms from its validators, a gateway whose system prefers Reno loses 0.5% of its packets, or $LOSS."""
    mile, loss = Mile(net, 0.05, lacks_bbr), float(os.environ.get("LOSS", 0.005))
    mile.drops = lambda *_: mile.dice.random() < loss
    print(waits := [mile.wait_s(5 * MIB) for _ in range(5)])
    return max(waits[1:]) < 6


@case("long")
def lossy_uploads_without_bbr(net: Net) -> bool:
    """The same where the gateway is refused BBR, as it is on most systems unless it runs as root."""
    return lossy_uploads(net, lacks_bbr=True)
