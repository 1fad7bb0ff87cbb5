"""Acts on gateways: lost disks around upgrades, old proofs, two gateways of one chain, and torn hand-ins."""

import random
from time import sleep
from typing import Callable, Iterable

from acts import bring_back, finish, load, restart_loop
from clients import Producer, watch_everything
from fixes import move_api
from net import SAVED, Net, Server, at_once, rules  # type: ignore[attr-defined]  # Two are testing/outside's.

FAULTS: dict[str, Callable[[Server], object]] = dict(
    sound=lambda _: None, killed=Server.kill, wiped=Server.wipe, old=Server.roll_back, overlaid=lambda g: g.overlay(1)
)


def disturb(net: Net, victims: list[Server], until: float) -> None:
    """One validator at a time is paused, killed or wiped."""
    rng = random.Random(net.seed)
    while net.now() < until:
        victim = rng.choice(victims)
        rng.choice([victim.pause, victim.kill, victim.wipe])()
        sleep(rng.choice([1, 4, 9]))
        victim.resume()
        bring_back([victim])
        sleep(3)


def upgrades(net: Net, chains: Iterable[str] = FAULTS, interval_ms: int = 700, overfills: bool = False) -> None:
    """Up to three upgrades overtake a queue, and may undo each other. Its gateway fails (bugs 217, 300, 301)."""
    net.n = 4
    net.found()
    producers = [Producer(net, name, 0, (10, 40000), ("--burst", 1), interval_ms) for name in chains]
    watch_everything(net)
    until = net.now() + 130

    def play(p: Producer) -> None:
        rng = random.Random(f"{net.seed} {p.chain} upgrades")
        while net.now() < until:
            steps = ["upgrade"] * rng.randint(1, 3) + ["copy", "fail"]
            rng.shuffle(steps)
            if steps.index("fail") < steps.index("copy"):
                p.gateway.copy_disk()
            for step in steps:
                p.due(rng.randint(320, 400) // len(steps) if overfills else rng.randint(1, 5))
                sleep(rng.uniform(0.1, 0.8))
                if step == "upgrade":
                    order = ("chain", "upgrade", p.chain, rng.choice(modules), "--key", "owner.key")
                    net.cli(*order, chain=p.chain, update=True, sparing=True)
                elif step == "copy":
                    p.gateway.copy_disk()
                else:
                    FAULTS[p.chain](p.gateway)
                    bring_back([p.gateway])
            while not p.idle() and net.now() < until:
                sleep(0.2)

    modules = [net.module(step) for step in (1, 2, 3)]
    trouble = net.thread(disturb, net, net.v, until)
    at_once(play, producers)
    trouble.join()
    finish(net, producers)


def long_queues(net: Net) -> None:
    """The same on fast chains. 320 to 400 blocks are due in each round, which take up to 44 s at their rate."""
    upgrades(net, ["killed", "wiped"], 110, overfills=True)


def many_upgrades(net: Net) -> None:
    """Five to eight upgrades in a row, each to other rules, overtake a queue. They may drop no block (bug 303)."""
    net.n = 4
    net.found()
    producers = [Producer(net, name, 0, (10, 40000), ("--burst", 1), 1000) for name in ("sound", "killed")]
    watch_everything(net)
    modules, until = [net.module(step) for step in range(2, 14)], net.now() + 120

    def play(p: Producer) -> None:
        rng = random.Random(f"{net.seed} {p.chain} upgrades")
        while net.now() < until:
            for module in rng.sample(modules, rng.randint(5, 8)):
                p.due(rng.randint(0, 8) if p.taken else 20)
                sleep(rng.uniform(0.1, 0.6))
                order = ("chain", "upgrade", p.chain, module, "--key", "owner.key")
                net.cli(*order, chain=p.chain, update=True, sparing=True)
                if rng.random() < 0.3:
                    FAULTS[p.chain](p.gateway)
                    bring_back([p.gateway])
            while not p.idle() and net.now() < until:
                sleep(0.2)

    trouble = net.thread(disturb, net, net.v, until)
    at_once(play, producers)
    trouble.join()
    finish(net, producers)


def post_until_saved(net: Net, gateway: Server, parent: str, query: str, until: float) -> str:
    """The record names `parent` even if the query does not, so the rule `same` demands it."""
    recipe = rules.recipe(net.rng, net.rng.choice([100, 30000]))
    while net.now() < until:
        path = f"/v1/chains/{gateway.chain}/blocks?{query}&wait=saved&wait_ms=5000"
        answer = net.ask(gateway, path, rules.bundle(recipe), chain=gateway.chain, recipe=recipe, parent=parent)
        if (answer["got"] or {}).get("stage") in SAVED:
            net.thread(net.ask, net.rng.choice(net.honest), f"/v1/chains/{gateway.chain}")
            return str(answer["got"]["id"])
        if answer["status"] not in (429, 503):
            query = f"parent={parent}"
        sleep(0.2)
    raise RuntimeError(f"{gateway.name} has not saved the child of {parent}")


def handovers(net: Net) -> None:
    """Two gateways take turns on one chain, and the idle one is paused or loses its disk. Two of seven
    validators answer at once with true proofs that are up to 8 s old (bug 180)."""
    net.found({5: ["no-show"], 6: ["no-show"]})
    producers = [Producer(net, "quick", 1)]
    net.register("shared", "--producer", net.keys["b"], interval_ms=100)
    pair = [net.gateway("shared"), net.gateway("shared", "b")]
    for liar in net.v[5:]:
        net.run("liar.py", net.host, move_api(liar), liar.port, "late")
    watch_everything(net)
    parent, until = rules.ZERO, net.now() + 130
    while net.now() < until:
        active, idle = pair
        how = net.rng.choice(["pause", "pause", "wipe", "roll_back", "nothing"])
        net.step(f"{how} {idle.name}")
        idle.copy_disk()
        if how == "pause":
            idle.pause()
        for _ in range(net.rng.choice([1, 2, 6])):
            query = net.rng.choice(["current=true", f"parent={parent}"])
            parent = post_until_saved(net, active, parent, query, net.now() + 60)
        if how in ("wipe", "roll_back"):
            getattr(idle, how)()
            idle.start()
            net.thread(idle.whole)
            while not (idle.data.exists() and net.ask(idle, "/healthz")["status"]) and net.now() < until + 30:
                sleep(0.05)
        idle.resume()
        pair.reverse()
    finish(net, producers)


def torn(net: Net) -> None:
    """Every validator is behind a relay that tears a third of the hand-ins, while validators and gateways restart."""
    net.found()
    for v in net.v:
        net.run("tearing.py", net.host, move_api(v), v.port, net.seed)
        v.whole()
    producers = [*load(net), Producer(net, "large", 2, (12_000, 600_000))]
    watch_everything(net)
    trouble = net.thread(disturb, net, net.v, net.now() + 100)
    while trouble.is_alive():
        producers[2].due(8)
        restart_loop(net, producers[2].gateway, 4, 2)
        trouble.join(15)
    finish(net, producers)
    tears = b""
    for relay in net.others:
        relay.kill()
        tears += relay.communicate()[0]
    net.step(f"{tears.count(b'a')} first steps were torn, and {tears.count(b's')} second ones")
    assert b"a" in tears and b"s" in tears


ACTS = [upgrades, long_queues, many_upgrades, handovers, torn]
