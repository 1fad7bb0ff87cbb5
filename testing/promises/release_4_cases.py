"""The landing check's ways from version 4, by the steps of docs/upgrading.md. cases.py runs them."""

import fcntl
import shutil
import subprocess
import tempfile
from pathlib import Path

import releases
import town
from acts import each
from kept_mail_cases import change_validators
from mail_cases import is_sound
from net import LATTICE, Net, Server
from registry import case
from revivers import contents, meeting, must_migrate, revive
from upgrade_cases import expect_export, move, outlives_the_validators


@case("landing")
def recorded_4_is_revived(net: Net) -> bool:
    """The folders that dbfcd1be's programs left when they were killed are exported, and go on (bugs 4016, 4017)."""
    with open(Path(tempfile.gettempdir()) / f"lattice-{town.RECORDED_HOST}.lock", "w") as own_host:
        fcntl.flock(own_host, fcntl.LOCK_EX)
        known = town.unpack(net)
        old, stopped = [it.data for it in net.v], net.v[0].home / "genesis.json"
        before, tips = contents(*old), dict(bank=1, east=2, shop=1, west=1)
        assert expect_export(net, stopped, old) == tips
        young = shutil.copytree(old[0], net.folder / "young", ignore=shutil.ignore_patterns("log-snapshots"))
        assert expect_export(net, stopped, [young]) == tips, "the relay blocks alone show the closing"
        proving = "prove", "--genesis", stopped, "--folder", meeting(net)
        assert must_migrate(net, *proving, *(it.data for it in net.gateways)) == tips
        account, genesis = revive(net, net.v)
        assert {chain: tip[0] for chain, tip in account["tips"].items()} == tips and not account["reverted"], account
        each(Server.start, net.v)
        assert all(it.whole() for it in net.v)
        each(lambda it: move(it, Path(genesis), 4), net.gateways)
        held = outlives_the_validators(town.expect_all(net, known, Path(genesis), net.v[0]))
        each(Server.kill, net.gateways)
        return held and contents(*old) == before


@case("upgrade")
def running_4_hands_over(net: Net) -> bool:
    """dbfcd1be's validators hand over. Its verifier takes the new proofs, and its gateway no new folder."""
    net.n, net.program = 4, (old := str(releases.programs(4) / "lattice"))
    net.found()
    known = town.settle(net)
    net.program, genesis = LATTICE, net.folder / "new.json"
    new = change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3], 2)
    net.must("change", "status", "--genesis", net.genesis, "--save", genesis)
    lines = [list(it.command) for it in net.gateways]
    each(lambda it: move(it, genesis, 4), net.gateways)
    bank = town.expect_all(net, known, genesis, new[0])
    net.program = old
    bank.expect_all_at_the_gateway()
    held = is_sound(net)
    net.gateways[0].kill()
    refusal = subprocess.run(lines[0], capture_output=True, text=True, timeout=60)
    assert refusal.returncode == 1 and "format version 5" in refusal.stderr, refusal
    return bool(held)
