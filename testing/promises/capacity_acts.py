"""Acts on time and size: credits, blocks in parts, and blocks that lapse."""

import random
import struct
from time import sleep
from typing import Any

from acts import bring_back, each, finish, submit
from clients import Producer, watch_everything
from gateway_acts import disturb
from judge import SLOW
from net import HERE, Net, Server, rules  # type: ignore[attr-defined]  # One is testing/outside's.

TIMED, LARGEST = str(HERE / "timed.wat"), 10 << 20


def large_chain(net: Net, gap_s: float) -> Producer:
    """Its blocks have up to 10 MiB, in four parts."""
    terms = ("--bundle-bytes", LARGEST, "--cpu-ms", 400)
    p = Producer(net, "large", gap_s, (1 << 20, LARGEST), terms, 2000, module=TIMED, query="&parts=4")
    p.due(1, LARGEST)
    return p


def credits(net: Net) -> None:
    """Chains overfill small credits, which the registrar cuts and raises, while validators and gateways fail."""
    net.n = 4
    net.found(pace_ms=50)
    terms = ("--cpu-ms", 400, "--mean-cpu-ms", 5, "--mean-bundle-bytes", 20_000)
    tight = Producer(net, "tight", 0, (10, 30_000), terms, 500, module=TIMED, query="&parts=2&cpu_ms=30")
    producers = [tight, Producer(net, "quick", 1), Producer(net, "usual", 8, interval_ms=6000), large_chain(net, 12)]
    watch_everything(net)
    rng, trouble = random.Random(net.seed), net.thread(disturb, net, net.v, net.now() + 130)
    while trouble.is_alive():
        tight.due(25 * tight.idle())
        producers[2].due(8 * producers[2].idle())
        sleep(rng.uniform(0.5, 2))
        means = ("--mean-cpu-ms", rng.choice([5, 100]), "--mean-bundle-bytes", rng.choice([20_000, 1_000_000]))
        order = ("chain", "limits", "tight", *means, "--key", "registrar.key")
        net.cli(*order, chain="tight", update=True, sparing=True)
        gateway = rng.choice(net.gateways)
        rng.choice([gateway.kill, gateway.kill, gateway.wipe])()
        bring_back([gateway])
        trouble.join(8)
    finish(net, producers, net.v[2:])


def chain_info(net: Net) -> dict[str, Any]:
    while (answer := net.ask(net.honest[0], "/v1/chains/forged"))["status"] != 200:
        sleep(0.5)
    return dict(answer["got"])


def include(net: Net, work: int, is_forged: bool) -> str:
    """The two liars back it, whatever it takes. Gives its id."""
    tip, recipe = chain_info(net)["included"], (net.rng.getrandbits(60), 20_000, SLOW * bool(work), work)
    head = struct.pack("<Q", int.from_bytes(bytes.fromhex(tip["head"]), "little") + 1 + is_forged).hex() + "00" * 24
    while (now := chain_info(net)["included"]) == tip:
        submit(net, "forged", recipe, "--head", head, "--backers", "5,6", forged=is_forged)
        sleep(1)
    return str(now["id"])


def end_of(net: Net, block: str) -> str:
    while True:
        ruling = (net.ask(net.honest[0], f"/v1/blocks/{block}/ruling?wait_ms=5000")["got"] or {}).get("ruling")
        if ruling:
            net.step(f"{block:.8} has ended as {ruling['kind']}")
            return str(ruling["kind"])
        sleep(0.5)


def extend_honestly(net: Net) -> None:
    """This waits for the end of all trials."""
    tip, recipe = chain_info(net)["final"], rules.recipe(net.rng, 1000)
    while chain_info(net)["final"] == tip:
        submit(net, "forged", recipe)
        sleep(2)


def lapses(net: Net) -> None:
    """Two liars back a block that takes far longer than it declares, with a child, and then one that is also forged.
    During each trial all restart, and one disk is lost. Only the forgery may disable anybody (R19)."""
    net.checkers = 1
    net.found({i: ["back-invalid"] for i in (5, 6)}, pace_ms=40)
    producers = [Producer(net, "quick", 1)]
    net.register("forged", "--fuel", 8 * 10**10, "--cpu-ms", 50, module=TIMED, interval_ms=1000)
    watch_everything(net)
    extend_honestly(net)
    for forges in (False, True):
        blocks = [include(net, 80, forges), include(net, 0, False)]
        ends = [end_of(net, block) for block in blocks]
        assert ends[0] != "final", "the slow block had its verdicts in time, so nothing was tried"
        net.step("all restart, and one disk is lost")
        net.skip(0)
        net.honest[1 + forges].wipe()
        each(Server.start, net.v + net.gateways)
        extend_honestly(net)
        each(Server.whole, net.honest)
        disabled = net.ask(net.honest[0], "/v1/status")["got"]["disabled"]
        assert disabled == (net.liars if forges else []), f"{disabled} are disabled after {ends}"
    finish(net, producers)


ACTS = [credits, lapses]
