"""Cases on when a post is called lost, which lets its team send the body again. cases.py runs them."""

import hashlib
import random
import shutil
import threading
from collections import Counter
from time import sleep
from typing import Any

from failover_cases import CONTROL, standby_of
from gateway_cases import update
from kept_mail_cases import begin, change_validators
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


def final_bodies(net: Net, gateway: Server) -> Counter[str]:
    """By their hashes."""
    chain = f"/v1/chains/{gateway.chain}"
    numbers = range(1, net.ask(gateway, chain)["got"]["final"]["number"] + 1)
    ids = [net.ask(gateway, f"{chain}/final/{number}")["got"]["ruling"]["block"] for number in numbers]
    return Counter(net.ask(gateway, f"/v1/blocks/{block}/bundle")["sha256"] for block in ids)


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
        return final_bodies(net, standby)[hashlib.sha256(PAYMENT).hexdigest()]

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


class Team:
    """It does as api.md says, at any gateway and with any stated time, so its posts get twins and rivals."""

    def __init__(self, net: Net, name: str) -> None:
        self.net, self.name, self.rng = net, name, random.Random(f"{net.seed} {name}")
        self.paid: list[bytes] = []
        self.losses = 0

    def ask(self, path: str, body: bytes | None = None) -> Any:
        sleep(self.rng.uniform(0, 0.2))
        return self.net.ask(self.rng.choice(self.net.gateways), f"/v1/chains/a{path}", body, timeout=10)["got"] or {}

    def settle(self, base: str, bodies: list[bytes]) -> int:
        """Keeps these bodies in a line on `base` until each is final or lost. Gives how many are final."""
        done = 0
        while done < len(bodies):
            parent = base
            for at, body in list(enumerate(bodies))[done:]:
                got = self.ask(f"/blocks?parent={parent}&cpu_ms={self.rng.choice([90, 100])}", body)
                if at == done and "lost_to" in got:
                    self.losses += 1
                    return done
                if "code" in got or "id" not in got:
                    break
                parent = got["id"]
                if at == done and got["stage"] == "final":
                    base, done = parent, done + 1
        return done

    def pay(self, stop: threading.Event) -> None:
        while not stop.is_set():
            bodies = [f"\0\0{self.name} pays {len(self.paid) + at}".encode() for at in range(3)]
            if tip := self.ask("").get("final"):
                self.paid += bodies[: self.settle(tip["id"], bodies)]


@case("long")
def teams_pay_once(net: Net) -> bool:
    """Three teams share three gateways, which crash and lose their disks, through upgrades and a change of validators.
    The final bodies are just those that they were told are final, each once (P39)."""
    begin(net, 86400)
    net.register("a", "--burst", 2, interval_ms=500)
    shutil.copy(net.folder / "a.key", net.folder / "d.key")
    gateways = [net.gateway("a"), standby_of(net, "a"), net.gateway("a", "d")]
    teams, stop = [Team(net, name) for name in "xyz"], threading.Event()
    threads = [net.thread(team.pay, stop) for team in teams]
    for turn in range(24):
        sleep(net.rng.uniform(1, 3))
        gateway = net.rng.choice(gateways)
        net.rng.choice([gateway.kill, gateway.kill, gateway.wipe])()
        if turn % 8 == 3:
            update(net, "upgrade", "a", net.module(2 + turn), "--key", "owner.key")
        elif turn == 13:
            change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3, 4], 2)
        sleep(net.rng.uniform(0, 3))
        gateway.start()
    stop.set()
    until("every team has its answers", lambda: not any(it.is_alive() for it in threads))
    assert all(it.whole() for it in gateways)
    told = Counter(hashlib.sha256(body).hexdigest() for team in teams for body in team.paid)
    print(f"{told.total()} payments are final, and {sum(it.losses for it in teams)} posts were lost")
    return final_bodies(net, gateways[0]) == told and all(team.losses and team.paid for team in teams)
