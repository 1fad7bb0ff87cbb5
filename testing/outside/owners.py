"""The registrar, who suspends one chain again and again, the hostile owner of another, and a chain of bursts."""

import random

import rules
from attackers import listed, post, submit
from network import at_once

SUSPENDED_S = 22
# Admission lets a chain with this interval have five blocks that await approval.
BURSTS_INTERVAL_MS = 6000
QUOTA = 256 * 1024
FORBIDDEN = {
    "more fuel": ("limits", "hostile", "--fuel", 2 * 10**9),
    "a higher rate": ("limits", "hostile", "--interval-ms", 10),
    "a larger quota": ("limits", "hostile", "--module-quota", 4 * QUOTA),
    "more memory": ("upgrade", "hostile", "rules.wat", "--memory", 128 << 20),
    "a module over the quota": ("upgrade", "hostile", "padded.wat"),
    "suspending another chain": ("suspend", "mixed"),
    "resuming another chain": ("resume", "paused"),
    "upgrading another chain": ("upgrade", "mixed", "upgraded.wat"),
}


def update(net, action, chain, *options, key, **notes):
    arguments = ("chain", action, chain, *map(str, options), "--key", key)
    return net.cli(*arguments, kind="update", timeout=40, action=action, chain=chain, **notes)["code"] == 0


def insist(net, action):
    while not update(net, action, "paused", key="registrar.key") and not net.over.wait(0.5):
        pass


def suspend(net):
    """Suspends a chain while its gateway has a queue. All that the gateway took must become final."""
    rng, get, gateway = random.Random(net.plan.seed + 4), net.record.http, net.gateways["g-paused"]
    taken = []

    def hand_in():
        answer = post(net, "g-paused", "paused", rules.recipe(rng, 30000))
        if answer["status"] in (200, 202):
            taken.append(answer["got"]["id"])

    while not net.load_over.is_set():
        for _ in range(24):
            hand_in()
        insist(net, "suspend")
        end = net.record.now() + SUSPENDED_S
        while net.record.now() < end and not net.over.wait(1.5):
            hand_in()
        # Past the gateway, at backers who are honest. It is too late for them not to know.
        info = get(rng.choice(net.honest), "/v1/chains/paused", timeout=2)
        if info["status"] == 200:
            honest = [i for i in info["got"]["backers"] if i not in net.plan.liars]
            submit(net, "paused", rules.recipe(rng, 100), "--backers", listed(honest[:3]), timeout=5, bad="suspended")
        insist(net, "resume")
        while taken and not net.over.wait(0.3):
            if get(gateway, f"/v1/blocks/{taken[-1]}/proof?wait_ms=3000")["status"] == 200:
                break


def write_padded(net, rng, size):
    """The same rules, with bytes that they never read."""
    padding = rng.randbytes(size // 2).hex()
    text = rules.module().rstrip()[:-1] + f'(data "{padding}"))'
    (net.folder / "padded.wat").write_text(text)


def flood_updates(net):
    """Tries what no owner may do, while it has no debt that would explain a refusal. Then upgrades without pause."""
    rng = random.Random(net.plan.seed + 5)
    write_padded(net, rng, QUOTA + 2)
    for why, arguments in FORBIDDEN.items():
        update(net, *arguments, key="stranger.key", bad=why)
    while not net.load_over.wait(0.2):
        write_padded(net, rng, rng.randrange(30000, 100000))
        update(net, "upgrade", "hostile", "padded.wat", key="stranger.key")


def burn_fuel(net):
    """The hostile chain's blocks loop until their fuel is gone."""
    rng = random.Random(net.plan.seed + 6)
    while not net.load_over.wait(0.5):
        query = f"wait=final&wait_ms=4000&head={rng.randbytes(32).hex()}"
        post(net, "g-hostile", "hostile", rules.recipe(rng, 3000, rules.SPIN), query, bad="fuel")


def burst(net):
    """More blocks at once than admission takes, though the chain's rate allows them."""
    rng, gateway = random.Random(net.plan.seed + 9), net.gateways["g-bursts"]
    while not net.load_over.is_set():
        posts = at_once(lambda recipe: post(net, "g-bursts", "bursts", recipe), [rules.recipe(rng, 100000) for _ in range(8)], 8)
        for block in (answer["got"]["id"] for answer in posts if answer["status"] in (200, 202)):
            while net.record.http(gateway, f"/v1/blocks/{block}/proof?wait_ms=3000")["status"] != 200:
                if net.over.wait(0.3):
                    return
        net.load_over.wait(20)


ALL = (suspend, flood_updates, burn_fuel, burst)
