"""Epochs that turn by themselves, with `lattice run` and nobody's help but the one operator's who asks (R26, R27)."""

import json
import random
import shlex
import shutil
import time
from typing import Any

from acts import each
from mail_cases import is_sound
from net import Net, Server, at_once
from postman import until
from registry import case
from revivers import Team, join, meeting

LIES = ["no-show", "corrupt-chunks", "junk-entries"]


class TimedTeam(Team):
    """It notes how long each block waits from when it was due, and reads only what is retained."""

    def __init__(self, net: Net, chain: str, interval_ms: int, size: int) -> None:
        super().__init__(net, chain, interval_ms, size)
        self.began = 0.0
        self.waits: list[float] = []

    def produce(self) -> None:
        self.began = self.net.now()
        self.net.thread(self.time_blocks)
        while not self.net.over.wait(max(0, self.due(len(self.taken)) - self.net.now())) and self.is_producing:
            self.post()

    def due(self, number: int) -> float:
        return self.began + (number - 1) * self.gap_s

    def time_blocks(self) -> None:
        while not self.net.over.is_set():
            number = len(self.waits) + 1
            answer = self.net.ask(self.gateway, f"/v1/chains/{self.chain}/final/{number}?wait_ms=5000&hint=true")
            if answer["status"] == 200:
                self.waits.append(answer["t"] - self.due(number))
            else:
                time.sleep(0.05)

    def read(self) -> None:
        rng = random.Random(f"{self.chain} reader")
        while not self.net.over.wait(0.3):
            since = self.net.now() - 0.7 * self.net.retention_s
            if retained := [at + 1 for at in range(len(self.final)) if self.due(at + 1) > since]:
                server = rng.choice([it for it in self.net.honest if it.process] + [self.gateway] * 4)
                self.check(server, rng.choice(["tip", "number", "", "/proof", "/bundle"]), rng.choice(retained))


def serve(net: Net, server: Server) -> None:
    """The link spares a copy of the program. A liar's leads to one that lies in every epoch."""
    program = net.program
    if "--orders" in server.command:
        program = str(script := server.home / "lie")
        script.write_text(f'#!/bin/sh\nexec {shlex.join(server.command[:3])} --config "$3"\n')
        script.chmod(0o755)
    (server.home / "programs").mkdir(exist_ok=True)
    (server.home / "programs/5").symlink_to(program)
    server.command = [net.program, "run", str(server.home)]
    server.start()


def found_services(net: Net, liars: int = 0, pace_ms: int = 100, served: bool = True) -> None:
    """Liars that are not `served` stay behind in the first epoch."""
    net.found({i: LIES for i in range(liars)}, pace_ms=pace_ms)
    each(Server.kill, operators := net.v if served else net.honest)
    at_once(lambda it: serve(net, it), operators)
    wait_until_seated(net, net.honest, 1)


def epoch_of(net: Net, server: Server) -> int:
    """The live epoch, if its validator of that runs."""
    got = net.ask(server, "/v1/service", timeout=3)["got"] or {}
    return int(got.get("live_epoch", 0)) if got.get("live_epoch") in got.get("epochs", ()) else 0


def votes(net: Net, server: Server) -> bool:
    return bool((net.ask(server, "/v1/status", timeout=3)["got"] or {}).get("synced"))


def wait_until_seated(net: Net, servers: list[Server], epoch: int, limit_s: float = 90) -> None:
    def wait(it: Server) -> None:
        until(f"{it.name} votes in epoch {epoch}", lambda: epoch_of(net, it) >= epoch and votes(net, it), limit_s)

    at_once(wait, servers)


def admit_newcomer(net: Net) -> Server:
    number = len(net.v) + len(net.others)
    home, (mesh, api) = net.folder / f"v{number}", (f"{net.host}:{port + number}" for port in (19000, 19500))
    card = net.must("join", home, "--genesis", net.genesis, "--validator", mesh, "--api", f"http://{api}")
    config = home / "config.toml"
    config.write_text(f"checkers = {net.checkers}\nthreads = 2\n{config.read_text()}")
    (home / "card").write_text(card)
    net.must("admit", home / "card", "--genesis", net.genesis, "--key", "registrar.key")
    net.v.append(server := Server(net, home.name, 19500 + number, home, []))
    serve(net, server)
    return server


def step_of(net: Net, server: Server, epoch: int) -> str | None:
    """How far the turn that ends this epoch has come."""
    change = net.ask(server, f"/v1/change?brief=true&hint=true&epoch={epoch}", timeout=2)["got"] or {}
    turn = net.ask(server, f"/v1/turn?hint=true&epoch={epoch}", timeout=2)["got"] or {}
    if change.get("epoch") != epoch or not turn.get("attempt"):
        return None
    dealt: list[Any] = turn["attempt"]["dealt"]
    if closed := change["phase"].get("closed"):
        return "closed" if closed["receipt_age_ms"] is None else "received"
    if "adopted" in change["phase"]:
        return "adopted"
    if any(it["reveal"] for it in dealt):
        return "revealed"
    return "acked" if any(it["acked"] for it in dealt) else "dealt" if dealt else "called"


def turn(net: Net, epoch: int, victims: list[Server], limit_s: float = 180) -> None:
    """Waits for the turn. At each of its steps it kills a service: another if the last is back, and else the same."""
    witness, seen, victim = net.rng.choice([it for it in net.honest if it.process and it not in victims]), {}, None
    deadline = net.now() + limit_s
    while "received" not in seen:
        assert net.now() < deadline, f"epoch {epoch} has not turned: {seen}"
        if (step := step_of(net, witness, epoch)) and step not in seen:
            seen[step] = net.now()
            if victims:
                victim = net.rng.choice(victims) if not victim or votes(net, victim) else victim
                victim.kill(), victim.start()
        time.sleep(0.1)
    steps = {it: round(t - min(seen.values()), 1) for it, t in seen.items()}
    print(f"epoch {epoch + 1} at {net.now():.0f} s: {steps}", flush=True)


def members(net: Net) -> set[str]:
    return set(json.loads(net.must("roll", "--genesis", net.genesis, "--json"))["validators"])


def none_is_lost_or_late(net: Net, teams: list[TimedTeam], limit_s: float) -> bool:
    for team in teams:
        team.is_producing = False
    broken = [line for team in teams for line in team.finish([], 0)]
    for team in teams:
        until("every wait is known", lambda it=team: len(it.waits) == len(it.final))
        waits = sorted(team.waits)
        late = [(number + 1, round(team.due(number + 1))) for number, it in enumerate(team.waits) if it > limit_s]
        median, p99 = waits[len(waits) // 2], waits[len(waits) * 99 // 100]
        print(f"{team.chain}: median {median:.2f} s, p99 {p99:.2f}, most {waits[-1]:.2f}")
        if late:
            broken.append(f"{team.chain}: {len(late)} were late, such as (number, due) {late[:: len(late) // 8 + 1]}")
    print(*broken[:10], sep="\n")
    return bool(is_sound(net) and not broken)


@case("landing")
def one_turn(net: Net, wiped: int = 0) -> bool:
    """A key rotates while one of four is away, which then finds its seat."""
    net.n, net.retention_s = 4, 600
    found_services(net)
    team, absent, before = TimedTeam(net, "fast", 500, 16_000), net.v[0], members(net)
    team.start(), absent.kill()
    net.must("rotate", net.v[1].home)
    turn(net, 1, [])
    absent.start()
    wait_until_seated(net, net.v, 2)
    assert len(members(net) - before) == 1
    for server in net.v[:wiped]:
        server.wipe(), shutil.rmtree(server.home / "epochs"), server.start()
        wait_until_seated(net, [server], 2)
        assert server.whole()
    team.moves_within(30)
    return none_is_lost_or_late(net, [team], 60)


@case("long")
def wiped_after_a_turn(net: Net) -> bool:
    """Each in turn loses all but its key, and has its share again."""
    return one_turn(net, 4)


@case("long")
def revived_between_turns(net: Net) -> bool:
    """Three of seven lose their data soon after a turn. A wish to leave crosses the revival, and is then granted."""
    net.retention_s = 60
    found_services(net)
    team, leaver = TimedTeam(net, "fast", 500, 16_000), net.v[6]
    team.start()
    net.must("rotate", net.v[1].home)
    turn(net, 1, [])
    wait_until_seated(net, net.v, 2)
    net.must("leave", leaver.home)
    each(Server.kill, net.v), each(Server.wipe, net.v[:3])
    told = at_once(lambda it: join(net, it, "--folder", meeting(net)), net.v)
    assert not told[0]["account"]["reverted"], told[0]
    each(Server.start, net.v)
    wait_until_seated(net, net.v, 3)
    team.moves_within(30)
    net.honest.remove(leaver)
    turn(net, 3, [])
    wait_until_seated(net, net.honest, 4)
    team.moves_within(30)
    return len(members(net)) == 6 and none_is_lost_or_late(net, [team], 60)


@case("alone")
def a_turn_among_a_hundred(net: Net, size: int = 100, pace_ms: int = 250) -> bool:
    """A third lie, and never endorse, deal or ack."""
    net.n, net.checkers, net.retention_s = size, 1, 3600
    found_services(net, liars=(size - 1) // 3, pace_ms=pace_ms, served=False)
    teams = [TimedTeam(net, "fast", 1000, 16_000), TimedTeam(net, "large", 6000, 400_000)]
    each(TimedTeam.start, teams)
    time.sleep(10)
    net.must("rotate", net.honest[0].home)
    turn(net, 1, [], 300)
    time.sleep(15)
    return none_is_lost_or_late(net, teams, 15)


@case("alone")
def a_turn_among_two_hundred(net: Net) -> bool:
    """The same. It needs about 24 cores."""
    return a_turn_among_a_hundred(net, 200, 500)


@case("alone")
def twenty_turns(net: Net, turns: int = 20) -> bool:
    """Among 16 under load, with a liar. Two others miss each turn, and a service is killed at each of its steps."""
    net.n, net.retention_s = 16, 20
    found_services(net, liars=1)
    teams = [TimedTeam(net, "fast", 500, 16_000), TimedTeam(net, "large", 3000, 400_000)]
    each(TimedTeam.start, teams)
    for epoch in range(1, turns + 1):
        before, (asker, *absent) = members(net), net.rng.sample(net.honest, 3)
        kind = ("rotate", "join", "leave")[(epoch - 1) % 3]
        if kind == "join":
            newcomer = admit_newcomer(net)
        else:
            net.must(kind, asker.home)
        each(Server.kill, absent)
        turn(net, epoch, net.rng.sample([it for it in net.honest if it not in absent], 6))
        each(Server.start, absent)
        if kind == "join":
            net.honest.append(newcomer)
        elif kind == "leave":
            net.honest.remove(asker)
            net.v.remove(asker)  # It is to end by itself.
            net.others.append(asker.process)
        wait_until_seated(net, net.honest, epoch + 1)
        after = members(net)
        assert (len(after - before), len(before - after)) == dict(rotate=(1, 1), join=(1, 0), leave=(0, 1))[kind]
    ends = [it.poll() for it in net.others]
    assert set(ends[:-1]) == {0} and not ends[-1], f"those who left have ended so: {ends}"
    return none_is_lost_or_late(net, teams, 5)
