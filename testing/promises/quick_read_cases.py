"""No current read that begins after a quick proof shows less than that proof does, at any server."""

import signal
import struct

from acts import each
from gateway_cases import post, update
from net import HERE, Net, Server, at_once
from postman import ZERO
from registry import case


def other_servers(net: Net) -> list[Server]:
    update(net, "producers", "a", net.keys["a"], net.keys["b"], "--key", "owner.key")
    return [net.gateway("a", "b"), *net.honest[:2]]


@case("calm")
def reads_miss_no_quick_proof(net: Net) -> bool:
    """Validators are 100 ms apart, and one censors as a leader. Clients are near, so they outrun any ruling."""
    net.n = 4
    net.found(slow_ms=50, liars={3: ["censor"]})
    net.register("a")
    servers = other_servers(net)
    gateway, parent, quick, behind = net.gateway("a"), ZERO, 0, []
    for number in range(1, 13):
        status = post(net, gateway, b"payment %d" % number, f"parent={parent}&wait=final&proof=true")
        parent, quick = status["id"], quick + (status["proof"]["version"] == 3)
        shows = {
            "/v1/chains/a": lambda got: got["final"]["id"],
            f"/v1/blocks/{parent}": lambda got: got["stage"] == "final" and got["id"],
            f"/v1/chains/a/history?after={number - 1}": lambda got: got["blocks"] and got["blocks"][0]["id"],
            f"/v1/chains/a/final/{number}": lambda got: got["ruling"]["block"],
        }
        asked = [(server, path) for server in servers for path in shows] + [(net.honest[2], "/v1/chains")]
        shows["/v1/chains"] = lambda got: got[0]["final"]["id"]
        for answer in at_once(lambda it: net.ask(*it), asked):
            if answer["status"] != 200 or shows[answer["path"]](answer["got"]) != parent:
                behind.append((answer["at"], answer["path"][:24], answer["status"]))
    print(quick, "of 12 had a quick proof. Behind it:", behind)
    return quick > 6 and not behind


@case("landing")
def reads_wait_for_no_unsigned_block(net: Net) -> bool:
    """A block is included, and nobody can check it. Every server says so, and that it is not final."""
    net.n = 31  # Backers have run it already, and here even all ten are too few to approve it.
    net.found()
    net.register("a", "--fuel", 2 * 10**9, "--cpu-ms", 4000, module=str(HERE / "costly.wat"), interval_ms=6000)
    servers, gateway = other_servers(net), net.gateway("a")
    block = net.ask(gateway, f"/v1/chains/a/blocks?parent={ZERO}&wait=saved", struct.pack("<I", 10**7))["got"]["id"]
    each(lambda v: v.signal_workers(signal.SIGSTOP), net.v)
    paths = ["/v1/chains/a", f"/v1/blocks/{block}", "/v1/chains/a/final/1", f"/v1/blocks/{block}/proof"]
    got = at_once(lambda it: net.ask(*it)["got"], [(server, path) for server in servers for path in paths])
    told = [(it["final"]["number"], it["included"]["id"]) for it in got[::4]]
    told += [it.get("stage") or it.get("code") for place, it in enumerate(got) if place % 4]
    print(told)
    return told == [(0, block)] * len(servers) + ["included", "not-final", "not-final"] * len(servers)
