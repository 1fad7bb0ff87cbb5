"""A network stops between a quick proof and the relay chain's ruling, and is revived. cases.py runs them."""

import json
import queue
from typing import Any

from acts import each
from mail_cases import is_sound
from net import Net, Server, at_once
from postman import until
from registry import case
from revival_cases import expect_to_wait
from revivers import Team, meeting, must_migrate, revive


def stop_at_a_quick_proof(net: Net) -> Team:
    """Relay blocks are slow, so the ruling is far behind. Only this client has the proof."""
    net.found(pace_ms=1000)
    team, proofs = Team(net, "fast", 200, 1000), queue.Queue[Any]()
    team.post()
    team.gateway.pause()

    def wait(validator: Server) -> None:
        while proofs.empty() and not net.over.wait(0.02):
            answer = net.ask(validator, f"/v1/blocks/{team.taken[1]}/quick-proof?wait_ms=20000")
            if answer["status"] == 200:
                proofs.put(answer["got"])

    for validator in net.v:
        net.thread(wait, validator)
    proof = proofs.get(timeout=60)
    each(Server.pause, net.v), at_once(Server.kill, net.v)
    (net.folder / "quick.json").write_text(json.dumps(proof))
    return team


def goes_on(net: Net, team: Team) -> bool:
    """The block gets an ordinary proof, its bundle is served, and its child becomes final."""
    each(Server.start, net.v), team.gateway.resume()
    team.post()
    net.thread(team.follow)
    until("both are final", lambda: len(team.final) == 2, 90)
    print(*team.finish(net.v), sep="\n")
    return bool(team.final[0][1] == team.taken[1] and not team.broken and is_sound(net))


@case("calm")
def revived_before_a_ruling(net: Net) -> bool:
    """Three of seven are wiped, and nobody hands the proof in."""
    team = stop_at_a_quick_proof(net)
    each(Server.wipe, net.v[:3])
    account, _ = revive(net, net.v)
    assert account["tips"]["fast"] == [1, team.taken[1]] and not account["pending"], account
    return goes_on(net, team)


@case("calm")
def revived_by_a_quick_proof(net: Net) -> bool:
    """Every lock is lost, so only the client knows that the block is final."""
    team = stop_at_a_quick_proof(net)
    for validator in net.v:
        validator.lose("quick-votes")
    at = "--genesis", net.genesis, "--folder", meeting(net)
    expect_to_wait(net, net.v[:3])
    account = must_migrate(net, "status", *at)["account"]
    assert account["pending"] == [["fast", 1, team.taken[1]]], f"it was ruled on, so this shows nothing: {account}"
    assert must_migrate(net, "prove", *at, "quick.json") == dict(fast=1)
    account, _ = revive(net, net.v)
    assert account["tips"]["fast"] == [1, team.taken[1]] and not account["lacks_relay_blocks"], account
    return goes_on(net, team)
