"""Cases in which all validators go back to their backups of one moment (R22)."""

import json
import subprocess
from contextlib import suppress
from time import sleep
from typing import Any
from urllib.request import urlopen

from acts import each
from failover_cases import post, standby_of
from net import Net, Server
from postman import until
from registry import case
from trust_cases import begin


def back_up(net: Net) -> None:
    each(Server.kill, net.v)
    each(Server.copy_disk, net.v)
    each(Server.start, net.v)
    until("all vote", lambda: all(mode(net, v) == "voting" for v in net.v))


def restore(net: Net, servers: list[Server]) -> None:
    each(Server.kill, net.v)
    each(Server.roll_back, servers)
    each(Server.start, servers)


def metrics(net: Net, server: Server) -> str:
    with suppress(OSError), urlopen(f"http://{net.host}:{server.port}/metrics", timeout=5) as answer:
        return str(answer.read().decode())
    return ""


def has_halted(net: Net, server: Server) -> bool:
    """By its metric, its probe and its log."""
    return (
        "\nlattice_halted 1\n" in metrics(net, server)
        and net.ask(server, "/readyz")["status"] == 503
        and any("ERROR" in line and "HALTED" in line for line in (server.home / "log").read_text().splitlines())
    )


def all_halt(net: Net) -> None:
    until("all have halted", lambda: all(has_halted(net, v) for v in net.v), 30)


def mode(net: Net, server: Server) -> str:
    return str(((net.ask(server, "/v1/status")["got"] or {}).get("validator") or {}).get("mode"))


def submit(net: Net, name: str, limit_s: int) -> int | None:
    """The number of a block of `pay` whose proof verifies. No gateway knows of it."""
    (net.folder / name).write_bytes(b"\0\0" + name.encode())
    command = [net.program, "submit", "pay", name, "--key", "a.key", "--genesis", net.genesis, "--proof", f"{name}.json"]
    try:
        subprocess.run(command, cwd=net.folder, capture_output=True, timeout=limit_s, check=True)
    except subprocess.SubprocessError:
        return None
    net.must("verify", "--genesis", net.genesis, f"{name}.json")
    return int(json.loads((net.folder / f"{name}.json").read_text())["header"]["number"])


def stands_by(net: Net, gateway: Server, block: Any) -> bool:
    """Whether it gives no tip before this final block, and no denial of it."""
    paths = [f"/v1/blocks/{block['id']}{part}" for part in ("", "/proof", "/bundle")]
    answers = [net.ask(gateway, path) for path in ("/v1/chains/a", f"/v1/chains/a/final/{block['number']}", *paths)]
    tip, status = answers[0]["got"].get("final"), answers[2]["got"].get("stage", "final")
    print("the gateway says:", [it["status"] for it in answers], tip)
    return all(it["status"] in (200, 503) for it in answers) and status == "final" and (not tip or tip["id"] == block["id"])


@case("landing")
def all_restored(net: Net) -> bool:
    """All are put back, as after a failed upgrade. A gateway stops them before a block has a sibling (P6, P36, P44; bug 2381)."""
    gateway, parent = begin(net)
    net.register("pay")
    back_up(net)
    first = submit(net, "first", 30)
    block = post(net, gateway, parent, 2)["got"]
    assert first == 1 and net.ask(gateway, "/v1/chains/a")["got"]["final"]["id"] == block["id"]
    sleep(10)
    restore(net, net.v)
    second, end = None, net.now() + 12
    while not second and net.now() < end:
        second = submit(net, "second", 10)
    print("the second block:", second, "modes:", [mode(net, v) for v in net.v])
    if not stands_by(net, gateway, block) or second:
        return False
    all_halt(net)
    # Nobody is left to show them anything.
    gateway.kill()
    each(Server.kill, net.v)
    each(Server.start, net.v)
    all_halt(net)
    gateway.start()
    until("the gateway listens", lambda: net.ask(gateway, "/healthz")["status"] == 200)
    return stands_by(net, gateway, block) and all(mode(net, v) != "voting" for v in net.v)


@case("landing")
def restored_behind_a_gateways_back(net: Net) -> bool:
    """The gateway is down, and the network forks. When it is back it believes none of that, and halts them (P36, P44; bug 2381)."""
    gateway, parent = begin(net)
    back_up(net)
    block = post(net, gateway, parent, 2)["got"]
    assert net.ask(gateway, "/v1/chains/a")["got"]["final"]["id"] == block["id"]
    gateway.kill()
    restore(net, net.v)
    standby = standby_of(net, "a")
    assert post(net, standby, parent, 3)["got"]["number"] == 2, "nothing could have stopped that"
    gateway.start()
    until("the gateway listens", lambda: net.ask(gateway, "/healthz")["status"] == 200)
    if not stands_by(net, gateway, block):
        return False
    all_halt(net)
    for server in (gateway, standby, *net.v):
        server.kill()
    each(Server.start, net.v)
    all_halt(net)
    is_served = net.ask(net.v[0], f"/v1/blocks/{parent}/proof")["status"] == 200
    return is_served and [mode(net, v) for v in net.v] == ["halted"] * 4


@case("landing")
def restored_beside_a_whole_disk(net: Net) -> bool:
    """Three are restored, and go on. The fourth comes back with what they have forgotten, and all halt (bug 2381)."""
    gateway, parent = begin(net)
    back_up(net)
    post(net, gateway, parent, 2)
    gateway.kill()
    restore(net, net.v[:3])
    until("they go on", lambda: net.ask(net.v[0], "/v1/chains/a")["status"] == 200)
    sleep(5)
    net.v[3].start()
    all_halt(net)
    return True


@case("landing")
def seals_halt_no_sound_validator(net: Net) -> bool:
    """One that is cut off, restored alone or wiped is shown every seal, and all are shown forgeries (R22)."""
    net.n = 4
    net.found(cuttable=[0])
    net.register("a")
    lagging, sound = net.v[:2]
    answers: dict[str, set[Any]] = {"genuine": set(), "forged": set()}

    def show(seconds: int) -> None:
        end = net.now() + seconds
        while net.now() < end:
            seal = net.ask(sound, "/v1/chains/a/proof?hint=true")["got"]["seal"]
            header = seal["headers"][-1]
            forgeries = [{**header, "height": header["height"] + 10**6, "time_ms": 1}, {**header, "state": "0" * 64}]
            for server in (lagging, sound):
                for kind, shown in (("genuine", header), *(("forged", it) for it in forgeries)):
                    answer = net.ask(server, "/v1/relay/seal", json.dumps({**seal, "headers": [shown]}).encode())
                    answers[kind].add(answer["got"] if answer["status"] == 200 else answer["status"])
            sleep(0.2)

    lagging.copy_disk()
    lagging.cut()
    show(8)
    lagging.cut(False)
    for lose in (lagging.roll_back, lagging.wipe):
        lose()
        lagging.start()
        show(5)
        until("it votes again", lambda: mode(net, lagging) == "voting")
    print(answers)
    is_quiet = not any("HALTED" in (v.home / "log").read_text() for v in net.v)
    is_refused = 403 in answers["forged"] and answers["forged"] <= {0, 403, "passed"}
    return is_quiet and is_refused and answers["genuine"] - {0} == {"ahead", "passed"}
