"""A record, indexed: what was sent, what was said, and when the network was healthy."""

import collections
import json
import math
import re
import subprocess
import tempfile

from network import at_once


class Verifier:
    """`lattice verify`, remembered."""

    def __init__(self, lattice, genesis):
        self.lattice, self.known = lattice, {}
        self.genesis = tempfile.NamedTemporaryFile("w", suffix=".json")
        self.genesis.write(genesis)
        self.genesis.flush()

    def __call__(self, proof):
        """What it printed, or None if it refused."""
        text = json.dumps(proof)
        if text not in self.known:
            command = [self.lattice, "verify", "--genesis", self.genesis.name, "-"]
            done = subprocess.run(command, input=text, capture_output=True, text=True, timeout=60)
            self.known[text] = done.stdout if done.returncode == 0 else None
        return self.known[text]

    def all(self, proofs):
        at_once(self, {json.dumps(proof): proof for proof in proofs}.values(), 8)


class History:
    def __init__(self, events):
        self.of = collections.defaultdict(list)
        for event in events:
            self.of[event["kind"]].append(event)
        self.end = events[-1]["t"]
        self.plan = self.of["setup"][0]["plan"]
        self.n = self.plan["validators"]
        self.faulty = self.n // 3
        self.two_thirds, self.quorum = self.n - self.faulty, self.n - (self.n - 1) // 3
        self.liars = {int(i) for i in self.plan["liars"]}
        self.chains = {chain["name"]: chain for chain in self.plan["chains"]}
        liars = {f"v{i}" for i in self.liars}
        self.honest = {f"v{i}" for i in range(self.n)} - liars
        # Readers go on asking at a dead validator's address when an impostor has taken it.
        taken = {name: event["t"] for event in self.of["impostors"] for name in event["of"]}
        for kind in ("http", "stream"):
            self.of[kind] = [e for e in self.of[kind] if e["t0"] < taken.get(e["at"], math.inf)]
        # What a liar says is on the record, but proves nothing about the system.
        self.http = [event for event in self.of["http"] if event["at"] not in liars]
        self.posts = [event for event in self.http if event["post"] and "recipe" in event]
        self.outages = list(self.find_outages(events))
        self.proofs = self.answers(r"/v1/blocks/\w+/(proof|ruling)|/v1/chains/\w+/final/\d+")
        self.statuses = list(self.find_statuses())
        self.finals = {
            e["got"]["ruling"]["block"]: e["got"]["header"]
            for e in self.proofs
            if e["got"]["ruling"]["kind"] == "final"
        }

    def asked(self, pattern):
        pattern = re.compile(f"({pattern})(\\?.*)?")
        return [event for event in self.http if not event["post"] and pattern.fullmatch(event["path"])]

    def answers(self, pattern):
        return [event for event in self.asked(pattern) if event["status"] == 200]

    def first_proofs(self):
        """When each block's first proof was given."""
        first = {}
        for event in self.proofs:
            first.setdefault(event["got"]["ruling"]["block"], event["t"])
        return first

    def find_statuses(self):
        """(event, status) wherever a block's status was given."""
        for event in self.http:
            if isinstance(event["got"], dict) and "stage" in event["got"]:
                yield event, event["got"]
        for event in self.of["stream"]:
            for _, status in event["events"]:
                yield event, status
        for event in self.of["cli"]:
            if event["code"] == 0:
                yield {**event, "at": "cli"}, json.loads(event["out"].splitlines()[-1])

    def find_outages(self, events):
        """(server, from, until). One without its disk is out until it has its chunks again."""
        since = {}
        for event in events:
            for name in event.get("victims", ()):
                if event["kind"] == "fault":
                    since[name] = event
                elif name in since:
                    lost_disk = since[name]["action"] in ("wipe", "rollback")
                    if event["kind"] == "back" or not lost_disk:
                        yield name, since.pop(name)["t"], event["t"]
        for name, event in since.items():
            yield name, event["t"], math.inf

    def healthy_s(self, start, end, *needed):
        """How long, of that time, a quorum was honest and connected and `needed` were up."""
        edges = {t for _, *span in self.outages for t in span if start < t < end}
        edges = sorted(edges | {start, end})
        total = 0
        for a, b in zip(edges, edges[1:]):
            out = {name for name, since, until in self.outages if since <= a < until}
            if len(self.honest - out) >= self.quorum and not out & set(needed):
                total += b - a
        return total

    def undisturbed(self, event, before_s):
        """Whether the network and this server were well during a request, and before it."""
        start = event["t0"] - before_s
        return self.healthy_s(start, event["t"], event["at"]) >= event["t"] - start - 1e-6


def block_of(event):
    return event["path"].split("?")[0].split("/")[3]
