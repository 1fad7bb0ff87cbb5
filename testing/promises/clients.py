"""Producers and readers. They judge nothing: they act, on the record."""

import itertools
import math
import random
import threading
import time

from net import at_once, rules

FAILED = ("refused", "invalid", "orphaned", "expired", "dropped")


class Producer:
    """An honest team, which does as api.md says. Each piece of work is due once, and is done when a block of it is final."""

    def __init__(self, net, chain, gap_s=0.7, sizes=(10, 20000), options=(), interval_ms=200, most_work=40, module=None, query=""):
        net.register(chain, *options, module=module, interval_ms=interval_ms)
        self.query = query  # More parameters for each post.
        self.net, self.chain, self.gap_s, self.sizes, self.most_work = net, chain, gap_s, sizes, most_work
        self.gateway, self.rng = net.gateway(chain), random.Random(f"{net.seed} {chain}")
        self.waiting, self.taken, self.numbers = [], [], itertools.count(1)  # Pieces of work: not yet taken, and not yet final.
        self.base, self.base_number = rules.ZERO, 0  # The newest block that is known to be final.
        self.finished, self.stopped = [], False
        self.failed, self.lock = None, threading.RLock()  # The piece that `follow` found lost, and the guard of `taken` and `base`.
        net.thread(self.schedule)
        net.thread(self.run)
        net.thread(self.watch)

    def due(self, count=1, size=None):
        low, high = self.sizes
        for _ in range(count):
            work = next(self.numbers)  # Several threads call this.
            self.net.add("due", chain=self.chain, work=work)
            length = size or round(math.exp(self.rng.uniform(math.log(low), math.log(high))))
            self.waiting.append(dict(work=work, recipe=rules.recipe(self.rng, length, most_work=self.most_work), in_doubt=False))

    def schedule(self):
        while not self.net.over.wait(self.rng.expovariate(1 / self.gap_s) if self.gap_s else 0.1) and not self.stopped:
            if self.gap_s and len(self.waiting) < 30:
                self.due()

    def idle(self):
        return not self.waiting and not self.taken

    def run(self):
        while not self.net.over.wait(0.02):
            while self.waiting and self.post():
                pass
            failed, self.failed = self.failed, None
            if any(piece is failed for piece in self.taken[:1]):
                self.start_again()
                time.sleep(0.3)
            if self.finished and self.rng.random() < 0.01:
                self.repeat(self.rng.choice(self.finished))

    def watch(self):
        """Beside the posts, since a wait ends only when its proof is fetched."""
        while not self.net.over.wait(0.02):
            for piece in self.taken[:1]:
                self.follow(piece)

    def repeat(self, piece):
        """A late retry of a post whose block is final."""
        path = f"/v1/chains/{self.chain}/blocks?parent={piece['parent']}{self.query}"
        self.net.ask(self.gateway, path, rules.bundle(piece["recipe"]), chain=self.chain, recipe=piece["recipe"], parent=piece["parent"], repeats=piece["id"])

    def post(self):
        with self.lock:
            piece, parent = self.waiting[0], self.taken[-1]["id"] if self.taken else self.base
        wait = self.rng.choice(["", "", "&wait=saved&wait_ms=300"]) if len(self.waiting) == 1 else ""
        send = lambda: self.net.ask(
            self.gateway, f"/v1/chains/{self.chain}/blocks?parent={parent}{self.query}{wait}", rules.bundle(piece["recipe"]),
            chain=self.chain, work=piece["work"], recipe=piece["recipe"], parent=parent,
        )
        answer = send()
        if answer["status"] in (200, 202):
            self.taken.append({**self.waiting.pop(0), "id": answer["got"]["id"], "number": answer["got"]["number"], "parent": parent})
            if self.rng.random() < 0.1:
                send()  # A repeat must be harmless.
            return True
        if answer["status"] in (429, 503, 403) and not piece["in_doubt"]:
            # It was "not taken", so the team makes another bundle. The old one must never be seen again.
            piece["recipe"] = rules.recipe(self.rng, piece["recipe"][1], most_work=self.most_work)
        elif answer["status"] not in (409, 429, 503, 403):
            piece["in_doubt"] = True
        if answer["status"] in (404, 409, 410, 422) and not self.taken:
            self.start_again()
        time.sleep(0.3)

    def follow(self, piece):
        answer = self.net.ask(self.gateway, f"/v1/blocks/{piece['id']}?wait_ms=150", producer=True)
        stage = (answer["got"] or {}).get("stage")
        if stage == "final":
            proof = self.net.ask(self.gateway, f"/v1/blocks/{piece['id']}/proof", producer=True)
            if proof["status"] in (200, 410):
                with self.lock:
                    if self.taken and self.taken[0] is piece:
                        self.finished += [piece] * (piece["recipe"][1] < 100000)
                        self.done(piece["id"], piece["number"])
        elif stage in FAILED or answer["status"] in (404, 410):
            self.failed = piece
            time.sleep(0.3)
        elif answer["status"] != 200:
            time.sleep(0.3)

    def done(self, block, number):
        self.base, self.base_number = block, number
        while self.taken and self.taken[0]["number"] <= number:
            self.net.add("done", chain=self.chain, work=self.taken.pop(0)["work"])

    def start_again(self):
        """From the chain's final tip."""
        answer = self.net.ask(self.gateway, f"/v1/chains/{self.chain}")
        if answer["status"] != 200:
            return
        tip = answer["got"]["final"]
        with self.lock:
            if tip["number"] > self.base_number:
                self.done(tip["id"], tip["number"])
            self.waiting[:0] = [{**piece, "in_doubt": True} for piece in self.taken]
            self.taken = []


def read(net, server, every_s=0.35):
    """Asks one server about blocks of every age. A 503 is asked again, twice, 3 s apart."""
    rng, is_validator, height = random.Random(server.name), server in net.v, 0

    def insist(path):
        for again in range(3):
            if net.ask(server, path, again=again)["status"] not in (0, 429, 503) or server.troubles:
                return
            time.sleep(3)

    while not net.over.wait(every_s * rng.uniform(0.5, 1.5)):
        status = net.ask(server, "/v1/status", timeout=3)
        if status["status"] == 0 or not net.chains:
            continue
        net.ask(server, f"/v1/chains/{rng.choice(net.chains) if is_validator else server.chain}", timeout=5)
        own = [block for block in net.saved if is_validator or block[0] == server.chain]
        edge = [block for block in own if 0.6 < (net.now() - net.saved_at[block[2]]) / net.retention_s < 1]
        if own:
            chain, number, block = rng.choice(rng.choice([own, own[-5:], edge or own]))
            part = rng.choice(["", "/proof", "/bundle", "/bundle", "/ruling", None])
            net.thread(insist, f"/v1/chains/{chain}/final/{number}" if part is None else f"/v1/blocks/{block}{part}")
        if is_validator and rng.random() < 0.2:
            net.ask(server, "/v1/disputes", timeout=5)
            answer = net.ask(server, f"/v1/relay/headers?from={max(height + 1, status['got'].get('height', 0) - 30)}", timeout=5)
            if answer["status"] == 200 and answer["got"]:
                height = answer["got"][-1]["header"]["height"]


def listen(net, chain, for_s):
    """Follows a chain's events, and resumes at another server after each `for_s`."""
    rng, after = random.Random(f"{net.seed} {chain} {for_s}"), 0
    while not net.over.wait(0.2):
        server = rng.choice(net.honest + [g for g in net.gateways if g.chain == chain] * 3)
        answer = net.ask(server, f"/v1/chains/{chain}/events" + ("" if after is None else f"?after={after}"), timeout=for_s, chain=chain, after=after)
        if answer.get("events"):
            after = answer["events"][-1][0]
        elif answer["status"] == 410:
            after = None


def watch_everything(net):
    for server in net.honest[:1] + net.gateways[:1]:
        net.ask(server, "/openapi.json")
    for server in net.honest + net.gateways:
        net.thread(read, net, server)
    for chain in {gateway.chain for gateway in net.gateways}:
        for for_s in (2, 50, 51, 52):
            net.thread(listen, net, chain, for_s)


def drain(net, producers, limit_s=66):
    for producer in producers:
        producer.stopped = True
    deadline = time.monotonic() + limit_s
    while time.monotonic() < deadline and not all(producer.idle() for producer in producers):
        time.sleep(0.2)


def audit(net, holders, for_s=30):
    """Restarts these validators, so that they have only their disks, kills all others, and asks them for every retained bundle."""
    net.step("audit")
    for v in holders:
        v.kill()
        v.start()
        if not v.whole(30):
            net.thread(v.whole)  # Some acts have no reader who would see it recover.
    deadline, names = net.now() + for_s, " ".join(v.name for v in holders)

    def fetch(block):
        for again in range(3):
            if net.now() - net.saved_at[block[2]] < net.retention_s and net.now() < deadline:
                if net.ask(random.choice(holders), f"/v1/blocks/{block[2]}/bundle", audit=again, holders=names, timeout=22)["status"] in (200, 404, 410):
                    return
                time.sleep(0.5)

    for v in net.v:
        if v not in holders:
            v.kill()
    at_once(fetch, list(net.saved), 4)
