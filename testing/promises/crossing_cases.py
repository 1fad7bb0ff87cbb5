"""Short cases for what the acts of crossed_acts.py have found. cases.py runs them."""

import json
from time import sleep

import changes
from acts import each, submit
from kept_mail_cases import change_validators
from net import LATTICE, Net, Server, at_once, rules
from postman import until
from registry import case
from revivers import revive


def settled_answer(net: Net, server: Server, path: str) -> dict:
    return until(path, lambda: (it := net.ask(server, path))["status"] not in (0, 429, 503) and it)


def store_rivals(net: Net) -> list[str]:
    """Founds a network, and gives its stored blocks. Four of them have lost."""
    net.found(pace_ms=40)
    net.register("a")
    while len({number for _, number, _ in net.saved}) > len(net.saved) - 4:
        at_once(lambda backers: submit(net, "a", rules.recipe(net.rng, 3000), "--backers", backers), ["0,1", "2,3"])
    return [block for _, _, block in net.saved]


@case("landing")
def revived_after_a_change(net: Net) -> bool:
    """The epoch before a revived one still runs, and has the bundles and proofs of its last day (P108, P293)."""
    net.n = 4
    net.found(pace_ms=40)
    net.register("a")
    gateway, recipes = net.gateway("a"), [rules.recipe(net.rng, 1000) for _ in range(3)]
    blocks = [net.ask(gateway, "/v1/chains/a/blocks?wait=final", rules.bundle(it))["got"]["id"] for it in recipes]
    new = list(change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3], 2).values())
    paths = [f"/v1/blocks/{blocks[0]}{part}" for part in ("", "/proof", "/bundle")] + ["/v1/chains/a/final/1"]
    assert all(settled_answer(net, new[0], path)["status"] == 200 for path in paths)

    each(Server.kill, new)
    for server in new:
        server.command = [LATTICE, "validator", "--config", str(server.home / "config.toml")]
    revive(net, new)
    each(Server.start, new), each(Server.whole, new)
    answers = [settled_answer(net, server, path) for server in (new[0], gateway) for path in paths]
    print([(it["at"], it["status"], (it["got"] or {}).get("code")) for it in answers])
    return all(it["status"] == 200 for it in answers)


@case("landing")
def loser_before_a_revival(net: Net) -> bool:
    """Blocks that were stored and never included outlast a revival with lost disks, and then a change (P2)."""
    net.n = 4
    blocks, gateway = store_rivals(net), net.gateway("a")
    each(Server.kill, net.v), each(Server.wipe, net.v[:2])
    _, genesis = revive(net, net.v)
    each(Server.start, net.v), each(Server.whole, net.v)
    old = list(net.v)
    new = changes.successor(net, dict(enumerate(old)), [0, 1, 2, 3, 4], 2, genesis)
    each(Server.start, new.values())
    net.v += new.values()
    until("it has settled", lambda: changes.has_settled(net, old), 150)
    denied = []
    for _ in range(8):
        gateway.wipe(), gateway.start(), gateway.whole()
        asked = [(server, f"/v1/blocks/{block}/bundle") for server in [*net.v, gateway] for block in blocks]
        denied += [it for it in at_once(lambda it: settled_answer(net, *it), asked, 4) if it["status"] != 200]
    print(len(denied), [(it["at"], it["path"][11:19], it["status"]) for it in denied[:20]])
    return not denied


@case("landing")
def links_after_a_restart(net: Net) -> bool:
    """A later epoch's proofs that a gateway reads from its own disk still verify with the first genesis (P109)."""
    net.n = 4
    net.found(pace_ms=40)
    net.register("a")
    gateway, post = net.gateway("a"), "/v1/chains/a/blocks?wait=final"
    change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3], 2)
    blocks = [until("it is final", lambda: net.ask(gateway, post, b"\0\0")["got"].get("id")) for _ in range(3)]
    assert settled_answer(net, gateway, "/v1/chains/a/final/3")["got"]["links"]
    gateway.kill(), gateway.start(), gateway.whole()
    for path in (f"/v1/blocks/{blocks[0]}/proof", "/v1/chains/a/final/2", "/v1/chains/a/final/3"):
        (net.folder / "proof.json").write_text(json.dumps(settled_answer(net, gateway, path)["got"]))
        if net.cli("verify", "proof.json")["code"]:
            return False
    return True


@case("landing")
def tip_while_the_ruling_comes(net: Net) -> bool:
    """A gateway's tip never falls behind a block that it has called final, whenever the read begins (P44, P316)."""
    net.n = 4
    net.found(pace_ms=60)
    net.register("a")
    gateway, behind = net.gateway("a"), []

    def tip_after(delay_s: float) -> int:
        sleep(delay_s)
        return settled_answer(net, gateway, "/v1/chains/a")["got"]["final"]["number"]

    net.v[3].pause()  # A read that asks this one for the chain's backers then outlasts its look.
    for _ in range(40):
        number = net.ask(gateway, "/v1/chains/a/blocks?wait=final", b"\0\0")["got"]["number"]
        behind += [(number, it) for it in at_once(tip_after, [0, 0.03, 0.06]) if it < number]
    print("blocks, and the tips that were given after them:", behind)
    return not behind


@case("landing", open_bug=2644)
def proof_of_a_loser_after_a_revival(net: Net) -> bool:
    """A stored block that was never included is `not-final` after a revival, as it was before (P36, P326)."""
    net.n = 4
    blocks = store_rivals(net)

    def codes() -> set[str | None]:
        paths = [f"/v1/blocks/{block}/{part}" for block in blocks for part in ("proof", "ruling")]
        return {settled_answer(net, server, path)["got"].get("code") for server in net.v for path in paths}

    assert codes() == {None, "not-final"}
    each(Server.kill, net.v)
    revive(net, net.v)
    each(Server.start, net.v), each(Server.whole, net.v)
    print(after := codes())
    return after == {None, "not-final"}
