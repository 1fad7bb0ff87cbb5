"""Cases in which validators are started from their backups, and take another block with the same number."""

import json
import subprocess
from typing import Any

from acts import each
from failover_cases import post, standby_of
from halt_cases import all_halt, back_up, restore
from kept_mail_cases import change_validators
from net import Net, Server
from postman import until
from registry import case
from trust_cases import begin


def proof_of(net: Net, server: Server, block: str) -> Any:
    return until("there is a proof", lambda: (answer := net.ask(server, f"/v1/blocks/{block}/proof"))["status"] == 200 and answer["got"])


def verifies(net: Net, genesis: object, proof: Any, *options: object) -> bool:
    command = [net.program, "verify", "--genesis", str(genesis), *map(str, options), "-"]
    return subprocess.run(command, input=json.dumps(proof), capture_output=True, text=True).returncode == 0


def grow(net: Net, gateway: Server, parent: str, payments: range) -> list[str]:
    ids = [parent]
    for payment in payments:
        ids.append(post(net, gateway, ids[-1], payment)["got"]["id"])
    return ids[1:]


@case("landing")
def retired_validators_fork(net: Net) -> bool:
    """All four are replaced. Their backups then prove rivals of older blocks and of a newer one (P6, P109; bug 1341)."""
    gateway, first = begin(net)
    old = list(net.v)
    back_up(net)
    before = [first, *grow(net, gateway, first, range(2, 4))]
    stored = [proof_of(net, gateway, block) for block in before]
    new = change_validators(net, dict(enumerate(old)), [4, 5, 6, 7], 2)[4]
    newest = new.home / "genesis.json"
    after = grow(net, gateway, before[-1], range(4, 5))
    served = [proof_of(net, server, block) for server in (gateway, new) for block in before + after]
    print("bytes of the served proofs:", [len(json.dumps(it, separators=(",", ":"))) for it in served[:4]])
    honest = [verifies(net, genesis, proof) for genesis in (newest, net.genesis) for proof in served]
    honest += [verifies(net, net.genesis, it) and verifies(net, newest, it, "--trust-epoch", 1) for it in stored]

    each(Server.roll_back, old)
    each(Server.start, old)
    rivals = grow(net, standby_of(net, "a"), first, range(12, 15))
    forged = [proof_of(net, old[0], block) for block in rivals]
    assert [it["header"]["number"] for it in forged] == [2, 3, 4] and all(verifies(net, net.genesis, it) for it in forged)
    believed = [verifies(net, newest, proof) for proof in forged]
    believed += [verifies(net, newest, {**it, "anchor": served[1].get("anchor")}) for it in forged]
    believed += [net.ask(server, f"/v1/blocks/{block}/proof")["status"] == 200 for server in (gateway, new) for block in rivals]
    believed += [net.ask(server, f"/v1/blocks/{block}")["got"].get("stage") == "final" for server in (gateway, new) for block in rivals[1:]]
    print("honest:", honest, "forged:", believed)
    return all(honest) and not any(believed)


@case("landing")
def restored_validators_fork(net: Net) -> bool:
    """Nobody is replaced, and a second gateway brings a rival as they come back. The first one stops them (P6; bug 2381)."""
    gateway, first = begin(net)
    back_up(net)
    [block] = grow(net, gateway, first, range(2, 3))
    assert verifies(net, net.genesis, proof_of(net, gateway, block))
    each(Server.kill, net.v)
    net.thread(standby_of, net, "a")
    until("the standby listens", lambda: len(net.gateways) == 2 and net.ask(net.gateways[1], "/healthz")["status"] == 200)
    restore(net, net.v)
    end, statuses = net.now() + 15, set()
    while net.now() < end:
        statuses.add(net.ask(net.gateways[1], f"/v1/chains/a/blocks?parent={first}&wait=final&wait_ms=2000", b"\0\0rival")["status"])
    print("the rival's posts:", statuses)
    if 200 in statuses:
        return False
    all_halt(net)
    return True
