"""Clients that invite a false "no": they ask whoever knows least, about the newest blocks."""

import random

import rules
from attackers import post, submit
from network import at_once

PARTS = ("", "/proof", "/ruling", "/bundle")
ENDS = ("final", "refused", "invalid", "orphaned", "expired")


def ask_the_struck(net, server):
    """From the start of its fault until it is back, so that its very first answers are seen."""
    rng, get = random.Random(server.name), net.record.http
    while not net.load_over.wait(0.04):
        if server in net.struck and net.saved:
            block = rng.choice(net.saved[-3:] if rng.random() < 0.7 else net.saved)
            paths = [f"/v1/blocks/{block}{part}" for part in PARTS]
            if server in net.validators:
                paths += ["/v1/chains/quick", "/v1/chains/quick", "/v1/chains/quick/final/1"]
            get(server, rng.choice(paths), timeout=3)


def ask_at_once(net, servers):
    """About each block as soon as it is known to be saved, when most have not heard of it."""
    rng, asked = random.Random(servers[0].name), None
    while not net.load_over.wait(0.01):
        if net.saved and net.saved[-1] != asked:
            asked = net.saved[-1]
            net.record.http(rng.choice(servers), f"/v1/blocks/{asked}{rng.choice(PARTS)}", timeout=3)


def queue_blocks(net):
    """A gateway's queue, which the command's blocks keep displacing. Each that it keeps must end."""
    rng, gateway = random.Random(net.plan.seed + 7), net.gateways["g-rivals"]
    taken, unended = [], {}

    def has_ended(block):
        answer = net.record.http(gateway, f"/v1/blocks/{block}", timeout=5)
        return answer["status"] == 404 or (answer["got"] or {}).get("stage") in ENDS

    while not net.over.wait(0.5) and (unended or not net.load_over.is_set()):
        for _ in range(0 if net.load_over.is_set() or len(unended) > 4 else 3):
            disk = gateway.disks_lost
            answer = post(net, "g-rivals", "rivals", rules.recipe(rng, 20000), "wait=saved&wait_ms=100")
            if answer["status"] in (200, 202):
                taken.append(answer["got"]["id"])
                unended[taken[-1]] = disk
        unended = {block: disk for block, disk in unended.items() if not has_ended(block) and disk == gateway.disks_lost}
        if taken:
            has_ended(rng.choice(taken[-30:]))


def submit_rivals(net):
    """`lattice submit`, two at a time, each seen through to its end."""
    rng = random.Random(net.plan.seed + 8)
    while not net.load_over.wait(rng.uniform(1, 3)):
        pair = [rules.recipe(rng, 100000) for _ in range(2)]
        at_once(lambda recipe: submit(net, "rivals", recipe, timeout=120, delivery=True), pair)


def all_work(net):
    """Each thread's function and its further arguments."""
    # The last gateway is kept unasked, for the impostors.
    gateways = list(net.gateways.values())[:-1]
    yield from ((ask_the_struck, server) for server in net.honest + gateways)
    yield from ((ask_at_once, net.honest), (ask_at_once, gateways), (queue_blocks,), (submit_rivals,))
