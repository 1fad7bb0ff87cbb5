"""A network of this release stops for good, and `lattice migrate` revives it. cases.py runs them."""

import contextlib
import json
import shutil
import subprocess
import time

from acts import each
from halt_cases import all_halt, back_up, restore
from kept_mail_cases import begin, change_validators, has_inherited_a_proof, mailboxes, outlast
from mail_cases import is_sound
from net import LATTICE, Net, Server, at_once
from postman import Chain, sending, until
from registry import case
from revivers import Team, contents, meeting, migrate, must_migrate, revive


def two_teams(net: Net) -> list[Team]:
    return [Team(net, "fast", 500, 16_000).start(), Team(net, "large", 3000, 400_000).start()]


def have_kept_all(net: Net, teams: list[Team], servers: list[Server], each_asked: int = 6) -> bool:
    broken = [line for team in teams for line in team.finish(servers, each_asked)]
    print(*broken[:10], sep="\n")
    alarms = [it.name for it in servers if net.ask(it, "/v1/status")["got"]["validator"]["alarms"]]
    return bool(is_sound(net) and not broken and not alarms)


def has_stopped(teams: list[Team], for_s: float) -> bool:
    before = [len(team.final) for team in teams]
    time.sleep(for_s)
    return before == [len(team.final) for team in teams]


@case("landing")
def rolled_back(net: Net) -> bool:
    """Bug 36. Three of seven lose their last 0.2 s of writes, as when a zone's storage fails over to a replica.

    Gateways, producers and readers run throughout, and nobody tells them of the revival."""
    net.found(slow_ms=50)
    teams, zone = two_teams(net), net.v[:3]
    time.sleep(15)
    each(Server.pause, zone), time.sleep(0.05)
    each(lambda it: shutil.copytree(it.data, it.home / "copy"), zone)
    each(Server.resume, zone), time.sleep(0.2)
    each(Server.roll_back, zone), each(Server.start, zone)
    time.sleep(5)
    assert has_stopped(teams, 5), "the network has not stopped, so this shows nothing"

    each(Server.kill, net.v)
    old = [it.data for it in net.v]
    before, (account, _) = contents(*old), revive(net, net.v)
    assert contents(*old) == before and not account["lacks_relay_blocks"] and not account["reverted"], account
    each(Server.start, net.v), time.sleep(3)
    teams[0].moves_within(30)
    return have_kept_all(net, teams, net.v)


@case("landing")
def revived_from_backups(net: Net) -> bool:
    """Every disk is old, so they halt, and only teams can prove the newest blocks final. One operator comes late."""
    net.n = 4
    net.found()
    team = Team(net, "fast", 200, 1000)
    for _ in range(3):
        team.post()
    until("it is final", lambda: net.ask(team.gateway, "/v1/chains/fast/final/3?wait_ms=5000")["status"] == 200)
    back_up(net)
    net.register("late")
    (net.folder / "bundle").write_bytes(b"\0\0")
    assert net.cli("submit", "late", "bundle", "--key", "a.key", "--proof", "late.json")["code"] == 0
    for _ in range(4):
        team.post()
    until("it is final", lambda: net.ask(team.gateway, "/v1/chains/fast/final/7?wait_ms=5000")["status"] == 200)
    time.sleep(2)
    restore(net, net.v)
    all_halt(net)
    each(Server.kill, net.v)

    at = "--genesis", net.genesis, "--folder", meeting(net)
    assert must_migrate(net, "prove", *at, team.gateway.data, "late.json") == dict(fast=7, late=1)
    account, _ = revive(net, net.v[:3], "--absent", 1)
    assert account["tips"]["fast"] == [7, team.taken[7]] and account["lacks_relay_blocks"], account
    assert account["without_owner"] == account["without_rules"] == ["late"] and account["tips"]["late"][0] == 1
    status = must_migrate(net, "status", *at)
    assert status == dict(missing=[3], is_chosen=True, account=account), status
    assert revive(net, net.v[3:])[0] == account

    each(Server.start, net.v)
    team.post()
    eighth = "/v1/chains/fast/final/8?wait_ms=5000"
    proof = until("it is final", lambda: net.ask(team.gateway, eighth)["got"].get("header"))
    late = net.ask(net.v[3], "/v1/chains/late")["got"]
    assert late["suspended"] and late["final"]["number"] == 1 and late["owner"] == net.keys["registrar"], late
    # Their chunks went with the disks, and that is said without waiting.
    assert net.ask(net.v[0], f"/v1/blocks/{team.taken[5]}/bundle")["status"] in (404, 410)
    return bool(proof["parent"] == team.taken[7] and proof["head"] == team.heads[8] and is_sound(net))


@case("landing")
def revived_after_a_fork(net: Net) -> bool:
    """Restored validators have finalized rivals. The longer history wins, and every block that loses is named."""
    net.n = 4
    net.found()
    chains = dict(first=(3, 1), second=(1, 2))  # How many blocks each has before the restoring, and after it.
    for chain in chains:
        net.register(chain)
    back_up(net)

    def history(era: int) -> dict[str, list[str]]:
        (net.folder / "bundle").write_bytes(bytes([0, 0, era]))
        submit = lambda chain: net.cli("submit", chain, "bundle", "--key", "a.key", "--proof", f"{chain}-{era}.json")  # noqa: E731
        return {chain: [submit(chain)["got"]["id"] for _ in range(counts[era])] for chain, counts in chains.items()}

    before = history(0)
    restore(net, net.v)
    assert all(it.whole() for it in net.v)
    after = history(1)
    each(Server.kill, net.v)
    must_migrate(net, "prove", "--genesis", net.genesis, "--folder", meeting(net), "first-0.json", "second-0.json")
    account, _ = revive(net, net.v)
    assert account["tips"] == dict(first=[3, before["first"][2]], second=[2, after["second"][1]]), account
    assert account["reverted"] == [["first", 1, after["first"][0]], ["second", 1, before["second"][0]]], account
    each(Server.start, net.v)
    assert all(it.whole() for it in net.v)
    assert net.ask(net.v[0], "/v1/chains/first/final/1")["status"] in (404, 410), "a block that lost is called final"
    assert net.ask(net.v[0], "/v1/chains/second/final/1")["got"]["ruling"]["block"] == after["second"][0]
    return bool(net.cli("submit", "first", "bundle", "--key", "a.key")["got"]["number"] == 4)


def submit(net: Net, chain: str) -> str:
    """Gives the final block's id, and leaves its proof in CHAIN.json."""
    (net.folder / "bundle").write_bytes(b"\0\0")
    return str(net.cli("submit", chain, "bundle", "--key", "a.key", "--proof", f"{chain}.json")["got"]["id"])


def expect_to_wait(net: Net, validators: list[Server], folder: str = "revival") -> None:
    def waits(it: Server) -> None:
        with contextlib.suppress(subprocess.TimeoutExpired):
            words = "join", "--config", it.home / "config.toml", "--folder", meeting(net, folder)
            raise AssertionError(migrate(net, *words, life_s=3 * len(validators)))

    at_once(waits, validators)


def refusal_to_start(config: object) -> str:
    done = subprocess.run([LATTICE, "validator", "--config", str(config)], capture_output=True, text=True, timeout=20)
    assert done.returncode, done
    return done.stderr


@case("landing")
def a_reviver_never_returns(net: Net) -> bool:
    """A key may return to its epoch until it has voted for a successor, and a second revival works too."""
    net.n = 4
    net.found()
    team, first = Team(net, "fast", 300, 1000).start(), net.v[0]
    config, joining = first.home / "config.toml", ("--folder", meeting(net))
    assert "stop the validator first" in migrate(net, "join", "--config", config, *joining).stderr
    shutil.copy(config, first.home / "spare.toml")
    first.kill()
    try:
        raise AssertionError(migrate(net, "join", "--config", config, *joining, life_s=3))
    except subprocess.TimeoutExpired:
        assert "lattice migrate" in refusal_to_start(config)
        assert "has left" in refusal_to_start(first.home / "spare.toml")
    must_migrate(net, "withdraw", "--config", config)
    first.start()
    assert first.whole()

    for folder in ("revival", "again"):
        team.moves_within(30)
        each(Server.kill, net.v)
        net.v[3].wipe()
        revive(net, net.v, folder=folder, crashing=2)
        each(Server.start, net.v)
    assert "has left" in refusal_to_start(first.home / "spare.toml")
    assert "never vote" in migrate(net, "withdraw", "--config", first.home / "spare.toml").stderr
    team.moves_within(30)
    return have_kept_all(net, [team], net.v, 10)


def expect_anchored(net: Net, server: Server, genesis: str) -> None:
    """The newest genesis alone takes the proof of the first block."""
    proof = until("it is served", lambda: net.ask(server, "/v1/chains/fast/final/1")["got"].get("anchor") and server)
    (net.folder / "first.json").write_text(json.dumps(net.ask(proof, "/v1/chains/fast/final/1")["got"]))
    net.must("verify", "--genesis", genesis, "first.json")


@case("long")
def revivals_and_changes(net: Net) -> bool:
    """A revived epoch hands its chains over, and its successor is revived. The one that has closed cannot be."""
    net.n = 4
    net.found()
    team, old = Team(net, "fast", 300, 1000).start(), list(net.v)
    team.moves_within(30)
    each(Server.kill, old)
    _, genesis = revive(net, old)
    each(Server.start, old)
    team.moves_within(30)
    expect_anchored(net, old[0], genesis)

    shutil.copy(genesis, old[0].home / "genesis.json")
    new = list(change_validators(net, dict(enumerate(old)), [0, 1, 2, 3, 4], 2).values())
    team.moves_within(30)
    for server in new:
        until("it has inherited", (server.data / "inherited.json").exists)
    each(Server.kill, net.v)
    closed = "--config", old[0].home / "config.toml", "--folder", meeting(net, "closed")
    refusal = migrate(net, "join", *closed, life_s=20)
    assert "has closed" in refusal.stderr, refusal

    new[0].wipe()
    account, genesis = revive(net, new, folder="again")
    assert not account["lacks_relay_blocks"] and not account["reverted"], account
    each(Server.start, new)
    team.moves_within(30)
    # Bug 2603. The closed epoch has the first blocks, and nobody may deny them while it is down.
    routes = "/bundle", "/proof", "number", ""
    at_once(lambda route: [team.check(it, route, 1) for it in (new[0], new[1], team.gateway)], routes)
    each(Server.start, old)
    assert all(it.whole() for it in old)
    team.moves_within(30)
    assert all(team.check(team.gateway, route, 1) for route in routes)
    return have_kept_all(net, [team], new, 20)


@case("landing")
def revived_after_a_withdrawal(net: Net) -> bool:
    """Bug 2600. One operator joins, withdraws and votes on. Later only its disk has the newest final block."""
    net.n = 4
    net.found()
    net.register("a")
    first, config = net.v[0], net.v[0].home / "config.toml"
    first.kill()
    expect_to_wait(net, [first])
    # A liar shows the first report again, in another folder.
    shutil.copytree(meeting(net), net.folder / "copied")
    must_migrate(net, "withdraw", "--config", config)
    assert must_migrate(net, "status", "--genesis", net.genesis, "--folder", meeting(net))["missing"] == [0, 1, 2, 3]
    first.start()
    assert first.whole()
    back_up(net)
    block = submit(net, "a")
    until("it is known", lambda: net.ask(first, f"/v1/blocks/{block}/proof")["status"] == 200), time.sleep(1)
    each(Server.kill, net.v), each(Server.roll_back, net.v[1:])
    expect_to_wait(net, net.v[1:], "copied")
    account, _ = revive(net, net.v, folder="copied")
    return bool(account["tips"]["a"] == [1, block] and not account["reverted"])


@case("landing")
def no_second_successor(net: Net) -> bool:
    """Bug 2601. A closed epoch's validators come back from backups that are older than the change."""
    net.n = 4
    net.found()
    net.register("a")
    old = list(net.v)
    back_up(net)
    submit(net, "a")
    change_validators(net, dict(enumerate(old)), [0, 1, 2, 3], 2)
    submit(net, "a")
    each(Server.kill, net.v), each(Server.roll_back, old)
    folder = "--folder", meeting(net)

    def refusals(*options: str) -> list[str]:
        words = "join", *folder, *options, "--config"
        return at_once(lambda it: migrate(net, *words, it.home / "config.toml", life_s=20).stderr, old)

    assert all("has endorsed a change" in it for it in refusals())
    # Their homes may be as old as their disks. One team's proof is then enough.
    assert "has closed" in migrate(net, "prove", "--genesis", net.genesis, *folder, "a.json").stderr
    assert all("has closed" in it for it in refusals("--change-failed"))
    return all(must_migrate(net, "withdraw", "--config", it.home / "config.toml") for it in old)


@case("alone")
def forty_of_a_hundred(net: Net) -> bool:
    """Forty of 100 validators lose their disks at once, under load."""
    net.n, net.checkers = 100, 1
    net.found(pace_ms=500)
    teams = two_teams(net)
    time.sleep(45)
    lost = net.rng.sample(net.v, 40)
    at_once(Server.kill, lost, 40), each(Server.wipe, lost), each(Server.start, lost)
    time.sleep(10)
    assert has_stopped(teams, 10) and all(team.final for team in teams), "the network has not stopped"

    each(Server.kill, net.v)
    began, (account, _) = time.monotonic(), revive(net, net.v)
    print(f"the revival took {time.monotonic() - began:.1f} s")
    assert not account["lacks_relay_blocks"] and not account["reverted"], account
    each(Server.start, net.v)
    teams[0].moves_within(90)
    return have_kept_all(net, teams, net.v, 2)


@case("long")
def revived_before_its_copies(net: Net) -> bool:
    """An epoch stops before it has copied an idle chain's proof and mailbox from the one before."""
    begin(net, retention_s=30)
    bank, _ = Chain(net, "bank", ""), Chain(net, "shop", "")
    outlast(net, bank.make(sending([("shop", b"payment")])))
    bank.gateway.wipe()
    [kept] = mailboxes(net.v[0])
    new = list(change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3], 2).values())
    for server in new:
        server.kill()
        shutil.rmtree(server.data / "mailboxes", ignore_errors=True)
        (server.data / "inherited.json").unlink(missing_ok=True)
    revive(net, new)
    each(Server.start, new)
    until("the mailbox is inherited", lambda: all(mailboxes(it) == [kept] for it in new), 30)
    until("so is the tip's proof", lambda: all(map(has_inherited_a_proof, new)), 30)
    return is_sound(net)
