"""Cases in which orders meet a gateway's queue, and a producer that keeps state (P70, P71, P88)."""

import collections
import http.client
import json
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from net import Net, Server, rules
from order_cases import MODULE, ends, order, padded, post, queue_up, taking
from postman import until
from registry import case

RECIPE = (1, 64, rules.PLAIN, 0)
BUNDLE = rules.bundle(RECIPE)


def shown(net: Net, chain: str = "a") -> Any:
    return net.cli("chain", "show", chain)["got"]


@case("landing")
def faster_chain_keeps_queue(net: Net) -> bool:
    """A shorter interval leaves the time alone, and drops no block that got 200 (bug 303)."""
    net.n, net.machines = 4, ()  # The default ones, where the command once cut the time to leave room.
    net.found()
    bundle = taking(net, 550)  # Within the default 800 ms.
    net.register("a", module=str(MODULE), interval_ms=6000)
    gateway = net.gateway("a")
    ids = queue_up(net, gateway, bundle, 18)
    faster = ("chain", "limits", "a", "--interval-ms", 250, "--key", "registrar.key")
    done = net.cli(*faster)
    print(f"the order exits with {done['code']}, and says: {done['said']}")
    assert done["code"] == 0
    after = shown(net)["allowance"]
    print(after, dict(stages := ends(net, gateway, ids)))
    return stages == {"final": 18} and (after["interval_ms"], after["reservation"]["cpu_ms"]) == (250, 800)


class Events:
    """A stream of a chain's events, each as its fields."""

    def __init__(self, net: Net, server: Server, query: str, headers: dict[str, str]) -> None:
        self.all: list[dict[str, str]] = []
        connection = http.client.HTTPConnection(net.host, server.port, timeout=60)
        connection.request("GET", f"/v1/chains/a/events?{query}", headers=headers)
        self.answer = connection.getresponse()
        assert self.answer.status == 200

    def read(self, name: str) -> dict[str, str]:
        """Reads on to the next event of this name."""
        event: dict[str, str] = {}
        while line := self.answer.readline().decode():
            field, _, value = line.rstrip("\n").partition(": ")
            if field and value:
                event[field] = value
            elif line == "\n" and event:
                self.all.append(event)
                if event.get("event") == name:
                    return event
                event = {}
        raise EOFError(name)

    def hashes(self) -> list[str]:
        return [it["hash"] for it in json.loads(self.read("rules")["data"])["schedule"]]


@case("landing")
def producer_with_state(net: Net) -> bool:
    """A default upgrade stops no producer that computes its heads. It hears of it, and chooses when to switch."""
    net.n = 4
    net.found()
    net.register("a")
    gateway, tip = net.gateway("a"), {"id": rules.ZERO, "head": rules.ZERO}

    def produce(step: int, query: str = "") -> tuple[int, Any]:
        head = rules.head(tip["head"], RECIPE, step)
        status, got = post(net, gateway, BUNDLE, f"wait=final&parent={tip['id']}&head={head}{query}")
        tip.update(got if status == 200 else {})
        return status, got

    def rules_of(step: int, query: str = "") -> Any:
        status, block = produce(step, query)
        assert (status, block.get("stage")) == (200, "final"), block
        return block["header"]["rules"]

    old, [first] = rules_of(1), shown(net)["schedule"]
    plain, streams = Events(net, gateway, "", {}), [Events(net, it, "rules=true", {}) for it in (gateway, net.v[0])]
    assert all(stream.hashes() == [old] for stream in streams)

    upgrade = ("chain", "upgrade", "a", net.module(2), "--key", "owner.key")
    (net.folder / "bundle").write_bytes(BUNDLE)
    foretold = net.cli(*upgrade, "--dry-run")["got"]
    checked = json.loads(net.must("chain", "check", net.module(2), "bundle", "--cpu-ms", first["cpu_ms"], "--json"))
    assert (checked["rules"], checked["module"]) == (foretold["rules"], foretold["module"])
    assert shown(net)["rules"] == old
    assert net.cli(*upgrade)["code"] == 0
    assert all(stream.hashes() == [old, foretold["rules"]] for stream in streams)
    assert Events(net, gateway, "rules=true", {"Last-Event-ID": "1"}).hashes() == [old, foretold["rules"]]

    net.step("it keeps to the old rules for longer than a queue, by their head, their hash or their module")
    assert {rules_of(1, query) for query in ("", f"&rules={old}", f"&rules={first['module']}")} == {old}

    def is_queued() -> bool:
        head = rules.head(tip["head"], RECIPE, 1)
        status, got = post(net, gateway, BUNDLE, f"parent={tip['id']}&head={head}&rules={old}")
        tip.update(got if status == 200 else {})
        return status == 200

    for _ in range(200):
        until("there is room", is_queued)
    until("the queue is final", lambda: shown(net)["final"]["id"] == tip["id"], 60)
    assert rules_of(1) == old
    status, unknown = produce(1, f"&rules={'ab' * 32}")
    assert (status, unknown["code"]) == (409, "wrong-rules") and foretold["rules"] in unknown["detail"], unknown

    net.step("it switches, and new limits then reach it although it names its module")
    assert rules_of(2, f"&rules={foretold['module']}") == foretold["rules"]
    assert produce(1, f"&rules={old}")[1]["code"] == "wrong-rules"
    raised = net.cli("chain", "limits", "a", "--memory", 32 << 20, "--key", "owner.key", "--dry-run")["got"]["rules"]
    order(net, "a", "owner", f"limits --memory {32 << 20}")
    assert rules_of(2, f"&rules={foretold['module']}") == raised
    while int(plain.read("final")["id"]) < int(tip["number"]):
        pass
    streams[0].read("final")
    assert not any("id" in it for it in streams[0].all if it["event"] == "rules")
    return {it["event"] for it in plain.all} == {"final"}


@case("landing")
def overwritten_upgrade(net: Net) -> bool:
    """Upgrades overtake posts that wait for the rate. One under overwritten rules never gets 200 (bug 303)."""
    net.n = 4
    net.found()
    net.register("a", "--burst", 1, interval_ms=9000)
    gateway, outcomes = net.gateway("a"), collections.Counter[str]()
    parent = post(net, gateway, BUNDLE, "wait=final")[1]["id"]
    with ThreadPoolExecutor() as pool:
        for turn in range(4):
            order(net, "a", "owner", f"upgrade {net.module(2 * turn + 2)}")
            posted = pool.submit(post, net, gateway, BUNDLE, f"parent={parent}")
            time.sleep(0.5)
            if turn % 2:
                gateway.kill()
                gateway.start()
            order(net, "a", "owner", f"upgrade {net.module(2 * turn + 3)}")
            status, first = posted.result()
            if status != 200:
                assert first["code"] == "dropped", first
                outcomes["overwritten"] += 1
                status, first = post(net, gateway, BUNDLE, f"parent={parent}")
            assert status == 200, first
            parent = first["id"]
            outcomes[net.ask(gateway, f"/v1/blocks/{parent}?wait=final&wait_ms=20000")["got"]["stage"]] += 1
    print(dict(outcomes))
    return outcomes["final"] == 4 and outcomes["overwritten"] > 0


@case("landing")
def idle_upgrades(net: Net) -> bool:
    """An idle chain takes one upgrade after another, although each module is larger than the last (bug 2182)."""
    net.n = 4
    net.found()
    net.register("a", module=padded(net, "first.wat", 90_000))
    for turn in (1, 2):
        order(net, "a", "owner", f"upgrade {padded(net, 'next.wat', 90_000 + turn)}")
    chain = shown(net)
    status, block = post(net, net.gateway("a"), struct.pack("<I", 0), "wait=final")
    return len(chain["schedule"]) == 2 and (status, block["header"]["rules"]) == (200, chain["rules"])
