"""Cases on readers for whom the chain moves on while a request is on its way. cases.py runs them."""

import contextlib
import json
import select
import socket
import subprocess
from pathlib import Path
from typing import Any

from acts import bring_back
from gateway_cases import post, update
from kept_mail_cases import begin
from net import Net, Server
from postman import until
from registry import case


def rules(net: Net, server: Server, query: str) -> Any:
    """The module, or the code of a lasting refusal."""

    def answer() -> Any:
        asked = net.ask(server, f"/v1/chains/a/rules?{query}")
        return asked["status"] and not asked["retry_after"] and asked["got"]

    got = until(f"{server.name} answers {query}", answer)
    return got.get("code") or got["module"]


@case("landing")
def rules_go_by_their_hash(net: Net) -> bool:
    """Also for a block that has just become final, and never others (bugs 4009, 4010, 4024, 4036 and 4222)."""
    begin(net, 86400)
    net.register("a")
    plain, archiving = net.gateway("a", "b"), net.gateway("a", options=("--archive", str(net.folder / "archive")))
    hashes, modules = [], []
    for number in (1, 2, 3):
        if number > 1:
            (net.folder / "archive/rules" / hashes[-1]).write_text("damaged, just before the validators forget them")
            update(net, "upgrade", "a", net.module(number), "--key", "owner.key")
        hashes.append(net.ask(net.v[0], "/v1/chains/a")["got"]["rules"])
        modules.append(rules(net, net.v[0], ""))
        until("the archive has the rules", (net.folder / "archive/rules" / hashes[-1]).exists)
        assert post(net, archiving, b"block %d" % number, "wait=final")["header"]["rules"] == hashes[-1]
        assert rules(net, archiving, f"number={number}") == modules[-1]
    assert len(set(modules)) == 3
    files = {net.folder / "archive/rules" / it: module for it, module in zip(hashes, modules, strict=True)}
    until("the files are mended", lambda: all(module in file.read_text() for file, module in files.items()))

    for server in [*net.v, plain]:
        assert net.ask(server, "/v1/chains/a/final/3?wait_ms=20000")["status"] == 200
        assert rules(net, server, f"number=3&hash={hashes[2]}") == modules[2]
        assert rules(net, server, "number=3") == "stale"
        assert [rules(net, server, f"hash={it}") for it in (hashes[0], "0" * 64)] == ["wrong-rules"] * 2
    assert [rules(net, archiving, f"hash={it}") for it in (hashes[0], "0" * 64)] == [modules[0], "wrong-rules"]

    plain.kill()
    (plain.home / "archive").mkdir()
    (plain.home / "archive/import").symlink_to(net.folder / "archive")
    plain.command = ["env", "--chdir", str(plain.home), *plain.command, "--archive", "archive"]
    bring_back([plain])
    return [rules(net, plain, f"number={number}") for number in (1, 2, 3)] == modules


def relay_pages(net: Net, listener: socket.socket, port: int) -> None:
    """Passes on all requests but those for single proofs."""

    def pump(near: socket.socket) -> None:
        with contextlib.suppress(OSError), near, socket.create_connection((net.host, port)) as far:
            while True:
                ready = select.select([near, far], [], [])[0][0]
                if not (data := ready.recv(1 << 16)) or (ready is near and b"/final/" in data):
                    return
                (far if ready is near else near).sendall(data)

    while True:
        net.thread(pump, listener.accept()[0])


@case("landing")
def a_watch_catches_up_by_pages(net: Net) -> bool:
    """It needs no round trip for each block (bug 4008)."""
    begin(net, 86400)
    net.register("a", interval_ms=50)
    gateway = net.gateway("a")
    blocks = [post(net, gateway, b"block %d" % number, "")["id"] for number in range(12)]
    for server in net.v:
        until("it has all", lambda at=server: net.ask(at, "/v1/chains/a/final/12?wait_ms=5000")["status"] == 200)
        net.thread(relay_pages, net, socket.create_server((net.host, server.port - 200)), server.port)
    (genesis := net.folder / "relayed.json").write_text(Path(net.genesis).read_text().replace(":1810", ":1790"))
    command = [net.program, "watch", "a", "--after=1", "--count=10", "--json", f"--genesis={genesis}"]
    lines = subprocess.run(command, stdout=subprocess.PIPE, timeout=60, check=True).stdout.splitlines()
    return [json.loads(line)["id"] for line in lines] == blocks[1:11]
