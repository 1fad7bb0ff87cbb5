"""The strategies of testing/sim/strategies, on real processes. cases.py runs them, with $SEED."""

import collections
import contextlib
import socket
import struct
import tomllib
from time import sleep

import judge
import signer
from acts import bring_back, each, finish
from clients import Producer, watch_everything
from net import HERE, Net, Server
from pages import history, verdict

LIMIT_S = 40  # As when CI replays them in the simulator.
MOST_VALIDATORS = 16


def begin(net: Net, name: str) -> tuple[dict, list[Producer]]:
    """Founds the strategy's network, with as many liars as it can bear, and starts its honest chains."""
    strategy = tomllib.loads((HERE.parent / f"sim/strategies/{name}.toml").read_text())
    net.n, net.checkers, honest = min(strategy["validators"], MOST_VALIDATORS), 1, strategy["honest"]
    lies = dict(seed=net.seed, abstain_from_ms=0 if strategy.get("abstain") else None, rules=strategy.get("rules", []))
    seats = net.rng.sample(range(net.n), (net.n - 1) // 3)
    net.found({seat: strategy.get("behaviours", []) for seat in seats}, pace_ms=300, lies=lies)
    gap_s, sizes = honest["interval_ms"] / 1000, (honest["bundle_bytes"],) * 2
    producers = [Producer(net, f"honest{i}", gap_s, sizes, most_work=2) for i in range(honest["count"])]
    watch_everything(net)
    return strategy, producers


def in_time(h):
    yield from (f"{e} waited {wait:.0f} s" for wait, _, e in judge.waits(h) if wait >= LIMIT_S)


def conclude(net: Net, producers: list[Producer]) -> bool:
    finish(net, producers)
    return verdict(history(net), in_time=in_time)


def lie(net: Net, name: str) -> bool:
    """Halfway an honest validator restarts, which the others cannot do without."""
    strategy, producers = begin(net, name)
    sleep(30)
    net.honest[0].kill()
    bring_back(net.honest[:1])
    sleep(30)
    rules = strategy.get("rules", [])
    for v in net.v:
        log, lies = (v.home / "log").read_text(), v not in net.honest
        assert ("strategy has dropped" in log) == (lies or any(rule.get("by") == "everybody" for rule in rules))
        assert ("strategy has sent" in log) == (lies and any(rule["action"] == "send" for rule in rules))
    return conclude(net, producers)


def abstain(net: Net) -> bool:
    return lie(net, "abstain")


def forged_certificates(net: Net) -> bool:
    return lie(net, "forged-certificates")


def no_hints(net: Net) -> bool:
    return lie(net, "no-hints")


def hostile_header(net: Net, chain: str, turns: int) -> dict:
    """Registers a chain, and gives a header for a bundle of so many turns, whose parent will never come."""
    net.register(chain, "--cpu-ms", 1000, module=str(HERE / "costly.wat"), interval_ms=2000)
    (net.folder / chain).write_bytes(struct.pack("<I", turns))
    first = net.cli("submit", chain, chain, "--key", "a.key", "--head", struct.pack("<Q", 1).hex() + "00" * 24)
    return first["got"]["header"] | dict(number=3, parent="ab" * 32)


def pester(net: Net, hand_ins: list[str], turns: int, pause_s: float) -> collections.Counter:
    """Hands them to every honest validator for a minute, whatever it says. Counts the answers by their status."""
    until, answers = net.now() + 60, collections.Counter()

    def repeat(v: Server) -> None:
        path = f"/v1/hand-in?backers={v.name[1:]},{net.honest[net.honest.index(v) - 1].name[1:]}"
        while net.now() < until:
            head = f"POST {path} HTTP/1.1\r\nHost: a\r\nlattice-header: {net.rng.choice(hand_ins)}\r\n"
            with contextlib.suppress(OSError), socket.create_connection((net.host, v.port), 0.2) as line:
                line.sendall(f"{head}Content-Length: 4\r\n\r\n".encode() + struct.pack("<I", turns))
                answers[line.recv(4096)[9:12].decode()] += 1
            sleep(pause_s)

    each(repeat, net.honest * 3)
    print("the hostile hand-ins got:", dict(answers))
    return answers


def repeated_hand_ins(net: Net) -> bool:
    strategy, producers = begin(net, "repeated-hand-ins")
    headers = [hostile_header(net, f"hostile{i}", 10) for i in range(strategy["hostile"]["chains"]["count"])]
    answers = pester(net, [signer.signed(net, header) for header in headers], 10, 0.002)
    return conclude(net, producers) and answers["200"] > 0


def unmeasured_chain(net: Net) -> bool:
    """A chain that is new while every backer's queue is full. Twelve hostile chains fill those of one worker."""
    _, producers = begin(net, "unmeasured-chain")
    headers = [hostile_header(net, f"hostile{i}", 2_000_000) for i in range(12)]
    rivals = [header | dict(parent=net.rng.randbytes(32).hex()) for header in headers for _ in range(50)]
    producers.append(late := Producer(net, "late", 0))
    net.thread(lambda: (sleep(15), late.due(5)))
    answers = pester(net, [signer.signed(net, header) for header in rivals], 2_000_000, 0.02)
    return conclude(net, producers) and answers["200"] > 0 and answers["429"] > 0


CASES = abstain, forged_certificates, no_hints, repeated_hand_ins, unmeasured_chain
