"""Cases on the quick proof as its users get it. cases.py runs them."""

import json
from typing import Any

from net import Net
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
