"""What befalls an operator's service beside plain turns: lapses, moves, damage and revivals."""

import json
import shutil
import time

from acts import each
from mail_cases import is_sound
from net import Net, Server, at_once
from postman import until
from registry import case
from revivers import Team, meeting, must_migrate
from turn_cases import epoch_of, found_services, wait_until_seated


def begin(net: Net, retention_s: int) -> Team:
    net.n, net.retention_s = 4, retention_s
    found_services(net)
    return Team(net, "a", 500, 4000).start()


def has_gone_on(net: Net, team: Team) -> bool:
    team.moves_within(60)
    team.is_producing = False
    broken = team.finish([], 0)
    print(*broken[:10], sep="\n")
    return bool(is_sound(net) and not broken)


def keep_only_the_backup(server: Server) -> None:
    server.wipe()
    shutil.rmtree(server.home / "epochs")
    (server.home / "newest-genesis.json").unlink()


@case("long")
def services_after_a_lapse(net: Net) -> bool:
    """Two of four cannot found the next epoch, and say so. Once they can, a later adoption closes the old one."""
    team = begin(net, 600)
    for server in net.v[:2]:
        (server.home / "epochs").mkdir()
        (server.home / "epochs/2").touch()
    net.must("rotate", net.v[3].home)
    until("it says so", lambda: "cannot join the next epoch" in str(net.ask(net.v[0], "/v1/service")["got"]), 90)
    until("the adoption has lapsed", lambda: "has lapsed" in (net.v[3].home / "log").read_text(), 120)
    assert [epoch_of(net, it) for it in net.v] == [1] * 4
    for server in net.v[:2]:
        (server.home / "epochs/2").unlink()
    wait_until_seated(net, net.v, 2, 180)
    assert all(len(list(it.data.glob("epoch-*/"))) == 1 for it in net.v), "a lapsed epoch's data is left"
    return has_gone_on(net, team)


@case("long")
def a_service_moves_and_mends_its_files(net: Net) -> bool:
    """With two epochs, its folder and its ports change, and the live one's key and genesis are damaged."""
    team = begin(net, 600)
    net.must("rotate", net.v[1].home)
    wait_until_seated(net, net.v, 2)
    mover = net.v[0]
    mover.kill()
    old, config = mover.port, (mover.home / "config.toml").read_text()
    mover.home = mover.home.rename(net.folder / "moved")
    mover.data, mover.port, mover.command[-1] = mover.home / "data", 19500, str(mover.home)
    config = config.replace(f":{old}", ":19500").replace(f":{old - 100}", ":19000")
    (mover.home / "config.toml").write_text(config)
    url = f"http://{net.host}:19500"
    net.must("move", "--config", mover.home / "config.toml", "--validator", f"{net.host}:19000", "--api", url)
    mover.start()
    for epoch in (1, 2):
        path = f"/v1/change/locations?epoch={epoch}"
        until(f"epoch {epoch} has the move", lambda it=path: url in str(net.ask(net.v[2], it)["got"]))
    for name in ("validator.key", "genesis.json"):
        mover.kill()
        (mover.home / "epochs/2" / name).write_text("damaged")
        mover.start()
        until("it is written again", lambda it=name: "{" in text_of(mover, f"epochs/2/{it}"))
        wait_until_seated(net, [mover], 2)
    assert "starts fenced" not in (mover.home / "log").read_text() and not (net.folder / "v0").exists()
    return has_gone_on(net, team)


def text_of(server: Server, name: str) -> str:
    try:
        return str((server.home / name).read_text())
    except FileNotFoundError:
        return ""


@case("long")
def every_home_is_lost_in_turn(net: Net) -> bool:
    """Operators who go by `chunks_missing` lose no bundle of a closed epoch (bug 2845)."""
    team = begin(net, 600)
    team.moves_within(30)
    number = len(team.final)
    net.must("rotate", net.v[3].home)
    wait_until_seated(net, net.v, 2)
    for server in net.v[:3]:
        if server is not net.v[0]:
            shutil.copy(server.home / "newest-genesis.json", server.home / "genesis.json")
        keep_only_the_backup(server), server.start()
        until("it is whole", lambda it=server: missing(net, it) == 0, 60)
        assert net.ask(server, "/v1/service")["got"]["epochs"] == [1, 2]
        assert [missing(net, server, f"?epoch={epoch}") for epoch in (1, 2)] == [0, 0]
    net.v[3].kill()
    until("the bundle is served", lambda: team.check(net.v[0], "/bundle", number))
    return has_gone_on(net, team)


def missing(net: Net, server: Server, query: str = "") -> int:
    status = net.ask(server, f"/v1/status{query}")
    return int(status["got"]["validator"]["chunks_missing"]) if status["status"] == 200 else 1


def revive_services(net: Net) -> None:
    folder = meeting(net)
    told = at_once(lambda it: must_migrate(net, "join", "--config", it.home / "config.toml", "--folder", folder), net.v)
    assert len({json.dumps(it["account"]) for it in told}) == 1
    each(Server.start, net.v)
    until("all have gone on", lambda: all(epoch_of(net, it) == 3 for it in net.v))


@case("long")
def services_are_revived(net: Net) -> bool:
    """Two of four lose all but their backups after a turn. The revived epoch goes on, and turns again."""
    team = begin(net, 40)
    net.must("rotate", net.v[3].home)
    wait_until_seated(net, net.v, 2)
    team.moves_within(30)
    time.sleep(5)
    each(Server.kill, net.v)
    for server in net.v[:2]:
        keep_only_the_backup(server)
        shutil.copy(net.v[2].home / "epochs/2/genesis.json", server.home / "genesis.json")
    revive_services(net)
    team.moves_within(60)
    # The closed epoch shows it the way.
    keep_only_the_backup(net.v[3]), net.v[3].start()
    until("it has found the revival", lambda: epoch_of(net, net.v[3]) == 3 and net.v[3].process)
    # Bug 2847.
    time.sleep(12)
    assert not any("has long retired" in text_of(it, "log") for it in net.v)
    net.must("rotate", net.v[0].home)
    until("it has turned", lambda: all(epoch_of(net, it) == 4 for it in net.v), 180)
    team.moves_within(60)
    return bool(is_sound(net))


def turn_and_lose_half(net: Net, retention_s: int) -> tuple[Team, int]:
    """The closed epoch stops too, and nobody revives that. Gives the number of one of its blocks."""
    team = begin(net, retention_s)
    until("it has some blocks", lambda: len(team.final) > 10)
    number = len(team.final)
    net.must("rotate", net.v[3].home)
    wait_until_seated(net, net.v, 2)
    team.moves_within(30)
    time.sleep(5)
    each(Server.kill, net.v), each(keep_only_the_backup, net.v[:2])
    for server, name in zip(net.v, ("newest-genesis.json", "genesis.json"), strict=False):
        shutil.copy(net.v[2].home / "epochs/2/genesis.json", server.home / name)
    revive_services(net)
    return team, number


def epochs_of(net: Net, server: Server) -> list[int]:
    return list((net.ask(server, "/v1/service")["got"] or {}).get("epochs", ()))


def wait_until_whole(net: Net, server: Server) -> None:
    is_whole = lambda: missing(net, server) == 0 and net.ask(server, "/readyz")["status"] == 200  # noqa: E731
    until(f"{server.name} is whole and ready", is_whole, 150)


@case("long")
def a_closed_epoch_without_a_quorum(net: Net) -> bool:
    """Bug 2849. It serves and repairs, and operators who go by `chunks_missing` then lose none of its bundles."""
    team, number = turn_and_lose_half(net, 3600)
    routes = "/bundle", "/proof", "number", ""
    is_served = lambda at: all(team.check(at, route, number) for route in routes)  # noqa: E731
    until("its block is served", lambda: is_served(net.v[1]), 30)
    at_once(lambda it: wait_until_whole(net, it), net.v)
    assert all(epochs_of(net, it) == [1, 3] for it in net.v)
    # The reader would find that the revived epoch's own chunks are not rebuilt.
    team.is_producing = team.is_reading = False
    for server in net.v[2:]:
        keep_only_the_backup(server), server.start()
        wait_until_whole(net, server)
    assert all(at_once(is_served, net.v))
    print(*team.broken[:10], sep="\n")
    return bool(is_sound(net) and not team.broken)


@case("long")
def a_closed_epoch_without_a_quorum_ends(net: Net) -> bool:
    """No quorum tells it the time, so it ends once the revival has run for as long as a proof lives."""
    _, began = turn_and_lose_half(net, 40), net.now()
    until("it has ended", lambda: all(epochs_of(net, it) == [3] for it in net.v), 240)
    ends = [line for it in net.v for line in text_of(it, "log").splitlines() if "has long retired" in line]
    assert len(ends) == len(net.v) and net.now() - began > 80, ends
    # Bug 2848. Nobody runs its genesis's epoch any more, and the revival has a key that it does not know.
    keep_only_the_backup(net.v[2]), net.v[2].start()
    until("it has found the revival", lambda: epoch_of(net, net.v[2]) == 3)
    at_once(lambda it: wait_until_whole(net, it), net.v)
    return bool(is_sound(net))
