"""Honest producers and readers. They judge nothing: they only act, on the record."""

import itertools
import math
import random
import time

import rules

FAILED = ("refused", "invalid", "orphaned")


class Producer:
    """Hands in each block when it is due, on the one before, and waits for each proof."""

    def __init__(self, net, chain, saved):
        self.net, self.record, self.chain, self.saved = net, net.record, chain, saved
        self.gateway = net.gateways[f"g-{chain.name}"]
        self.rng = random.Random(f"{net.plan.seed} {chain.name}")
        self.due, self.taken, self.proven, self.all_due = [], [], 0, False

    def threads(self):
        return [self.schedule, self.hand_in_all, self.follow]

    def done(self):
        return self.all_due and self.proven == len(self.due)

    def schedule(self):
        low, high = self.chain.sizes
        for number in itertools.count(1):
            if self.net.load_over.wait(self.chain.gap_s * self.rng.uniform(0.2, 1.8)):
                break
            size = round(math.exp(self.rng.uniform(math.log(low), math.log(high))))
            recipe = rules.recipe(self.rng, {1: high, 2: low}.get(number, size))
            self.record.add("due", chain=self.chain.name, number=number, recipe=recipe)
            self.due.append(recipe)
        self.all_due = True

    def post(self, index, wait=""):
        parent = self.taken[index - 1] if index else rules.ZERO
        path = f"/v1/chains/{self.chain.name}/blocks?parent={parent}{wait}"
        recipe = self.due[index]
        answer = self.record.http(
            self.gateway, path, rules.bundle(recipe), recipe=recipe, number=index + 1
        )
        if answer["status"] in (200, 202):
            return answer["got"]
        time.sleep(0.4)

    def hand_in_all(self):
        while not self.net.over.wait(0.02):
            index = len(self.taken)
            if index == len(self.due):
                continue
            if status := self.post(index, self.chain.wait):
                self.taken.append(status["id"])
                if status["stage"] in ("saved", "included", "approved", "final"):
                    self.saved.append(status["id"])
                if index % 7 == 3:
                    self.post(index)  # A repeat must be harmless.

    def follow(self):
        while not self.net.over.wait(0.01):
            if self.proven == len(self.taken):
                continue
            block = f"/v1/blocks/{self.taken[self.proven]}"
            notes = dict(producer=True)
            if self.record.http(self.gateway, block + "/proof?wait_ms=3000", **notes)["status"] == 200:
                self.saved.append(self.taken[self.proven])
                self.proven += 1
                continue
            # A block that was taken is posted again only if it is said to have failed.
            answer = self.record.http(self.gateway, block, **notes)
            if answer["status"] == 200 and answer["got"]["stage"] in FAILED:
                self.post(self.proven)
            time.sleep(0.2)


def read(net, server, saved):
    """Asks one server about everything, for the whole run."""
    rng, get = random.Random(server.name), net.record.http
    is_validator = server in net.validators
    chains = net.plan.chain_names() if is_validator else [server.name[2:]]
    height = 0
    for turn in itertools.count():
        if net.over.wait(net.plan.read_every_s * rng.uniform(0.5, 1.5)):
            return
        if get(server, "/v1/status", timeout=5)["status"] == 0:
            continue
        get(server, f"/v1/chains/{rng.choice(chains)}")
        if saved:
            block = rng.choice(saved[-4:] if turn % 2 else saved)
            get(server, f"/v1/blocks/{block}" + rng.choice(["", "/proof", "/bundle", "/bundle"]), timeout=30)
        if is_validator and turn % 3 == 0:
            get(server, "/v1/disputes")
            answer = get(server, f"/v1/relay/headers?from={height + 1}")
            if answer["status"] == 200 and answer["got"]:
                height = answer["got"][-1]["header"]["height"]


def ask_readiness(net):
    """Of those that the plan cuts off, as a load balancer would."""
    while not net.load_over.wait(1):
        for i in net.plan.cuttable():
            net.record.http(net.validators[i], "/readyz", timeout=2)


class Listener:
    """Follows a chain's events, resuming at another server every few seconds."""

    def __init__(self, net, chain):
        self.net, self.chain, self.after = net, chain, 0

    def run(self):
        rng = random.Random(self.chain)
        servers = self.net.honest + [self.net.gateways[f"g-{self.chain}"]] * 4
        while not self.net.over.wait(0.2):
            self.after = self.net.record.stream(rng.choice(servers), self.chain, self.after, 3)
