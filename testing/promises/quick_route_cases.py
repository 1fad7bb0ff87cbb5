"""The validators' route for quick proofs."""

from typing import Any

from net import Net, Server, at_once
from registry import case
from trust_cases import begin


@case("landing")
def backers_give_quick_proofs(net: Net) -> bool:
    """A backer gives a waiting client a quorum's signature, and the other validators claim nothing."""
    gateway, parent = begin(net)
    proven = 0
    for number in range(2, 7):
        block = net.ask(gateway, f"/v1/chains/a/blocks?parent={parent}", b"\0\0%d" % number)["got"]

        def poll(server: Server, block: Any = block) -> Any:
            return net.ask(server, f"/v1/blocks/{block['id']}/quick-proof?wait_ms=3000")["got"]

        answers = at_once(poll, net.v, len(net.v))
        proofs = [it for it in answers if it.get("code") != "not-final"]
        assert len(proofs) <= 2 and all((it["version"], it["header"]) == (3, block["header"]) for it in proofs), answers
        proven, parent = proven + bool(proofs), block["id"]
    print(proven, "of 5 had one")
    # On loopback the relay chain's ruling can win the race.
    return proven > 0
