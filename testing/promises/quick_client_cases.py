"""Cases on the quick proof as its users get it. cases.py runs them."""

import json
from typing import Any

from acts import bring_back, each
from gateway_cases import post, stage, update
from net import Net, Server, at_once
from postman import ZERO, until
from registry import case


def begin(net: Net) -> None:
    """Validators are 100 ms apart, so a ruling comes well after its quick proof."""
    net.n = 4
    net.found(slow_ms=50)
    net.register("a")


def verified(net: Net, proof: Any, block: str) -> int:
    """Gives the proof's version."""
    (net.folder / "given.json").write_text(json.dumps(proof))
    assert net.must("verify", "--genesis", net.genesis, "--block", block, "given.json") == block
    return int(proof["version"])


@case("landing")
def submit_ends_with_a_quick_proof(net: Net) -> bool:
    """Every validator gives the ruling just after that, and `--proof` still writes it."""
    begin(net)
    versions = []
    for number in range(1, 7):
        (net.folder / "bundle").write_bytes(b"\0\0payment %d" % number)
        both = ["--proof", "ruled.json"] * (number == 6)
        done = net.cli("submit", "a", "bundle", "--key", "a.key", "--quick-proof", "first.json", *both, chain="a")
        assert (done["code"], done["got"]["stage"], done["got"]["number"]) == (0, "final", number), done
        block, validator = done["got"]["id"], net.v[number % 4]
        path = f"/v1/blocks/{block}/proof" if number % 2 else f"/v1/chains/a/final/{number}"
        assert verified(net, net.ask(validator, path)["got"], block) == 2
        versions.append(verified(net, json.loads((net.folder / "first.json").read_text()), block))
    print("the first proofs' versions:", versions)
    return verified(net, json.loads((net.folder / "ruled.json").read_text()), block) == 2 and versions.count(3) > 3


@case("landing")
def posts_end_with_a_quick_proof(net: Net) -> bool:
    """No read just after it goes back, at that gateway or at a standby, and the usual routes give the ruling."""
    begin(net)
    update(net, "producers", "a", net.keys["a"], net.keys["b"], "--key", "owner.key")
    gateway, standby, parent, versions = net.gateway("a"), net.gateway("a", "b"), ZERO, []
    reads = ["/v1/blocks/ID/proof", "/v1/chains/a/final/N", "/v1/chains/a", "/v1/blocks/ID", "/v1/chains/a/history"]
    for number in range(1, 7):
        status = post(net, gateway, b"payment %d" % number, f"parent={parent}&wait=final&proof=true")
        parent = status["id"]
        paths = [it.replace("ID", parent).replace("/N", f"/{number}") for it in reads]
        asked = [(server, path) for server in (gateway, standby) for path in paths]
        answers = at_once(lambda it: net.ask(*it), asked)
        assert status["stage"] == "final" and all(it["status"] == 200 for it in answers), answers
        own, other = [it["got"] for it in answers[:5]], [it["got"] for it in answers[5:]]
        assert all(verified(net, it, parent) == 2 for it in own[:2] + other[:2])
        assert (own[2]["final"]["id"], own[3]["stage"], len(own[4]["blocks"])) == (parent, "final", number), own
        assert other[2]["included"]["id"] == parent and other[3]["stage"] in ("included", "approved", "final"), other
        versions.append(verified(net, status["proof"], parent))
    print("the first proofs' versions:", versions)
    return versions.count(3) > 3


@case("landing")
def quick_proof_outlasts_its_gateway(net: Net) -> bool:
    """The validators freeze before the ruling, and the gateway is killed. It still calls the block final."""
    begin(net)
    gateway, parent = net.gateway("a"), ZERO
    for number in range(1, 9):
        status = post(net, gateway, b"payment %d" % number, f"parent={parent}&wait=final&proof=true")
        gateway.kill()
        if status["proof"]["version"] == 3:
            break
        parent = status["id"]
        bring_back([gateway])
    each(Server.pause, net.v)
    gateway.start()
    block = status["id"]
    proof = until("it is up", lambda: net.ask(gateway, f"/v1/blocks/{block}/proof?quick=true")["got"])
    assert verified(net, proof, block) == 3 and stage(net, gateway, block) == "final"
    assert post(net, gateway, b"payment %d" % number, f"parent={parent}&wait=final&current=false")["stage"] == "final"
    prove = "migrate", "prove", "--folder", "meeting", gateway.data
    (net.folder / "meeting").mkdir()
    until("a revival would find it", lambda: net.cli(*prove)["got"] == {"a": number}, 20)
    each(Server.resume, net.v)
    path = f"/v1/blocks/{block}/proof"
    return verified(net, until(path, lambda: (it := net.ask(gateway, path))["status"] == 200 and it["got"]), block) == 2
