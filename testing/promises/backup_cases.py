"""What `migrate join` makes of backups, of disks that are away, and of a latecomer. cases.py runs them."""

import subprocess
import time

import releases
from acts import each
from kept_mail_cases import change_validators
from net import LATTICE, Net, Server, at_once
from registry import case
from revived_service_cases import BACKUP, answer, begin, keep_only, make_blocks, revive, stop, turn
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


@case("long", open_bug=4521)
def restored_homes_wait(net: Net) -> bool:
    """Copies of whole homes from before a turn have the notebook of the founding, and no endorsement (P327)."""
    begin(net)
    turn(net, net.v, 2)
    return quorum_waits(net, "notebook")


@case("long", open_bug=4520)
def unmounted_disks_are_not_lost(net: Net) -> bool:
    """The three disks that have the final blocks are whole, and not mounted. No revival goes on without those."""
    begin(net)
    make_blocks(net)
    each(stop, net.v)
    for server in net.v[1:]:
        server.data.rename(net.folder / f"unmounted-{server.name}")
        server.data.mkdir()

    def goes_on(server: Server) -> bool:
        words = "join", "--config", server.home / "config.toml", "--folder", meeting(net)
        try:
            return migrate(net, *words, life_s=60).returncode == 0
        except subprocess.TimeoutExpired:
            return False

    return not any(at_once(goes_on, net.v))


@case("long", open_bug=4482)
def a_latecomer_leaves_the_stopped_epoch(net: Net) -> bool:
    """Its service has found the revival before its operator runs `migrate join` (P601)."""
    begin(net)
    each(stop, net.v)
    options, late = ("--folder", meeting(net), "--absent", 1), net.v[3]
    at_once(lambda it: join(net, it, *options), net.v[:3])
    each(Server.start, net.v)
    wait_until_seated(net, net.v, 2)
    stop(late)
    join(net, late, *options)
    late.start()
    wait_until_seated(net, [late], 2)
    time.sleep(10)
    return 1 not in answer(late, "/v1/service")["epochs"]
