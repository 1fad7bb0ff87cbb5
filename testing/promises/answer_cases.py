"""Every route, from one table, in each state in which a server could say no too soon. cases.py runs them."""

import http.client
import json
import shutil
import signal
import subprocess
import sys
import threading
from dataclasses import dataclass, field
from pathlib import Path
from time import monotonic, sleep
from typing import Any, Callable

import changes
import signer
from acts import bring_back, each
from fixes import move_api
from kept_mail_cases import begin, change_validators, has_inherited_a_proof, mailboxes, outlast
from net import HERE, Net, Server, at_once
from postman import POSTMAN, ZERO, Chain, sending, until
from registry import case

NOT_NOW = (0, 429, 503)
STRANGER = "2" * 64


@dataclass
class Probe:
    """A request, and its one right answer. `words` must be in that answer, or in a stream's first event."""

    path: str
    words: str | bytes = b""
    status: int = 200
    body: bytes | None = None
    headers: dict[str, str] = field(default_factory=dict)

    def send(self, net: Net, server: Server) -> tuple[int, bytes]:
        connection = http.client.HTTPConnection(net.host, server.port, timeout=20)
        try:
            connection.request("GET" if self.body is None else "POST", self.path, self.body, self.headers)
            got = connection.getresponse()
            if got.getheader("Content-Type") != "text/event-stream":
                return got.status, got.read()
            return (200, next(line for line in got if line.startswith(b"data"))) if self.words else (200, b"")
        except (OSError, http.client.HTTPException, StopIteration):
            return 0, b""
        finally:
            connection.close()

    def is_answered(self, net: Net, server: Server) -> bool:
        status, body = self.send(net, server)
        words = self.words.encode() if isinstance(self.words, str) else self.words
        # That claims less than "unknown", and is as true of a block that never was.
        has_no_record = words == b"unknown-block" and b'"code":"no-record"' in body
        is_right = status == self.status and words in body or has_no_record
        assert is_right or status in NOT_NOW, f"{server.name} answers {self.path} with {status} {body[:400]!r}"
        return is_right


Table = dict[str, list[Probe]]


def make_table(net: Net) -> tuple[Table, Any]:
    """The chain `bank` pays `shop` in its only block. Gives what each route must say from then on, and that block."""
    bank, _ = Chain(net, "bank", "shop"), Chain(net, "shop", "bank")
    bundle = bank.insist("/prepare", sending([("shop", b"payment")])).body
    block = bank.insist(f"/blocks?wait=final&parent={ZERO}", bundle).json()
    own, header, letter = block["id"], block["header"], bank.insist("/outbox/shop?after=0").body
    rival = {"lattice-header": signer.signed(net, header)}  # type: ignore[no-untyped-call]

    def of_block(route: str, words: str | bytes = own) -> list[Probe]:
        return [Probe(f"/v1/blocks/{own}{route}", words), Probe(f"/v1/blocks/{STRANGER}{route}", "unknown-block", 404)]

    def of_chain(route: str, words: str = own) -> list[Probe]:
        return [Probe(f"/v1/chains/bank{route}", words), Probe(f"/v1/chains/nobody{route}", "unknown-chain", 404)]

    table = {
        "get /v1/blocks/{id}": of_block("", '"stage":"final"'),
        "get /v1/blocks/{id}/bundle": of_block("/bundle", bundle),
        "get /v1/blocks/{id}/letters/{to}": of_block("/letters/shop", "payment"),
        "get /v1/blocks/{id}/proof": of_block("/proof"),
        "get /v1/blocks/{id}/ruling": of_block("/ruling"),
        "get /v1/blocks/{id}/stage": of_block("/stage", '"kind":"final"'),
        "get /v1/blocks/{id}/header": [Probe(f"/v1/blocks/{STRANGER}/header", "unavailable", 503)],
        "get /v1/chains": [Probe("/v1/chains", own)],
        "get /v1/chains/{name}": of_chain(""),
        "get /v1/chains/{name}/rules": of_chain("/rules", "module"),
        "get /v1/chains/{name}/final/{number}": [
            *of_chain("/final/1"),
            Probe("/v1/chains/bank/final/2", "not-final", 404),
        ],
        "get /v1/chains/{name}/events": of_chain("/events"),
        "get /v1/chains/{name}/history": of_chain("/history"),
        "get /v1/chains/{name}/proof": of_chain(f"/proof?nonce={STRANGER}"),
        "get /v1/chains/{name}/voucher": [
            Probe("/v1/chains/bank/voucher", '"chain":"'),
            Probe("/v1/chains/nobody/voucher", "null"),
        ],
        "get /v1/chains/{name}/arrived": [Probe("/v1/chains/nobody/arrived", "no-record", 410)],
        "get /v1/chains/{name}/held": [Probe("/v1/chains/bank/held?after=1", "[]")],
        "get /v1/chains/{name}/inbox": [Probe("/v1/chains/shop/inbox?wait_ms=15000", '"waiting":1')],
        "get /v1/chains/{name}/outbox/{to}": [Probe("/v1/chains/bank/outbox/shop?after=0", "payment")],
        "get /v1/mailboxes": [Probe("/v1/mailboxes", '"bank":1')],
        "get /v1/mailboxes/{root}": [Probe(f"/v1/mailboxes/{header['mail']['mailbox']}", "shop")],
        "get /v1/chains/{name}/untaken": [Probe("/v1/chains/bank/untaken", '"shop":{"sent":1,"taken":0')],
        "get /v1/chains/{name}/untaken/{to}": [Probe("/v1/chains/bank/untaken/shop?after=1&hashes=0", "bank")],
        "get /v1/untaken/{name}": [Probe("/v1/untaken/bank", '"hash"')],
        "get /v1/untaken/{name}/copy": [Probe("/v1/untaken/bank/copy")],
        "get /v1/admission": [Probe("/v1/admission", "stale", 409, headers=rival)],
        "get /v1/change/barred": [Probe(f"/v1/change/barred?chain=bank&block={own}", "false")],
        "get /v1/change/estate/{key}": [Probe(f"/v1/change/estate/{STRANGER}", "no-record", 410)],
        "get /v1/blocks/{id}/quick-proof": [Probe(f"/v1/blocks/{STRANGER}/quick-proof", "not-final", 404)],
        "get /v1/doctor/reaches/{index}": [Probe("/v1/doctor/reaches/1")],
        "get /v1/relay/headers": [Probe("/v1/relay/headers?from=1000000", "[]")],
        "get /v1/relay/{height}": [Probe("/v1/relay/1000000", "unknown-block", 404)],
        "post /v1/chains/{name}/blocks": [Probe(f"/v1/chains/bank/blocks?parent={ZERO}&wait=final", own, body=bundle)],
        "post /v1/chains/{name}/prepare": [Probe("/v1/chains/bank/prepare", "shop", body=b"")],
        "post /v1/chains/{name}/inbox": [Probe("/v1/chains/shop/inbox", body=letter)],
    }
    table |= {f"get /v1/{route}": [Probe(f"/v1/{route}", "[]")] for route in ("disputes", "offences")}
    # These tell only of the server or its epoch, and deny nothing.
    plain = "status validators events checks genesis change change/opening change/handover change/earlier"
    plain += " change/inherited change/waiver change/locations change/genesis doctor/compiler"
    for path in ["/healthz", "/readyz", "/metrics", "/openapi.json", *(f"/v1/{it}" for it in plain.split())]:
        table[f"get {path}"] = [Probe(path)]
    # What is signed reaches these through the gateways and the commands. No client goes by one refusal.
    for route in ("hand-in", "hand-in/ahead", "hand-in/stripe", "candidates", "orders", "change", "change/discharge", "relay/seal"):
        table[f"post /v1/{route}"] = [Probe(f"/v1/{route}", "bad-request", 400, b"junk\n")]
    return table, block


def routes_of(net: Net, server: Server) -> set[str]:
    paths = net.ask(server, "/openapi.json")["got"]["paths"]
    return {f"{method} {path}" for path, methods in paths.items() for method in methods}


class Examiner:
    def __init__(self, net: Net) -> None:
        self.net, (self.table, self.block) = net, make_table(net)
        self.routes = [routes_of(net, server) for server in (net.v[0], net.gateways[0])]
        assert not (odd := set.union(*self.routes) ^ set(self.table)), f"the table and the documents differ in {odd}"

    def probes(self, server: Server) -> list[Probe]:
        """A gateway's own routes are for its own chain."""
        shared, own = self.routes[0], self.routes[bool(server.chain)]
        rows = [(route, probe) for route in own for probe in self.table[route]]
        return [it for route, it in rows if route in shared or it.path.split("/")[3] == server.chain]

    def examine(self, state: str, servers: list[Server], meanwhile: Callable[[], object] = lambda: None) -> None:
        """Asks everything again and again, until `meanwhile` has ended and each server has given each answer."""
        print(state, flush=True)
        ended, deadline = threading.Event(), monotonic() + 200

        def insist(job: tuple[Server, Probe] | None) -> None:
            if job is None:
                try:
                    meanwhile()
                finally:
                    ended.set()
            while job and not all([ended.is_set(), job[1].is_answered(self.net, job[0])]):
                assert monotonic() < deadline, f"{job[0].name} never answers {job[1].path}"
                sleep(0.15)

        jobs = [None, *((server, probe) for server in servers for probe in self.probes(server))]
        at_once(insist, jobs, len(jobs))

    def leave_out(self, is_it: Callable[[Probe], bool]) -> None:
        self.table = {route: [it for it in probes if not is_it(it)] for route, probes in self.table.items()}

    def on_new_disks(self, state: str, servers: list[Server]) -> None:
        each(Server.wipe, servers)
        self.examine(state, servers, lambda: bring_back(servers))


@case("landing")
def every_route(net: Net) -> bool:
    """Each route gives the right answer or none: on old and new disks, in an outage, and after each kind of change."""
    begin(net, 600)
    net.v[0].copy_disk()
    examiner = Examiner(net)
    servers = [net.v[0], *net.gateways]

    def outage() -> None:
        each(Server.start, servers)
        sleep(5)
        each(Server.start, net.v)

    each(Server.kill, net.v + net.gateways)
    net.v[0].roll_back()
    examiner.examine("after an outage, one with a disk from before the chains", servers, outage)
    examiner.on_new_disks("on new disks", servers)

    upgrade = ("chain", "upgrade", "bank", POSTMAN, "--key", "owner.key", "--fuel", 87654321, "--from", 2)
    assert net.cli(*upgrade)["code"] == 0
    examiner.table["get /v1/chains/{name}/rules"][0].words = "87654321"
    examiner.examine("after an upgrade of the rules", servers)

    examiner.leave_out(lambda probe: bool(probe.headers))  # A signature holds for one epoch.
    old, new = list(net.v), list(changes.successor(net, dict(enumerate(net.v)), [0, 1, 2, 3, 4], 2).values())
    net.v += new

    def change() -> None:
        each(Server.start, new)
        until("it has settled", lambda: changes.has_settled(net, old), 150)

    examiner.examine("through a change of validators", [new[0], *net.gateways], change)
    [new[0].data] = new[0].home.glob("data*")
    examiner.on_new_disks("on new disks after it", [new[0], *net.gateways])
    return True


@case("long")
def idle_routes(net: Net) -> bool:
    """The same for chains that have been idle for longer than bundles are kept (bugs 1412 and 1413)."""
    begin(net, 10)
    examiner = Examiner(net)
    outlast(net, examiner.block)
    expired = (STRANGER + "/", "blocks/" + STRANGER, "/bundle", "/letters", "/outbox", "/admission", "/blocks?")
    examiner.leave_out(lambda probe: any(part in probe.path for part in expired))
    each(Server.wipe, net.gateways)
    old, new = list(net.v), list(change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3], 2).values())
    shutil.copy(new[0].home / "genesis.json", net.genesis)
    examiner.examine("just after a change", [new[0], *net.gateways], lambda: bring_back(net.gateways))

    until("all is inherited", lambda: all(has_inherited_a_proof(it) and mailboxes(it) for it in new))
    until("the old epoch has retired", lambda: not any(it.process for it in old), 200)
    examiner.on_new_disks("on new disks once the old epoch is gone", [new[0], *net.gateways])

    # Bug 1501. Its peers' APIs are out of reach, and the mesh is sound.
    sound = (genesis := new[0].home / "genesis.json").read_text()
    genesis.write_text(sound.replace(":1950", ":1700"))
    new[0].lose("inherited.json")
    new[0].start()
    until("it is ready", lambda: Probe("/readyz").is_answered(net, new[0]))
    assert not new[0].whole(60), "chunks_missing is 0 without the proof"
    genesis.write_text(sound)

    # What nobody has must be denied in the end, though each validator asks the others first.
    each(Server.kill, new)
    for server in new:
        shutil.rmtree(server.data / "mailboxes")
        (server.data / "inherited.json").unlink(missing_ok=True)
    each(Server.start, new)
    paths = "/v1/chains/bank/final/1", examiner.table["get /v1/mailboxes/{root}"][0].path
    until("both are denied", lambda: all(Probe(path, status=410).is_answered(net, it) for it in new for path in paths))
    return all(server.whole() for server in new)


@case("landing")
def doctor_under_faults(net: Net) -> bool:
    """The doctor fails a disk that cannot be read or has stalled, and does not pass workers that hang (bug 1701)."""
    begin(net)
    own = net.v[0]

    def fails(check: str) -> bool:
        line = ["env", f"LD_PRELOAD={net.folder}/faults.so", f"FAULTS={own.home}/faults"]
        line += [net.program, "doctor", "--json"]
        done = subprocess.run([*line, "--config", f"{own.home}/config.toml"], capture_output=True, timeout=100)
        [found] = [it for it in json.loads(done.stdout)["findings"] if it["check"] == check]
        print(found)
        return bool(done.returncode == 1 and found["grade"] == "fail")

    held = [not fails("disk")]
    sleep(5)  # The validator keeps its verdict for so long.
    own.signal_workers(signal.SIGSTOP)
    held.append(fails("workers") or net.ask(own, "/v1/doctor/compiler", timeout=2)["status"] == 200)
    own.signal_workers(signal.SIGCONT)
    for how in ("reads_fail", "stalled"):
        own.disk(how)
        held.append(fails("disk"))
    own.disk("sound")
    print(held)
    return all(held)


@case("long")
def doctors_eyes(net: Net) -> bool:
    """The doctor judges the API as others see it, and the compiler as its validator does (bugs 240 and 1647)."""
    begin(net)
    own, others = net.v[0], net.v[1:]

    def grade(check: str) -> Any:
        line = [net.program, "doctor", "--json", "--config", own.home / "config.toml"]
        report = json.loads(subprocess.run(line, capture_output=True, timeout=100).stdout)
        [found] = [it for it in report["findings"] if it["check"] == check]
        print(found)
        return found["grade"]

    def hide_from(blind: list[Server]) -> Any:
        for server in net.v:
            port = 17000 if server in blind else own.port
            genesis = Path(net.genesis).read_text().replace(f':{own.port}"', f':{port}"')
            (server.home / "genesis.json").write_text(genesis)
        each(Server.kill, net.v)
        bring_back(net.v)
        return grade("api")

    grades = [hide_from(others), hide_from([own]), hide_from([]), grade("workers")]
    own.kill()
    own.command = [sys.executable, str(HERE / "no_new_code.py"), *own.command]
    bring_back([own])
    return [*grades, grade("workers")] == ["fail", "warn", "ok", "ok", "warn"]


@case("landing")
def status_in_an_outage(net: Net) -> bool:
    """`lattice status` gives the age as of its answer, and does not wait for a lost quorum (bug 1641)."""
    begin(net)
    for strike in (Server.pause, Server.kill):
        each(strike, net.v[:2])
        began = monotonic()
        got = net.cli("status")["got"]
        print(f"after {(took := monotonic() - began):.1f} s, the newest relay block is {got['relay_age_s']} s old")
        assert got["relay_age_s"] > took / 2 and len(got["validators"]["silent"]) == 2
        each(Server.kill, net.v[:2])
        bring_back(net.v)
    return True


@case("landing")
def hidden_quorum(net: Net) -> bool:
    """A gateway that reaches too few validators names that cause, and does not advise a risk (bug 1641)."""
    begin(net)
    net.register("a")
    (gateway := net.gateway("a")).wipe()
    for server in net.v[:2]:
        move_api(server)
    gateway.start()
    said = until("it waits for lists", lambda: (it := Probe("/readyz").send(net, gateway)[1]).count(b"to list") and it)
    return b"--force-block" not in bytes(said) and b"lattice status" in bytes(said)


def outlasts_a_change(net: Net, later: list[tuple[str, bytes]], large: int = 0) -> bool:
    """The receiver has a message, and sleeps through the sender's next block, its loss and a change of validators.
    Before it come some `large` ones, which fill the validators' room."""
    begin(net, 10, 1 if large else 0)
    bank, shop = Chain(net, "bank", ""), Chain(net, "shop", "bank")
    bank.make(sending([("shop", bytes(250_000))] * large + [("shop", b"kept")]))
    until("it is on the receiver's disk", (shop.gateway.data / "mail/in/bank.0").exists)
    shop.gateway.kill()
    outlast(net, bank.make(sending(later)))
    bank.gateway.wipe()
    new = change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 4], 2)
    until("it is inherited", lambda: all(map(mailboxes, new.values())))
    sleep(12)  # The old epoch's proofs count for the retention at most.
    bring_back([shop.gateway])
    sleep(10)
    return bool(shop.peer("bank")["ready"] == large + 1 and shop.make(b"", f"take=bank:{large + 1}"))


@case("long")
def anchor_in_a_mailbox(net: Net) -> bool:
    """An idle sender's mailbox gives an old message a new proof (P113; bug 1528)."""
    return outlasts_a_change(net, [])


@case("long")
def message_before_a_lost_one(net: Net) -> bool:
    """The same although a later message is lost (P113; bug 1528)."""
    return outlasts_a_change(net, [("shop", b"lost" * 60_000)], large=6)
