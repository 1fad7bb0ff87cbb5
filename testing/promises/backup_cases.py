"""What `migrate join` makes of backups, of disks that are away, and of a latecomer. cases.py runs them."""

import shutil
import subprocess
import time

import releases
from acts import each
from kept_mail_cases import change_validators
from net import LATTICE, Net, Server, at_once
from registry import case
from revived_service_cases import BACKUP, answer, begin, expect_served, keep_only, make_blocks, revive, stop, turn
from revivers import join, meeting, migrate
from turn_cases import wait_until_seated


def quorum_waits(net: Net, *kept: str) -> bool:
    """Three of four operators have only their backups and what is `kept`, and try to revive the epoch of those."""
    each(stop, net.v)
    options = "--folder", meeting(net, "closed"), "--absent", 1

    def waits(server: Server) -> bool:
        keep_only(server, *BACKUP, *kept)
        try:
            done = migrate(net, "join", "--config", server.home / "config.toml", *options, life_s=30)
        except subprocess.TimeoutExpired as late:
            return b"may have closed" in (late.stderr or b"")
        assert done.returncode == 0, done
        return False

    return all(at_once(waits, net.v[:3]))


@case("long")
def backups_of_a_revival_wait(net: Net) -> bool:
    """Bug 4480. They have all the files that an earlier revival wrote beside the key, and that epoch has closed."""
    begin(net, 30)  # After a revival, a turn waits for the retention.
    each(stop, net.v)
    revive(net, 2)
    notes = [it.name for it in net.v[0].home.glob("validator.key.*")]
    assert any("founded" in it for it in notes), notes
    turn(net, net.v, 3)
    return quorum_waits(net, "genesis-epoch-2.json", *notes)


@case("long")
def backups_of_version_4_wait(net: Net) -> bool:
    """Bug 4481. They are older than the hand-over to this release."""
    net.n, net.program = 4, str(releases.programs(4) / "lattice")
    net.found()
    net.program = LATTICE
    change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3], 2)
    return quorum_waits(net)


def restore_homes(net: Net) -> None:
    """The network turns. Three operators then put back copies of their whole homes and disks from before that."""
    begin(net)
    for server in net.v[:3]:
        stop(server)
        shutil.copytree(server.home, net.folder / f"copy-{server.name}")
        server.start()
        wait_until_seated(net, [server], 1)
    turn(net, net.v, 2)
    for server in net.v[:3]:
        stop(server)
        shutil.rmtree(server.home)
        (net.folder / f"copy-{server.name}").rename(server.home)


def try_to_join(net: Net, server: Server, *options: object, life_s: float = 120) -> str:
    """Gives the command's error, if any."""
    words = "join", "--config", server.home / "config.toml", "--folder", meeting(net), *options
    try:
        done = migrate(net, *words, life_s=life_s)
    except subprocess.TimeoutExpired:
        return "it waits"
    return done.stderr if done.returncode else ""


def all_learn_of_the_closing(net: Net) -> bool:
    return all("has closed" in it for it in at_once(lambda it: try_to_join(net, it, "--absent", 1), net.v[:3]))


@case("long")
def restored_homes_ask_the_network(net: Net) -> bool:
    """Bug 4521. The fourth operator's service still runs, alone."""
    restore_homes(net)
    return all_learn_of_the_closing(net)


@case("long")
def restored_homes_meet_a_later_epoch(net: Net) -> bool:
    """Bug 4521. The fourth operator has stopped, and has come to the same folder."""
    restore_homes(net)
    stop(net.v[3])
    assert try_to_join(net, net.v[3], life_s=20) == "it waits"
    return all_learn_of_the_closing(net)


@case("long", open_bug=4521)
def restored_homes_wait(net: Net) -> bool:
    """Nobody who knows of the closing can be heard (P327)."""
    restore_homes(net)
    stop(net.v[3])
    return all(at_once(lambda it: try_to_join(net, it, "--absent", 1), net.v[:3]))


def start_in_vain(net: Net, servers: list[Server]) -> None:
    each(Server.start, servers), time.sleep(10), each(stop, servers)


def mount(net: Net, server: Server) -> None:
    shutil.rmtree(server.data, ignore_errors=True)
    (net.folder / f"unmounted-{server.name}").rename(server.data)


@case("long")
def unmounted_disks_are_not_lost(net: Net) -> bool:
    """Bug 4520. The three disks that have the final blocks are whole, and not mounted. Their services start
    all the same (4740), and their operators are asked."""
    begin(net)
    blocks = make_blocks(net)
    each(stop, net.v)
    for server in net.v[1:]:
        server.data.rename(net.folder / f"unmounted-{server.name}")
        server.data.mkdir()
    start_in_vain(net, net.v)
    errors = at_once(lambda it: try_to_join(net, it, life_s=30), net.v)
    if errors[0] != "it waits" or not all("--disk-lost" in it for it in errors[1:]):
        return False
    for server in net.v[1:]:
        mount(net, server)
    return bool(revive(net, 2)["tips"]["notes"] == [3, list(blocks)[-1]])


@case("long")
def unmounted_disks_bring_their_chunks_later(net: Net) -> bool:
    """Bug 4520. Two disks suffice for the revival, and only one has the chunks. The others' operators join again."""
    begin(net)
    blocks = make_blocks(net)
    each(stop, net.v)
    for server in net.v[2:]:
        server.data.rename(net.folder / f"unmounted-{server.name}")
    start_in_vain(net, net.v[2:3])
    revive(net, 2)
    for server in net.v[2:]:
        stop(server)
        mount(net, server)
        assert not try_to_join(net, server)
        server.start()
    expect_served(net, blocks)
    return True


@case("long")
def a_latecomer_leaves_the_stopped_epoch(net: Net) -> bool:
    """Bug 4482. Its service has found the revival before its operator runs `migrate join` (P601)."""
    begin(net)
    each(stop, net.v)
    options, late = ("--folder", meeting(net), "--absent", 1), net.v[3]
    at_once(lambda it: join(net, it, *options), net.v[:3])
    each(Server.start, net.v)
    wait_until_seated(net, net.v, 2)
    if 1 in answer(late, "/v1/service")["epochs"]:
        return False
    stop(late)
    join(net, late, *options)
    late.start()
    wait_until_seated(net, [late], 2)
    time.sleep(10)
    return 1 not in answer(late, "/v1/service")["epochs"]
