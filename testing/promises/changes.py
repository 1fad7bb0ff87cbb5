"""Cases in which the validators change twice under full queues and kills. cases.py runs them, with $SEED.

A block's id may change, so each chain has one line of bundles, and blocks of one number count as one.
"""

import collections
import os
import random
from time import sleep
from typing import Any, Iterator

import judge
from acts import bring_back, each
from capacity_acts import TIMED
from check import load
from clients import listen
from net import Net, Server, at_once, rules  # type: ignore[attr-defined]  # One is testing/outside's.
from registry import case

RULES = "played alive bytes kept history valid no fresh vouched certain minute pending spared events errors included"
AHEAD = 80  # More than a gateway takes.


class Team:
    """Keeps its gateway's queue full, and knows nothing of epochs."""

    def __init__(self, net: Net, chain: str) -> None:
        net.register(chain, "--burst", 1, module=TIMED if chain == "parts" else None, interval_ms=1000)
        self.query = "&parts=2&cpu_ms=100" * (chain == "parts")
        self.net, self.chain, self.gateway = net, chain, net.gateway(chain)
        self.ids: list[str] = [rules.ZERO]
        self.due, self.final, self.tip, self.starts_again = 0, 0, rules.ZERO, False
        self.most = 3 if chain == "idle" else 10**6
        net.thread(self.run)
        net.thread(self.follow)

    def run(self) -> None:
        while not self.net.over.wait(0.05):
            if self.starts_again:
                self.starts_again, self.ids = False, [rules.ZERO] * self.final + [self.tip]
            if len(self.ids) > self.due and self.due < min(self.most, self.final + AHEAD):
                self.due += 1
                self.net.add("due", chain=self.chain, work=self.due)
            if (number := len(self.ids)) <= self.due:
                recipe, parent = rules.recipe(random.Random(f"{self.chain} {number}"), 3000, most_work=5), self.ids[-1]
                notes = dict(chain=self.chain, work=number, recipe=recipe, parent=parent)
                path = f"/v1/chains/{self.chain}/blocks?parent={parent}{self.query}"
                answer = self.net.ask(self.gateway, path, rules.bundle(recipe), **notes)
                if answer["status"] == 200:
                    self.ids.append(answer["got"]["id"])
                else:
                    self.starts_again |= answer["status"] in (404, 409, 410)
                    sleep(0.3)

    def follow(self) -> None:
        while not self.net.over.wait(0.4):
            if (answer := self.net.ask(self.gateway, f"/v1/chains/{self.chain}", timeout=5))["status"] == 200:
                tip = answer["got"]["final"]
                for number in range(self.final + 1, tip["number"] + 1):
                    self.net.add("done", chain=self.chain, work=number)
                self.final, self.tip = tip["number"], tip["id"]
            for block in self.ids[self.final + 1 :][:50][::12]:
                self.net.ask(self.gateway, f"/v1/blocks/{block}?hint=true", timeout=5)


def read(net: Net, server: Server) -> None:
    rng = random.Random(server.name)
    while not net.over.wait(0.25):
        chain = server.chain or rng.choice(net.chains)
        net.ask(server, rng.choice([f"/v1/chains/{chain}"] * 4 + ["/v1/status"]), timeout=5)
        if own := [block for block in list(net.saved) if block[0] == chain]:
            _, number, block = rng.choice(rng.choice([own, own[-20:]]))
            paths = [f"/v1/blocks/{block}{part}" for part in ("", "/proof", "/bundle")]
            net.thread(net.ask, server, rng.choice([*paths, f"/v1/chains/{chain}/final/{number}"]))


def successor(net: Net, old: dict[int, Server], members: list[int], epoch: int, follows: str = "") -> dict[int, Server]:
    """Each operator's one command, not yet started. A leaver's runs at once."""
    for i in members:
        place = ("--validator", f"{net.host}:{19000 + i}", "--api", f"http://{net.host}:{19500 + i}")
        key = ("--show", old[i].home / "validator.key") if i in old else (f"new{i}/seed.key",)
        (net.folder / f"{i}.card").write_text(net.must("keygen", *key, *place))
    shared, genesis = net.folder / "shared", follows or next(iter(old.values())).home / "genesis.json"
    many_leave = ["--trust-leavers"] * (len({*old} - {*members}) > len(old) // 3)
    cards = [f"{i}.card" for i in members]
    plan = net.must("ceremony", "plan", "--folder", shared, "--follows", genesis, *many_leave, *cards)
    net.add("successor", n=len(members))
    join, new = ["change", "join", "--folder", str(shared), "--plan", plan], {}
    for i in {*old, *members}:
        own = ["--config", f"{old[i].home}/config.toml"] if i in old else ["--key", f"{net.folder}/new{i}/seed.key"]
        if i in members:
            (home := net.folder / f"v{i}e{epoch}").mkdir()
            command = [net.program, *join, *own, "--home", str(home)]
            port = old[i].port + 100 if i in old and epoch > 2 else 19500 + i  # A card's ports take turns.
            new[i] = Server(net, home.name, port, home, command)
        else:
            net.thread(net.must, *join, *own)
    return new


def has_settled(net: Net, old: list[Server]) -> bool:
    got = net.ask(net.rng.choice(old), "/v1/change", timeout=1)["got"] or {}
    return isinstance(phase := got.get("phase"), dict) and phase.get("closed", {}).get("receipt_age_ms") is not None


def change(net: Net, old: list[Server], new: list[Server], teams: dict[str, Team]) -> None:
    """One validator of each epoch at a time is killed or paused, and sometimes all, until all chains have moved."""
    order = ("chain", "upgrade", "upgraded", net.module(len(net.v)), "--key", "owner.key")
    assert net.cli(*order, chain="upgraded", update=True)["code"] == 0
    teams["old"].gateway.copy_disk()
    teams["asleep"].gateway.pause()
    each(Server.start, new)
    for server in new:
        net.thread(read, net, server)
    net.v += new
    deadline = net.now() + 150
    while not has_settled(net, old):
        assert net.now() < deadline, "the change has not completed"
        victims = [net.rng.choice(old), net.rng.choice(new), teams["killed"].gateway, teams["upgraded"].gateway]
        if net.rng.random() < 0.2:
            victims = net.v + victims[2:]
        each(lambda victim: net.rng.choice([victim.kill, victim.kill, victim.pause])(), victims)
        sleep(net.rng.uniform(0.1, 1.5))
        each(Server.resume, victims)
        each(Server.start, victims)
        sleep(net.rng.uniform(0.2, 1.2))
    net.step("it has settled")
    teams["old"].gateway.roll_back()
    teams["asleep"].gateway.resume()
    each(Server.wipe, [teams["wiped"].gateway, teams["idle"].gateway])
    bring_back(net.gateways)
    teams["old"].starts_again = teams["wiped"].starts_again = True
    for server in new:
        [server.data] = server.home.glob("data*")


def audit(net: Net, newest: list[Server], teams: dict[str, Team]) -> None:
    def fetch(path: str) -> None:
        for again in range(3):
            if net.ask(random.choice(newest), path, audit=again)["status"] not in (0, 429, 503):
                return
            sleep(2)

    finals = [f"/v1/chains/{chain}/final/{n + 1}" for chain, team in teams.items() for n in range(team.due)]
    at_once(fetch, finals + [f"/v1/blocks/{block}/bundle" for _, _, block in list(net.saved)], 4)


def crossed(h: Any) -> Iterator[str]:
    """Each bundle is final once, at its own number, and nobody has said that it never will be."""
    for e in h.posts:
        if (e["chain"], e["work"]) not in h.by_number:
            yield f"never final: {e['chain']} #{e['work']}"
    yield from (f"never posted: {place}" for place, block in h.by_number.items() if block not in h.recipes)
    for e, status in h.statuses:
        if status["stage"] in ("refused", "orphaned", "invalid", "dropped", "expired"):
            yield f"a false end: {judge.show(e)}"
    for e in h.posts:
        if 400 <= e["status"] < 429 and not h.troubled(e["at"], e["t0"] - 30, e["t"], "lost") or e["status"] == 409:
            yield f"a post is refused: {judge.show(e)}"
        if e["status"] == 200 and e["got"]["number"] != e["work"]:
            yield f"at another number: {judge.show(e)}"


def verdict(net: Net) -> bool:
    net.stop()
    h = judge.History(load(net.folder / "record.jsonl"))
    posts = {(e["chain"], e["work"]): e for e in reversed(h.posts)}
    for block, header in h.headers.items():
        if post := posts.get((header["chain"], header["number"])):
            h.recipes[block], h.sent[block] = tuple(post["recipe"]), post["t0"]
    for e in h.proofs:  # At a gateway an old id stands for its twin.
        asked, proven = h.headers.get(e["block"]), e["got"]["header"]
        if e["at"][0] == "g" and asked and all(asked[name] == proven[name] for name in ("chain", "number", "head")):
            e["block"] = e["got"]["ruling"]["block"]
    checks = {name: judge.RULES[name] for name in [*RULES.split(), "unbeaten", "proofs"]} | {"crossed": crossed}
    found = {name: list(dict.fromkeys(check(h))) for name, check in checks.items()}
    twins = collections.Counter((header["chain"], header["number"]) for header in h.headers.values())
    print(judge.figures(h), "numbers with two ids or more:", sum(count > 1 for count in twins.values()))
    for name, lines in found.items():
        print(*(f"  {name}, {len(lines)} times: {line}\n" for line in lines[:6]), end="")
    return not any(found.values())


@case("long")
def crossings(net: Net, *memberships: list[int]) -> bool:
    net.n, net.rng = 4, random.Random(f"{net.act} {os.environ.get('SEED', 1)}")
    net.found(pace_ms=40)
    teams = {chain: Team(net, chain) for chain in ("parts", "upgraded", "killed", "asleep", "old", "wiped", "idle")}
    for server in net.v + net.gateways:
        net.thread(read, net, server)
    for chain in teams:
        net.thread(listen, net, chain, 7)
    sleep(8)
    old = dict(enumerate(net.v))
    for epoch, members in enumerate(memberships or ([0, 1, 2, 3, 4], [0, 1, 3, 4]), 2):
        net.step(f"epoch {epoch}")
        new = successor(net, old, members, epoch)
        change(net, list(old.values()), list(new.values()), teams)
        net.step("disks of both epochs are replaced in turn")
        each(Server.whole, net.v)
        for pair in list(zip(old.values(), new.values(), strict=False))[:3]:
            each(Server.wipe, pair)
            bring_back(pair)
        old = new
    return conclude(net, list(old.values()), teams)


def conclude(net: Net, newest: list[Server], teams: dict[str, Team]) -> bool:
    deadline = net.now() + 66
    for team in teams.values():
        team.most = team.due + 2
    sleep(1)
    while any(team.final < team.due for team in teams.values()) and net.now() < deadline:
        sleep(0.5)
    audit(net, newest, teams)
    return verdict(net)


@case("long")
def exchanges(net: Net) -> bool:
    """One leaves as another joins, so that ids stay."""
    return crossings(net, [0, 1, 2, 4], [1, 2, 4, 5])
