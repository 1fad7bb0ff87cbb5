"""Cases on when a post is called lost, which lets its team send the body again. cases.py runs them."""

import hashlib
import threading
from typing import Any

from failover_cases import CONTROL, standby_of
from kept_mail_cases import begin
from net import Net, Server, at_once
from order_cases import behind_proxies
from postman import POSTMAN, ZERO, until
from registry import case

PAYMENT = b"\0\0pay 100"
ENDS = {"final", "refused", "invalid", "orphaned", "dropped", "expired"}


def post(net: Net, gateway: Server, bundle: bytes, query: str = "") -> Any:
    """Repeats the post until the answer is none of 429, 500 and 503."""

    def attempt() -> Any:
        answer = net.ask(gateway, f"/v1/chains/{gateway.chain}/blocks?{query}", bundle, timeout=70)
        return answer["status"] not in (0, 429, 500, 503) and answer

    return until("the post is answered", attempt, 120)


def end_of(net: Net, gateway: Server, block: str) -> str:
    def attempt() -> str:
        stage = (net.ask(gateway, f"/v1/blocks/{block}?wait_ms=2000")["got"] or {}).get("stage")
        return str(stage) if stage in ENDS else ""

    return until(f"block {block[:8]} has ended", attempt, 150)


def times_paid(net: Net, gateway: Server) -> int:
    chain = f"/v1/chains/{gateway.chain}"
    numbers = range(1, net.ask(gateway, chain)["got"]["final"]["number"] + 1)
    ids = [net.ask(gateway, f"{chain}/final/{number}")["got"]["ruling"]["block"] for number in numbers]
    hashes = [net.ask(gateway, f"/v1/blocks/{block}/bundle")["sha256"] for block in ids]
    return hashes.count(hashlib.sha256(PAYMENT).hexdigest())


@case("landing")
def body_is_final_once(net: Net) -> bool:
    """A gateway dies between taking a payment and handing it in, and the standby has another poster's block queued
    on that parent. The team builds on the tip at any 409, and then the first gateway returns. Which sibling wins is
    chance, so eight chains try it side by side (P39; bug 2020)."""
    is_cut = threading.Event()
    behind_proxies(net, lambda _: None, lambda path: is_cut.is_set() and path.startswith("/v1/hand-in"))
    direct, pairs = net.genesis, []
    for chain in [f"c{number}" for number in range(8)]:
        net.register(chain, "--burst", 1, "--bundle-bytes", 1000, interval_ms=40_000)
        net.genesis = str(net.folder / "proxied.json")
        first = net.gateway(chain)
        net.genesis = direct
        pairs.append((first, standby_of(net, chain)))
    firsts = at_once(lambda pair: post(net, pair[1], b"\0\0first", f"parent={ZERO}&wait=final"), pairs)
    returned = threading.Barrier(len(pairs), is_cut.clear)
    if not CONTROL:
        is_cut.set()

    def team(turn: tuple[tuple[Server, Server], Any]) -> int:
        (first, standby), query = turn[0], f"parent={turn[1]['got']['id']}"
        assert post(net, first, PAYMENT, query)["status"] == 200  # The team never gets this answer.
        if not CONTROL:
            first.kill()
        post(net, standby, b"\0\0another poster's", query)
        answer = net.ask(standby, f"/v1/chains/{standby.chain}/blocks?{query}", PAYMENT)
        if answer["status"] == 409:
            answer = post(net, standby, PAYMENT)
        returned.wait(60)
        first.start()
        if answer["status"] != 200:
            answer = post(net, standby, PAYMENT, query)
        while answer["status"] != 200 or end_of(net, standby, answer["got"]["id"]) != "final":
            answer = post(net, standby, PAYMENT)
        return times_paid(net, standby)

    print("times that each chain's payment is final:", counts := at_once(team, list(zip(pairs, firsts, strict=True))))
    return bool(counts == [1] * len(pairs))


@case("landing")
def submit_on_a_parent(net: Net) -> bool:
    """`lattice submit --parent` can be repeated, also with another time, and calls only another body lost (bug 2322)."""
    begin(net, 86400)
    for chain, module in ("plain", net.module(1)), ("mail", POSTMAN):
        net.register(chain, module=module)

        def submit(body: bytes, parent: str, *options: object, chain: str = chain) -> Any:
            (net.folder / "body").write_bytes(body)
            return net.cli("submit", chain, "body", "--key", "a.key", "--parent", parent, *options)

        first = submit(PAYMENT, ZERO)["got"]["id"]
        second = submit(PAYMENT, first)["got"]["id"]
        assert [submit(PAYMENT, it, "--cpu-ms", 90)["got"]["id"] for it in (ZERO, first)] == [first, second]
        rival = submit(b"\0\0another", first)
        assert rival["code"] == 1 and "it lost to" in rival["said"] and second in rival["said"], rival
        stranger = submit(PAYMENT, "1" * 64)
        assert stranger["code"] == 1 and "it lost to" not in stranger["said"], stranger
        assert net.ask(net.v[0], f"/v1/chains/{chain}")["got"]["included"]["id"] == second
    return True
