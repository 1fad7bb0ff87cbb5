"""Cases on finding the validators after they have moved. cases.py runs them."""

import json
import shutil
import socket
from contextlib import ExitStack, suppress
from pathlib import Path
from time import sleep
from typing import Any

from kept_mail_cases import begin, change_validators, mailboxes, outlast
from net import Net, Server
from postman import Chain, until


def move(net: Net, servers: list[Server], proxy: int = 0) -> None:
    """One after the other, as operating.md says. Its URL then has a port that is `proxy` above its own."""
    for server in servers:
        server.kill()
        config, api = server.home / "config.toml", server.port
        mesh = api - (100 if api % 1000 < 500 else 500)
        net.must(
            "move",
            "--config",
            config,
            "--validator",
            f"{net.host}:{mesh + 3000}",
            "--api",
            f"http://{net.host}:{api + 3000 + proxy}",
        )
        for port in (api, mesh):
            config.write_text(config.read_text().replace(f":{port}", f":{port + 3000}"))
        server.port, server.command = api + 3000, [net.program, "validator", "--config", str(config)]
        server.start()
        until(
            "it votes",
            lambda it=server: ((net.ask(it, "/v1/status")["got"] or {}).get("validator") or {}).get("mode") == "voting",
        )
        sleep(4)  # Its files and the neighbouring epochs follow within two seconds.


def bring_up_to_date(net: Net, path: Path) -> None:
    genesis = json.loads(path.read_text())
    for member, server in zip(genesis["validators"], net.v, strict=True):
        member["api"] = f"http://{net.host}:{server.port}"
    path.write_text(json.dumps(genesis))


def finds_them(gateway: Server) -> bool:
    gateway.start()
    return bool(gateway.whole(30))


def restart_after_moves(net: Net) -> bool:
    """Once every validator has moved, a restarted gateway finds them, as does repair (P118; bugs 761 and 1502)."""
    begin(net)
    gateway, block = (bank := Chain(net, "bank", "")).gateway, bank.make(b"")
    for server in net.v:
        move(net, [server])
        assert server.whole()
    gateway.kill()
    assert finds_them(gateway)
    outlast(net, block)
    net.v[0].damage("delete", "mailboxes/*")
    return bool(until("the mailbox is back", lambda: mailboxes(net.v[0]), 30) == mailboxes(net.v[1]))


def genesis_after_more_moves(net: Net) -> bool:
    """A gateway goes by a current genesis although it remembers older moves (P118; bug 1740)."""
    begin(net)
    gateway = Chain(net, "bank", "").gateway
    for _ in range(2):
        for server in net.v:
            move(net, [server])
            assert server.whole()
        sleep(11)  # A running gateway has then asked for the last move.
        gateway.kill()
    bring_up_to_date(net, Path(net.genesis))
    return finds_them(gateway)


def command_after_more_moves(net: Net) -> bool:
    """So does an operator's command, with a validator's old file of moves (P118; bug 1940)."""
    begin(net)
    move(net, net.v)
    own = net.v[0]
    old = (own.data / "locations.json").read_bytes()
    assert len(json.loads(old)) == 4
    move(net, net.v)
    own.kill()
    (own.data / "locations.json").write_bytes(old)
    bring_up_to_date(net, own.home / "genesis.json")
    move(net, [own])
    return bool(net.ask(net.v[1], "/v1/change/locations")["got"][0]["body"]["number"] == 3)


def replay(net: Net, port: int, moves: Any) -> None:
    """A validator that gives these moves at once, and hangs up on all else."""
    body = json.dumps(moves).encode()

    def talk(connection: socket.socket) -> None:
        with connection, suppress(OSError):
            while connection.recv(65536).startswith(b"GET /v1/change/locations"):
                connection.sendall(b"HTTP/1.1 200 OK\r\ncontent-length: %d\r\n\r\n%s" % (len(body), body))

    with socket.create_server((net.host, port)) as listener:
        while True:
            net.thread(talk, listener.accept()[0])


def replayed_moves(net: Net) -> bool:
    """The nearest validator replays old moves to clients whose genesis is current (P32, P118; bug 1741)."""
    begin(net)
    gateway = Chain(net, "bank", "").gateway
    *honest, liar = net.v
    move(net, honest)
    old = net.ask(liar, "/v1/change/locations")["got"]
    net.run("far.py", net.host, 24600, 24100, 4, 40)
    move(net, honest, proxy=500)
    net.must("change", "status", "--genesis", net.genesis, "--save", "saved.json")
    shutil.copy(net.folder / "saved.json", net.genesis)
    liar.kill()
    net.thread(replay, net, liar.port, old)
    for _ in range(4):
        gateway.wipe()
        if not finds_them(gateway) or net.cli("chain", "show", "bank")["code"] != 0:
            return False
    return True


def moves_after_a_restore(net: Net) -> bool:
    """A gateway has an earlier epoch's block to take up, and only its own file tells of the moves (P89, P118;
    bug 1742)."""
    begin(net, 86400)
    bank, old = Chain(net, "bank", ""), list(net.v)

    def has_a_queued_block() -> bool:
        bank.insist("/blocks", bank.insist("/prepare", b"").body)
        bank.gateway.copy_disk()
        return any((bank.gateway.home / "copy/queue").glob("0*"))

    until("the backup has a queued block", has_a_queued_block)
    move(net, list(change_validators(net, dict(enumerate(old)), [0, 1, 2, 3], 2).values()))
    sleep(11)
    for server in (bank.gateway, *old):
        server.kill()
    bank.gateway.overlay(1)
    bank.gateway.start()
    sleep(5)
    for server in old:  # They have that block's proof.
        (server.data / "later-locations.json").unlink()
        server.start()
    return finds_them(bank.gateway) and bool(bank.make(b""))


def moves_after_a_crossing(net: Net, changes: int = 1) -> bool:
    """A gateway that has crossed is stopped while all new validators move (P118, P285; bug 1743)."""
    begin(net, 86400)
    bank, epochs = Chain(net, "bank", ""), [dict(enumerate(net.v))]
    for epoch in range(2, 2 + changes):
        epochs.append(change_validators(net, epochs[-1], [0, 1, 2, 3], epoch))
    until("it has crossed", (bank.gateway.data / f"epoch-{len(epochs)}").exists)
    bank.gateway.kill()
    for new in epochs[1:]:
        move(net, list(new.values()))
    return finds_them(bank.gateway) and bool(bank.make(b""))


def moves_after_two_crossings(net: Net) -> bool:
    """The same if only the epoch of its genesis file, which is two back, has stayed."""
    return moves_after_a_crossing(net, 2)


def silent_left_addresses(net: Net) -> bool:
    """A command finds the next epoch through the one old validator that has stayed (P118, P285; bug 1867)."""
    begin(net, 86400)
    net.register("a")
    movers, ports = net.v[:3], [it.port for it in net.v[:3]]
    change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3], 2)
    move(net, movers)
    with ExitStack() as silent:
        for port in ports:
            silent.enter_context(socket.create_server((net.host, port)))
        return all(net.cli("chain", "show", "a")["code"] == 0 for _ in range(16))


CASES = (
    *(restart_after_moves, genesis_after_more_moves, command_after_more_moves, replayed_moves),
    *(moves_after_a_restore, moves_after_a_crossing, moves_after_two_crossings, silent_left_addresses),
)
