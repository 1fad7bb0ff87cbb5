"""Acts on ticks and records: blocks that are stored and never included, under new disks, old disks and pruning."""

import sys
from time import sleep

from acts import DAY, bring_back, each, submit
from capacity_acts import large_chain
from clients import Producer, audit, drain, watch_everything
from fixes import ask_for_proofs, read_the_edges
from net import Net, Server, at_once, rules  # type: ignore[attr-defined]  # One is testing/outside's.


def store_losers(net: Net, backers: list[Server]) -> None:
    """Siblings, of which at most one is included."""

    def store(_: int) -> None:
        pair = ",".join(v.name[1:] for v in net.rng.sample(backers, 2))
        submit(net, "rivals", rules.recipe(net.rng, 30000), "--backers", pair)

    at_once(store, range(4))


def strike(net: Net, victim: Server, how: str) -> None:
    """The victim forgets chunks for which it has just voted, and which only a bare quorum has."""
    absent = net.rng.sample([v for v in net.v if v is not victim], (net.n - 1) // 3)
    holders = [v for v in net.v if v not in absent]
    victim.copy_disk()
    each(Server.pause, absent)
    store_losers(net, holders)
    victim.roll_back() if net.rng.random() < 0.5 else victim.wipe()
    each(Server.kill, absent)
    if how == "blackout":
        net.skip(0)
    if how == "clocks":
        each(Server.kill, net.v)
        each(Server.clock, net.v, 3 * DAY, False)
    if how == "stall":
        victim.start()
        sleep(14)
    bring_back(net.v + net.gateways)
    each(Server.clock, net.v if how == "clocks" else [], 0)


def losers(net: Net, validators: int = 4) -> None:
    """Each disk goes in turn, as soon as all lack nothing, and just after it has stored blocks that have no record yet.
    The fewest new disks must then give every bundle, those of 10 MiB too."""
    net.n = validators
    net.found(pace_ms=30)
    producers = [Producer(net, "quick", 0.8), large_chain(net, 25)]
    net.register("rivals")
    watch_everything(net)
    if net.retention_s < DAY:
        net.thread(read_the_edges, net)
    sleep(5)
    for turn, how in enumerate(["nothing", "blackout", "stall", "clocks"] * 2):
        victim = net.v[(turn + turn // 4) % net.n]
        net.step(f"{victim.name} forgets, with {how}")
        strike(net, victim, how)
        (other := net.rng.choice([v for v in net.v if v is not victim])).wipe()
        bring_back([other])
    drain(net, producers)
    ask_for_proofs(net)
    audit(net, net.v[-(net.n // 3 + 1) :])


def pruned_losers(net: Net) -> None:
    """The same while chunks are pruned."""
    net.retention_s = 45
    losers(net)


def seven_losers(net: Net) -> None:
    """The same where two are absent, and a bundle takes three chunks."""
    losers(net, 7)


def unrecorded(net: Net) -> bool:
    """Three of four store siblings. One loses its disk, and another is paused before the losers have a record.
    A third disk is replaced once all are back and lack nothing. The bundles must last (P60)."""
    net.n = 4
    net.found()
    net.register("rivals")
    first, second, third, absent = net.v
    absent.kill()
    store_losers(net, [first, second])
    first.wipe()
    second.kill()  # So no backer sends the absent one its chunks.
    each(Server.start, net.v)
    for v in (first, absent):  # Until they have the winner, whose ruling would keep the count above 0.
        while not (net.ask(v, "/v1/status")["got"] or {}).get("validator", {}).get("chunks_restored"):
            sleep(0.05)
    sleep(1)
    if "--control" not in sys.argv:
        second.pause()
    print("without the paused one, the new disk lacks nothing:", first.whole())
    sleep(20)
    second.resume()
    each(Server.whole, net.v)
    third.wipe()
    bring_back([third])
    answers = [net.ask(second, f"/v1/blocks/{block}/bundle") for _, _, block in list(net.saved)]
    print("the bundles:", [(answer["got"] or {}).get("code", answer["status"]) for answer in answers])
    return all(answer["status"] == 200 for answer in answers)


def revived(net: Net, wipes_early: bool = False) -> bool:
    """Siblings are stored. Before the losers have a record, three of four restart and can read no chunk for a while.
    Then each disk is replaced, once all lack nothing. The bundles must last (P60, P100; bug 810)."""
    net.n = 4
    net.found()
    net.register("rivals")
    while not net.has_stored_rivals():  # A quick winner leaves no stored loser.
        assert net.now() < 120, "no loser is stored"
        store_losers(net, net.v)
    for v in net.v[:3]:
        v.kill()
        v.disk("sound" if "--control" in sys.argv else "chunk_reads_fail")
        v.start()
    if wipes_early:
        net.v[3].wipe()
        net.v[3].start()
    sleep(55 if wipes_early else 10)
    each(Server.disk, net.v, "sound")
    for v in net.v[: 2 if wipes_early else 4]:
        assert all(at_once(Server.whole, net.v))
        v.wipe()
        v.start()
    each(Server.whole, net.v)
    answers = [net.ask(net.v[0], f"/v1/blocks/{block}/bundle") for _, _, block in list(net.saved)]
    print("the bundles:", [(answer["got"] or {}).get("code", answer["status"]) for answer in answers])
    return all(answer["status"] == 200 for answer in answers)


def revived_late(net: Net) -> bool:
    """The same, but the fourth gets a new disk during that outage, and asks the others for their lists."""
    return revived(net, wipes_early=True)


CASES = unrecorded, revived, revived_late
ACTS = [losers, pruned_losers, seven_losers]
