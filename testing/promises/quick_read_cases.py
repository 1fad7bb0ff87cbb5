"""No current read that begins after a quick proof shows less than that proof does, at any server."""

import os
import signal
import struct
from typing import Any

from acts import each
from gateway_cases import post, update
from letter_cases import submit
from net import HERE, Net, Server, at_once
from postman import ZERO, Chain, sending, until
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
def proven_reads_miss_no_quick_proof(net: Net) -> bool:
    """Bug 4224. All validators are killed just after the last two blocks' first proofs, so their rulings come late."""
    net.n = 4
    net.found(slow_ms=40)
    net.register("a")
    gateway, parent, behind = net.gateway("a"), ZERO, []

    def read(asked: tuple[Server, str]) -> Any:
        server, path = asked
        path = path.replace("NONCE", os.urandom(32).hex())
        return until(path, lambda: (it := net.ask(server, path))["status"] == 200 and it["got"])

    for number in range(1, 6):
        parent = post(net, gateway, b"payment %d" % number, f"parent={parent}&wait=final")["id"]
        if number > 3:
            at_once(Server.kill, net.v), each(Server.start, net.v)
        stage = f"/v1/blocks/{parent}/stage"
        paths = ["/v1/chains/a/voucher", "/v1/chains/a/proof?nonce=NONCE", f"{stage}?nonce=NONCE", stage]
        got = at_once(read, [(server, path) for path in paths for server in net.v])
        ruled_at = read((net.v[0], f"/v1/blocks/{parent}/proof"))["seal"]["headers"][0]["height"]
        behind += [(number, "a quorum's vouchers")] * (sum(it["height"] < ruled_at for it in got[:4]) >= 3)
        behind += [(number, "a chain's proof") for it in got[4:8] if it["chain"]["final"]["number"] < number]
        behind += [(number, "a stage's proof") for it in got[8:] if "state" in it["witness"]]
    print("behind a proof:", behind)
    return not behind


@case("landing")
def inboxes_miss_no_quick_proof(net: Net) -> bool:
    """Bug 4023. `lattice submit` ends with the quick proof of a block that sends a message."""
    net.n = 4
    net.found(slow_ms=40)
    Chain(net, "bank", "").gateway.kill()
    shops, missed = [Chain(net, "shop", "bank"), Chain(net, "mall", "all")], []
    for sent in range(1, 6):
        assert submit(net, sending([(it.name, b"payment") for it in shops]))["stage"] == "final"
        peers = at_once(lambda it: it.insist("/inbox").json()["peers"].get("bank", {}), shops)
        missed += [(sent, it) for it in peers if it.get("waiting") != sent and not it.get("uncertain")]
    print("inboxes that miss a message:", missed)
    return not missed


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
