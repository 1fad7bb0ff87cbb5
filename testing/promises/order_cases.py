"""Cases in which a chain's terms meet costly blocks. Each block must become final or free its parent (P54, P106)."""

import collections
import http.client
import http.server
import json
import shutil
import signal
import struct
import tempfile
import threading
import time
from pathlib import Path
from typing import Any, Callable

from net import HERE, Net, Server, rules
from postman import until
from registry import case

MODULE = HERE / "hashing.wat"
QUEUE = 64
# Each order, with its signer and the stages in which it may leave the queue's blocks.
FINAL, EITHER = {"final"}, {"final", "dropped"}
ORDERS = [
    ("registrar", "limits --fuel 100000", FINAL),
    ("registrar", "limits --fuel 100000 --from 20", EITHER),
    ("registrar", "limits --fuel 2000000000", FINAL),
    ("registrar", "limits --cpu-ms 1", FINAL),
    ("registrar", "limits --cpu-ms 4000", FINAL),
    ("registrar", "limits --interval-ms 100 --mean-cpu-ms 400", FINAL),
    ("registrar", "limits --interval-ms 600000", FINAL),
    ("registrar", "limits --mean-cpu-ms 1 --mean-bundle-bytes 1", FINAL),
    ("registrar", "limits --memory 131072", FINAL),
    ("registrar", "limits --bundle-bytes 4", FINAL),
    ("registrar", "limits --burst 256 --module-quota 1000", FINAL),
    ("registrar", "suspend", FINAL),
    ("owner", "limits --fuel 100000", FINAL),
    ("owner", "limits --cpu-ms 1", FINAL),
    ("owner", "limits --mean-cpu-ms 1 --interval-ms 600000", FINAL),
    ("owner", "upgrade other.wat", FINAL),
    ("owner", "upgrade other.wat --from 20", EITHER),
    ("owner", "producers {a} {b}", FINAL),
    ("owner", "producers {b}", EITHER),
]


def padded(net: Net, name: str, size: int) -> str:
    (net.folder / name).write_text(MODULE.read_text().rstrip()[:-1] + f'(data "{"a" * size}"))')
    return name


def taking(net: Net, cpu_ms: int) -> bytes:
    (net.folder / "measured").write_bytes(struct.pack("<I", 20_000))
    took_ms = min(json.loads(net.must("chain", "check", MODULE, "measured", "--json"))["cpu_ms"] for _ in range(3))
    return struct.pack("<II", min(20_000 * cpu_ms // took_ms, 100_000), 0)


def post(net: Net, gateway: Server, bundle: bytes, query: str) -> tuple[int, dict[str, str]]:
    def attempt() -> list[tuple[int, dict[str, str]]]:
        answer = net.ask(gateway, f"/v1/chains/{gateway.chain}/blocks?{query}", bundle, timeout=70)
        return [(answer["status"], answer["got"])] * (answer["status"] not in (0, 500, 503))

    return until("the post is answered", attempt)[0]


def queue_up(net: Net, gateway: Server, bundle: bytes, count: int) -> list[str]:
    """The posts name their heads, so the gateway runs no rules."""
    ids = [rules.ZERO]
    for number in range(1, count + 1):
        status, block = post(net, gateway, bundle, f"parent={ids[-1]}&head={number.to_bytes(32, 'little').hex()}")
        assert status == 200, block
        ids.append(block["id"])
    return ids[1:]


def order(net: Net, chain: str, signer: str, words: str) -> None:
    command, *options = words.format(**net.keys).split()
    done = net.cli("chain", command, chain, *options, "--key", f"{signer}.key")
    assert done["code"] == 0, done


def ends(net: Net, gateway: Server, ids: list[str]) -> collections.Counter[str]:
    """Waits until all these have ended, and a light block is final after the last of them that is."""

    def stage(block: str) -> str:
        return str((net.ask(gateway, f"/v1/blocks/{block}?wait_ms=2000")["got"] or {}).get("stage"))

    for block in ids:
        until(f"{block} has ended", lambda block=block: stage(block) in EITHER, 60)  # type: ignore[misc]
    stages = collections.Counter(map(stage, ids))
    status, light = post(net, gateway, bytes(4), "wait=final")
    assert (status, light["stage"]) == (200, "final") and net.ask(gateway, "/readyz")["status"] == 200, light
    return stages


def against_a_queue(net: Net, orders: list[tuple[str, str, set[str]]], count: int, cpu_ms: int) -> bool:
    """The queue stands still at first. After the order, the registrar lets it drain as fast as it can."""
    net.n = 4
    net.found()
    bundle, held = taking(net, cpu_ms), []
    padded(net, "other.wat", 1)
    for turn, (signer, words, allowed) in enumerate(orders):
        net.register(chain := f"c{turn}", "--burst", 1, module=str(MODULE), interval_ms=60_000)
        ids = queue_up(net, gateway := net.gateway(chain), bundle, count)
        order(net, chain, signer, words)
        net.ask(gateway, f"/v1/blocks/{ids[-1]}?wait_ms=2000")
        order(net, chain, "registrar", "limits --interval-ms 100 --mean-cpu-ms 4000 --mean-bundle-bytes 5242880")
        order(net, chain, "registrar", "resume")
        order(net, chain, "owner", "producers {a}")
        print(f"the {signer}'s {words}:", dict(stages := ends(net, gateway, ids)), flush=True)
        held.append(set(stages) <= allowed)
        gateway.kill()
    return all(held)


@case("long")
def every_order(net: Net) -> bool:
    """Each order of the registrar and the owner meets a full queue."""
    return against_a_queue(net, ORDERS, QUEUE, 120)


@case("landing")
def cut_time(net: Net) -> bool:
    """A cut of fuel spares the queue, and one of time that names a block leaves none in doubt (bug 1022)."""
    orders = [("registrar", "limits --fuel 100000", FINAL), ("owner", "limits --cpu-ms 1 --from 5", EITHER)]
    return against_a_queue(net, orders, 10, 250)


@case("long")
def cut_time_spares_a_queue(net: Net) -> bool:
    """A cut of time drops no block that has got 200 (bug 303)."""
    return against_a_queue(net, [("owner", "limits --cpu-ms 1", FINAL)], 30, 250)


@case("landing")
def spared_queue(net: Net) -> bool:
    """Lower limits drop no block beyond the window, and `--from` makes room in a full quota (bug 303)."""
    held = against_a_queue(net, [("registrar", "limits --bundle-bytes 4", FINAL)], 30, 1)
    net.register("idle", "--module-quota", 250_000, module=padded(net, "first.wat", 100_000))
    order(net, "idle", "owner", f"upgrade {padded(net, 'second.wat', 100_001)}")
    # Bugs 1570 and 1576: a rejected upgrade gives no other order.
    before = net.cli("chain", "show", "idle")["got"]
    refused = net.cli("chain", "upgrade", "idle", padded(net, "huge.wat", 300_000), "--from", 1, "--key", "owner.key")
    assert refused["code"] == 1 and net.cli("chain", "show", "idle")["got"]["schedule"] == before["schedule"]
    assert len(before["schedule"]) == 2
    order(net, "idle", "owner", "upgrade second.wat --from 1")
    order(net, "idle", "owner", f"upgrade {padded(net, 'third.wat', 100_002)}")
    return held


@case("landing")
def cold_gateway(net: Net) -> bool:
    """A gateway without compiled rules refuses a slow block, or drops one that it has not run (bug 1023)."""
    net.n = 4
    net.found()
    net.register("a", "--cpu-ms", 50, module=padded(net, "large.wat", 1_200_000))
    gateway, bundle = net.gateway("a"), taking(net, 350)
    status, answer = post(net, gateway, bundle, f"parent={rules.ZERO}")
    print("the slow block:", status, answer.get("detail"))
    is_refused = (status, answer.get("code")) == (422, "too-slow")
    return is_refused and ends(net, gateway, queue_up(net, gateway, bundle, 2)) == {"dropped": 2}


@case("landing")
def workerless_gateway(net: Net) -> bool:
    """A gateway that can start no worker is not ready, until it can again (P92; bug 1562)."""
    net.n = 4
    net.found()
    net.register("a", module=str(MODULE))
    with tempfile.TemporaryDirectory() as folder:
        net.program = shutil.copy(net.program, folder)
        gateway = net.gateway("a")
        assert post(net, gateway, bytes(4), "wait=final")[0] == 200
        Path(net.program).chmod(0o644)
        gateway.signal_workers(signal.SIGKILL)
        until("posts fail", lambda: net.ask(gateway, "/v1/chains/a/blocks", bytes(4))["status"] == 503, 30)
        until("it says why", lambda: "can run no rules" in str(net.ask(gateway, "/readyz")["got"]), 30)
        Path(net.program).chmod(0o755)
        until("it is ready again", lambda: net.ask(gateway, "/readyz")["status"] == 200, 30)
        return post(net, gateway, bytes(4), "wait=final")[0] == 200


@case("long")
def slow_for_a_group(net: Net) -> bool:
    """Among 61, a group and its spares are under a third. The gateway then times the block, also after a restart."""
    net.n = 61
    net.found(pace_ms=500)
    net.register("a", "--cpu-ms", 1, module=str(MODULE))
    gateway, bundle = net.gateway("a"), taking(net, 200)
    [block] = queue_up(net, gateway, bundle, 1)
    reason = until("it has ended", lambda: net.ask(gateway, f"/v1/blocks/{block}")["got"].get("reason"), 60)
    print(reason)
    gateway.kill()
    gateway.start()
    gateway.whole()
    return " ms here" in reason and ends(net, gateway, [block]) == {"dropped": 1}


def behind_proxies(
    net: Net, hear: Callable[[bytes], None], loses: Callable[[str], bool] = lambda _: False
) -> tuple[str, int]:
    """Founds a network whose orders can be heard on their way. Gives a quota that only one chain can have."""

    class Proxy(http.server.BaseHTTPRequestHandler):
        def forward(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if self.path == "/v1/orders":
                hear(body)
            if loses(self.path):
                return
            connection = http.client.HTTPConnection(net.host, self.connection.getsockname()[1] + 200, timeout=30)
            connection.request(self.command, self.path, body, dict(self.headers))
            answer = connection.getresponse()
            self.send_response_only(answer.status)
            for name in ("Content-Type", "lattice-signature"):
                self.send_header(name, answer.getheader(name, ""))
            self.end_headers()
            self.wfile.write(answer.read())

        do_GET = do_POST = forward

    class Quiet(http.server.ThreadingHTTPServer):
        def handle_error(self, request: object, client_address: object) -> None:
            """A command hangs up once it has enough answers."""

    net.n = 4
    net.found()
    for v in net.v:
        net.thread(Quiet((net.host, v.port - 200), Proxy).serve_forever)
    genesis = (net.folder / "genesis.json").read_text()
    (net.folder / "proxied.json").write_text(genesis.replace(f"{net.host}:181", f"{net.host}:179"))
    return "--module-quota", json.loads(genesis)["params"]["total_module_bytes"] * 2 // 3


@case("long")
def overtaken_order(net: Net) -> bool:
    """Another order takes the room just as a signature leaves. What is then rejected never comes back (bug 1019)."""
    kept: set[bytes] = set()
    turn = threading.Lock()

    def overtake(body: bytes) -> None:
        if int(json.loads(body)["signature"], 16):
            with turn:
                if not kept:
                    order(net, "old", "registrar", "limits %s %d" % most)
                kept.add(body)

    def stays_rejected(*command: Any) -> bool:
        kept.clear()
        refused = net.cli("chain", *command, *most, "--key", "registrar.key", genesis="proxied.json")
        order(net, "old", "registrar", "limits --module-quota 100000")
        late = {net.ask(net.v[0], "/v1/orders", body)["status"] for body in list(kept)}
        print(refused["said"], "\nthe late requests:", late)
        return "the order is rejected" in refused["said"] and late == {422}

    most = behind_proxies(net, overtake)
    net.register("old")
    net.register("other")
    return stays_rejected("limits", "other") & stays_rejected("register", "new", MODULE, "--producer", net.keys["a"])


@case("landing")
def unseen_registration(net: Net) -> bool:
    """A registration takes effect unseen, and each later try comes after its last height (bug 1900)."""
    signed_at: list[float] = []

    def is_blind() -> bool:
        return bool(signed_at) and time.monotonic() < signed_at[0] + 35

    def delay(body: bytes) -> None:
        sent = json.loads(body)
        if int(sent["signature"], 16):
            signed_at.append(time.monotonic())
            return
        last = sent["body"]["register_until"]["last_height"]
        while is_blind() and net.ask(net.v[0], "/v1/change")["got"]["height"] <= last:
            time.sleep(0.1)

    def hasten(gateway: Server) -> None:
        """An idle relay chain is slower than a request's time limit."""
        while not net.over.wait(0.05):
            net.ask(gateway, "/v1/chains/busy/blocks", bytes(4))

    behind_proxies(net, delay, lambda path: path.startswith("/v1/chains/") and is_blind())
    net.register("busy", interval_ms=100)
    net.thread(hasten, net.gateway("busy"))
    keys = ("--producer", net.keys["a"], "--key", "registrar.key")
    done = net.cli("chain", "register", "new", MODULE, *keys, genesis="proxied.json", timeout=130)
    print(done["said"])
    return bool(done["code"] == 0 and net.cli("chain", "show", "new")["code"] == 0)


@case("landing")
def second_cut(net: Net) -> bool:
    """A slowed chain's second cut is as complete as its first (bug 1560)."""
    net.n = 4
    net.found()
    net.register("slowed")
    cuts = ("--interval-ms=6000", "--bundle-bytes=3000", "--bundle-bytes=2000", "--fuel=100000")
    ends = [net.cli("chain", "limits", "slowed", cut, "--key", "registrar.key") for cut in cuts]
    print(*(end["said"] for end in ends))
    return all(end["code"] == 0 for end in ends)


@case("landing")
def rejected_order(net: Net) -> bool:
    """Proxies keep the requests of a rejected registration, and deliver them once it would fit (P265; bug 1019)."""
    kept: set[bytes] = set()
    most = behind_proxies(net, kept.add)
    net.register("old", *most)
    keys = ("--producer", net.keys["a"], "--key", "registrar.key")
    refused = net.cli("chain", "register", "unwanted", MODULE, *keys, *most, genesis="proxied.json")
    assert "the order is rejected" in refused["said"] and kept, refused
    order(net, "old", "registrar", "limits --module-quota 100000")
    late = {net.ask(net.v[0], "/v1/orders", body)["status"] for body in list(kept)}
    print("the late requests:", late)
    return late == {422}
