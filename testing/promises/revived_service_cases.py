"""Services meet revivals with homes that have moved, are restored, or have missed a turn. cases.py runs them."""

import hashlib
import shutil
import signal
import subprocess
from typing import Any

from acts import each
from net import Net, Server, at_once
from postman import ZERO, until
from registry import case
from revivers import meeting, migrate, must_migrate
from turn_cases import found_services, wait_until_seated

BACKUP = "genesis.json", "config.toml", "validator.key", "next.key"
HARNESS = "log", "faults", "programs"


def begin(net: Net, retention_s: int = 1200) -> None:
    net.n, net.retention_s = 4, retention_s
    found_services(net)
    net.register("notes")


def stop(server: Server) -> None:
    server.kill(signal.SIGTERM)
    server.outlast_children()


def keep_only(server: Server, *names: str) -> None:
    for path in server.home.iterdir():
        if path.name not in (*names, *HARNESS):
            shutil.rmtree(path) if path.is_dir() else path.unlink()


def turn(net: Net, servers: list[Server], epoch: int) -> None:
    net.must("rotate", servers[-1].home)
    wait_until_seated(net, servers, epoch, 200)


def answer(server: Server, path: str, body: bytes | None = None) -> Any:
    return until(path, lambda: (it := server.net.ask(server, path, body))["status"] == 200 and it["got"])


def make_blocks(net: Net) -> dict[str, bytes]:
    """Gives their bundles by their ids. The first validator is stopped, so each of the others has its chunks."""
    stop(net.v[0])
    gateway, blocks, parent = net.gateway("notes"), {}, ZERO
    for number in range(3):
        bundle = b"\0\0%d" % number * 1000
        parent = answer(gateway, f"/v1/chains/notes/blocks?parent={parent}&wait=final", bundle)["id"]
        blocks[parent] = bundle
    each(lambda it: answer(it, f"/v1/blocks/{parent}/proof"), net.v[1:])
    stop(gateway)
    return blocks


def revive(net: Net, epoch: int) -> Any:
    words = "join", "--folder", meeting(net), "--config"
    account = at_once(lambda it: must_migrate(net, *words, it.home / "config.toml"), net.v)[0]["account"]
    each(Server.start, net.v)
    wait_until_seated(net, net.v, epoch)
    return account


def expect_served(net: Net, blocks: dict[str, bytes]) -> None:
    def is_served(server: Server, block: str) -> bool:
        got = net.ask(server, f"/v1/blocks/{block}/bundle")
        return bool(got.get("sha256") == hashlib.sha256(blocks[block]).hexdigest())

    until("all serve all", lambda: all(is_served(server, block) for server in net.v for block in blocks))


def data_folders(server: Server) -> set[str]:
    return {it.name for it in server.data.glob("epoch-*") if it.is_dir()}


@case("landing")
def moved_homes_are_revived(net: Net) -> bool:
    """After a turn two disks are lost, and two have moved (bug 4247). Then one of those loses its home (4242)."""
    begin(net)
    turn(net, net.v, 2)
    blocks, (moved_home, moved_disk) = make_blocks(net), net.v[2:]
    each(stop, net.v)
    for server in net.v[:2]:
        shutil.rmtree(server.data)
    moved_home.home = moved_home.home.rename(net.folder / "moved-home")
    moved_home.command[-1], moved_home.data = str(moved_home.home), moved_home.home / "data"
    moved_disk.data, config = moved_disk.data.rename(net.folder / "moved-disk"), moved_disk.home / "config.toml"
    config.write_text(config.read_text().replace('data = "data"', f'data = "{moved_disk.data}"'))
    assert revive(net, 3)["tips"]["notes"] == [3, list(blocks)[-1]]
    expect_served(net, blocks)

    before = data_folders(moved_disk)
    stop(moved_disk)
    keep_only(moved_disk, *BACKUP)
    moved_disk.start()
    wait_until_seated(net, [moved_disk], 3)
    return data_folders(moved_disk) <= before


@case("long")
def a_missed_turn_is_revived(net: Net) -> bool:
    """Bug 4252. Its operator puts the stopped epoch's genesis in place of its own, and its first data still counts."""
    begin(net)
    blocks, late = make_blocks(net), net.v[3]
    net.v[0].start()
    wait_until_seated(net, net.v, 1)
    stop(late)
    turn(net, net.v[:3], 2)
    each(stop, net.v)
    for server in net.v[:2]:
        shutil.rmtree(server.data)
    shutil.copy(net.v[2].home / "epochs/2/genesis.json", late.home / "genesis.json")
    revive(net, 3)
    expect_served(net, blocks)
    return not any(it.startswith("epoch-1") for it in data_folders(late))


@case("long")
def backups_revive_no_closed_epoch(net: Net) -> bool:
    """Bug 4243. A quorum restores backups that name the first epoch. They wait, say why, and can withdraw."""
    begin(net)
    turn(net, net.v, 2)
    each(stop, net.v)

    def waits(server: Server) -> bool:
        keep_only(server, *BACKUP)
        config = "--config", server.home / "config.toml"
        try:
            return not migrate(net, "join", *config, "--folder", meeting(net), "--absent", 1, life_s=15)
        except subprocess.TimeoutExpired as late:
            said = (late.stderr or b"").decode()
        return "may have closed" in said and "LOST" in said and bool(must_migrate(net, "withdraw", *config))

    return all(at_once(waits, net.v[:3]))


@case("long")
def first_genesis_after_a_revival(net: Net) -> bool:
    """Bug 4251. A turn, a revival and a turn later, it still leads commands and a restored home to the network."""
    begin(net, 60)
    turn(net, net.v, 2)
    each(stop, net.v)
    revive(net, 3)
    turn(net, net.v[:3], 4)
    stop(own := net.v[0])
    keep_only(own, *BACKUP)
    own.start()
    wait_until_seated(net, [own], 4, 20)
    return bool(net.cli("chain", "show", "notes", timeout=20)["code"] == 0)
