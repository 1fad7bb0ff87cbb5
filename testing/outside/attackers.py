"""Malicious producers."""

import json
import random

import rules
from network import at_once


def post(net, gateway, chain, recipe, query="", **notes):
    path = f"/v1/chains/{chain}/blocks?{query}"
    return net.record.http(net.gateways[gateway], path, rules.bundle(recipe), recipe=recipe, **notes)


def submit(net, chain, recipe, *options, key="producer.key", timeout=60, **notes):
    file = net.folder / f"{recipe[0]}.bundle"
    file.write_bytes(rules.bundle(recipe))
    arguments = ("submit", chain, file.name, "--key", key, *options)
    result = net.cli(*arguments, timeout=timeout, chain=chain, recipe=recipe, **notes)
    file.unlink()
    if result["code"] == 0:
        net.saved.append(json.loads(result["out"].splitlines()[-1])["id"])
    return result


def cheat(net):
    """Every kind of bad block, through a gateway, between good ones."""
    rng = random.Random(net.plan.seed)
    wait = "wait=final&wait_ms=4000"
    while True:
        claim = f"{wait}&head={rng.randbytes(32).hex()}"
        for why, recipe, query in [
            (None, rules.recipe(rng, 3000), wait),
            ("wrong head", rules.recipe(rng, 3000), claim),
            ("trap", rules.recipe(rng, 3000, rules.TRAP), wait),
            ("trap", rules.recipe(rng, 3000, rules.TRAP), claim),
            ("fork", rules.recipe(rng, 3000), f"parent={rules.ZERO}"),
            ("empty", rules.recipe(rng, 0), wait),
            ("oversize", rules.recipe(rng, rules.MAX_BYTES + 1), claim),
            ("fuel", rules.recipe(rng, 3000, rules.SPIN), claim),
        ]:
            post(net, "g-cheat", "cheat", recipe, query, bad=why)
            if net.load_over.wait(1):
                return
        submit(net, "cheat", rules.recipe(rng, 100), key="stranger.key", timeout=5, bad="stranger")


def equivocate(net):
    """Two blocks on one parent at once: by two gateways with one key, or to different backers."""
    rng = random.Random(net.plan.seed + 1)
    while not net.load_over.wait(1.5):
        tip = net.record.http(net.gateways["g-twins"], "/v1/chains/twins")
        if tip["status"] == 200 and rng.random() < 0.5:
            backers = tip["got"]["backers"]
            pair = [(rules.recipe(rng, 20000), listed(backers[i : i + 3])) for i in (0, 3)]
            at_once(lambda twin: submit(net, "twins", twin[0], "--backers", twin[1], timeout=6), pair)
        elif tip["status"] == 200:
            query = f"wait=final&wait_ms=4000&parent={tip['got']['final']['id']}"
            pair = [(gateway, rules.recipe(rng, 20000)) for gateway in ("g-twins", "h-twins")]
            at_once(lambda twin: post(net, twin[0], "twins", twin[1], query, twin=True), pair)


def flood(net):
    """Ignores being told to wait."""
    rng = random.Random(net.plan.seed + 2)
    while not net.load_over.wait(0.03):
        post(net, "g-flood", "flood", rules.recipe(rng, 2000))


def forge(net):
    """Gets a block with a wrong head onto the log, by two colluders. The chain must carry on."""
    rng, get = random.Random(net.plan.seed + 3), net.record.http
    allies = net.plan.forgers()
    net.load_over.wait(net.plan.forge_at_s)
    while not net.load_over.wait(0.3):
        witness, chain = rng.choice(net.honest), rng.choice(net.plan.forged_chains())
        info = get(witness, f"/v1/chains/{chain}", timeout=2)
        if info["status"] != 200 or not set(allies) <= set(info["got"]["backers"]):
            continue
        options = ("--head", rng.randbytes(32).hex(), "--backers", listed(allies))
        submit(net, chain, rules.recipe(rng, 300000), *options, timeout=10)
        for _ in range(20):
            net.over.wait(0.5)
            disputes = get(rng.choice(net.honest), "/v1/disputes", timeout=2)
            if disputes["status"] == 200 and any(d["outcome"] == "invalid" for d in disputes["got"]):
                while not net.over.wait(0.5):
                    if submit(net, chain, rules.recipe(rng, 1000))["code"] == 0:
                        return


def listed(validators):
    return ",".join(map(str, validators))
