"""Cases on messages between chains. cases.py runs them, with $SEED."""

import json
import os
import random
import shutil
import struct
import subprocess
import threading
from time import sleep

import changes
from acts import bring_back, each
from net import Server, at_once
from postman import ZERO, Chain, head_after, order, sending, streams, until
from registry import case


class Correspondence:
    """Chains that all send to each other, and queue blocks without waiting for them."""

    def __init__(self, net, *names):
        self.net, self.chains, self.sends = net, [Chain(net, name, "all") for name in names], True
        for chain in self.chains:
            net.thread(chain.follow), net.thread(self.produce, chain)

    def produce(self, chain):
        rng, tip = random.Random(chain.name), None
        while not self.net.over.wait(rng.uniform(0.1, 0.5)):
            sizes = rng.choices([0, 50, 3000, 256 << 10], [5, 90, 10, 1], k=rng.randrange(8) * self.sends)
            receivers = rng.sample(self.chains, 2)
            sent = [(rng.choice(receivers).name, (b"m" + rng.randbytes(size))[:size]) for size in sizes]
            if not tip and (parent := chain.call("/inbox", timeout_s=8).json().get("parent")):
                got = chain.call(f"/v1/blocks/{parent}?hint=true", timeout_s=8)
                tip = dict(id=ZERO, head=ZERO) if parent == ZERO else got.status == 200 and got.json()
            tip = tip and chain.extend(tip, sent)

    def arrives(self):
        """Each message of a final block is taken once, whole and in order, and nothing else is."""
        self.sends = False
        sleep(10)
        goals = [chain.insist("").json()["included"]["number"] + 2 for chain in self.chains]
        until("the chains go on", lambda: all(len(it.final) >= n for it, n in zip(self.chains, goals, strict=True)), 60)
        until("all has arrived", lambda: all(sent == taken for _, sent, taken in streams(self.chains)), 60)
        print("messages:", {pair: len(sent) for pair, sent, _ in streams(self.chains)})
        return all(len(sent) > 20 for _, sent, _ in streams(self.chains))


def is_sound(net):
    """No thread or server has failed, and only liars are disabled."""
    events = [json.loads(line) for line in (net.folder / "record.jsonl").read_text().splitlines()[:-1]]
    failures = [event for event in events if event["kind"] in ("broken", "exit")]
    failures += [it.name for it in net.v + net.gateways if "panicked" in (it.home / "log").read_text(errors="replace")]
    print("failures:", failures[:3])
    return not failures and set(net.ask(net.gateways[0], "/v1/status")["got"]["disabled"]) <= set(net.liars)


class Bank:
    """A payments chain, run by `lattice-payments` alone."""

    NAMES, PEOPLE, FUNDS = ("east", "west", "north"), ("ann.key", "bob.key", "cy.key"), 1_000_000

    def __init__(self, net, name, partners, *terms, every_ms=200):
        self.net, self.name, self.partners, self.paid = net, name, partners, 0
        funds = [f"--fund={person}={self.FUNDS}" for person in self.PEOPLE]
        head = self.command("init", *funds, "--partners", ",".join(partners))["head"]
        terms = "--first-head", head, *terms
        self.chain = Chain(net, name, ",".join(self.NAMES), *terms, module="partners.wasm", every_ms=every_ms)
        self.at = "--chain", name, "--gateway", f"http://{net.host}:{self.chain.gateway.port}"

    def command(self, *words, life_s=100):
        line = [self.net.program + "-payments", "--json", "--ledger", f"{self.name}.ledger", *map(str, words)]
        try:
            done = subprocess.run(line, capture_output=True, cwd=self.net.folder, timeout=life_s)
        except subprocess.TimeoutExpired:
            return None
        self.net.add("payments", line=line[3:], code=done.returncode, said=done.stderr.decode()[-300:])
        return None if done.returncode else json.loads(done.stdout)

    def trade(self, stop):
        rng = random.Random(self.name)
        while not stop.is_set():
            people, amount = rng.choices(self.PEOPLE, k=2), rng.randrange(1, 1000)
            pay = "transfer", "--from", people[0], "--to", people[1], "--amount", amount
            pay += "--to-chain", rng.choice(self.partners), *rng.choice([(), (), ("--deadline-ms", 1)])
            words = rng.choice([pay, pay, ("receive", "--wait-ms", 0)])
            if self.command(*words, *self.at, life_s=rng.choice([20, 20, 20, rng.uniform(0, 0.5)])):
                self.paid += words is pay
            else:
                sleep(0.3), self.command("sync", *self.at, life_s=20)

    def is_square(self, banks):
        self.command("sync", *self.at), self.command("receive", "--wait-ms", 500, *self.at)
        received = [self.chain.peer(it.name).get("received", 0) for it in banks]
        sent = [it.chain.peer(self.name).get("sent", 0) for it in banks]
        is_idle = self.chain.insist("/inbox").json()["parent"] == (tip := self.chain.insist("").json()["final"])["id"]
        return is_idle and self.command("head")["head"] == tip["head"] and received == sent


def haunt(net, chain, to):
    """A block with a wrong head, through the lying backers. It takes what waits, and sends what must never arrive."""
    (net.folder / "ghost").write_bytes(sending([(to, b"ghost")]))
    submit = "submit", chain, "ghost", "--key", "a.key", "--head", "1" * 64, "--senders", "all", "--backers", "5,6"
    until("the liars are caught", lambda: net.cli(*submit) and net.ask(net.v[0], "/v1/status")["got"]["disabled"])


def make_people(net):
    for words in [("rules", "--partners", "partners.wasm"), *(("keygen", person) for person in Bank.PEOPLE)]:
        subprocess.run([net.program + "-payments", *words], cwd=net.folder, check=True, capture_output=True)


def open_banks(net):
    make_people(net)
    # North does not take West's money, and sends it back.
    return [Bank(net, "east", ["west", "north"]), Bank(net, "west", ["east", "north"]), Bank(net, "north", ["east"])]


def all_has_crossed(net, banks, post):
    arrived = post.arrives()
    for _ in range(2):
        until("no money is on its way", lambda: all(at_once(lambda bank: bank.is_square(banks), banks)), 60)
    sums = {it.name: sum(it.command("balance", person)["balance"] for person in Bank.PEOPLE) for it in banks}
    print("money:", sums, "payments:", {bank.name: bank.paid for bank in banks})
    return arrived and sum(sums.values()) == 9 * Bank.FUNDS and all(it.paid > 5 for it in banks) and is_sound(net)


@case("long")
def money_crosses(net):
    """Money and messages cross while validators and gateways are killed, paused, wiped and rolled back (P111, P112)."""
    rng = net.rng = random.Random(f"{net.act} {os.environ.get('SEED', 1)}")
    net.found({5: ["back-invalid"], 6: ["back-invalid"]})
    banks = open_banks(net)
    post, stop = Correspondence(net, "p", "q", "r"), threading.Event()
    traders = [net.thread(bank.trade, stop) for bank in banks]
    sleep(6), each(Server.copy_disk, net.gateways), post.chains[0].gateway.pause()
    haunt(net, "p", "q"), post.chains[0].gateway.resume()
    for _ in range(14):
        gateways, validator = rng.sample(net.gateways, 2), rng.choice(net.honest)
        for gateway in gateways:
            rng.choice([gateway.kill, gateway.pause, gateway.wipe, gateway.roll_back])()
        outage = [Server.kill, Server.pause][rng.randrange(2)]
        each(outage, rng.sample(net.v, rng.choice([1, 1, 2, 7])))
        if rng.random() < 0.25 and not any("lost" in it.troubles for it in net.v):
            validator.wipe()
        sleep(rng.uniform(0.5, 4))
        each(Server.resume, net.v + gateways), each(Server.start, net.v + gateways)
        each(Server.whole, gateways), each(lambda it: it.whole(1), net.v), sleep(rng.uniform(1, 4))
        each(Server.copy_disk, [it for it in gateways if not (it.home / "copy").exists()])
    stop.set(), each(threading.Thread.join, traders)
    return all_has_crossed(net, banks, post)


@case("long")
def mail_outlives(net):
    """An idle sender's messages outlive its bundles, two changes of validators and lost disks (P113)."""
    net.n, net.retention_s = 4, 20
    net.found(pace_ms=40)
    idle = Chain(net, "idle", "")
    patient, wiped, unlucky = (Chain(net, name, "idle") for name in ("patient", "wiped", "unlucky"))
    post = Correspondence(net, "p", "q")
    for some in (b"abc", b"de", b"fghijk"):
        for names in (("patient", "wiped"), ("unlucky",)):
            idle.make(sending((name, bytes([byte])) for name in names for byte in some))
    last = idle.make(b"it sends nothing")
    bundle = idle.insist(f"/v1/blocks/{last['id']}/bundle").body

    def takes(chain, first, payloads, body=b""):
        until("it is ready", lambda: chain.peer("idle").get("ready", 0) >= len(payloads), 30)
        before, taken = chain.insist("").json()["final"]["head"], enumerate(payloads, first)
        expected = head_after(before, [("idle", number, bytes([byte])) for number, byte in taken], body)
        assert chain.make(body, f"take=idle:{len(payloads)}")["head"] == expected

    old = dict(enumerate(net.v))
    for epoch, members in ((2, [0, 1, 2, 3, 4]), (3, [0, 1, 3, 4])):
        new = changes.successor(net, old, members, epoch)
        each(Server.start, new.values())
        net.v += new.values()
        until("it has settled", lambda old=old: changes.has_settled(net, list(old.values())), 150)
        takes(patient, 2 * epoch - 4, b"ac"[epoch - 2 :][:1])
        sleep(2.5 * net.retention_s), each(Server.kill, old.values())
        [new[1].data] = new[1].home.glob("data*")
        new[1].wipe(), patient.gateway.kill(), bring_back([new[1], patient.gateway])
        takes(patient, 2 * epoch - 3, b"bd"[epoch - 2 :][:1])
        old = new
    shutil.copy(old[0].home / "genesis.json", net.genesis)
    takes(patient, 4, b"efghijk")
    until("they are gone", lambda: patient.insist("/inbox", idle.insist("/outbox/patient").body).json()["first"] == 11)

    net.step("two receivers lose their disks, and one gets its letters from the sender's gateway")
    each(Server.wipe, [wiped.gateway, unlucky.gateway]), idle.gateway.kill(), bring_back(net.gateways)
    letter = idle.insist("/outbox/wiped?after=0").body
    unlucky.insist("/inbox", letter, 409, "is not what idle has sent")
    assert wiped.insist("/inbox", letter).json() == {"from": "idle", "first": 0, "next": 11}
    takes(wiped, 0, b"abcdefghijk")

    net.step("the sender loses its disk too, and all validators lose its mailbox at once")
    copies = [folder for it in old.values() for folder in it.home.glob("data*/mailboxes")]
    each(Server.pause, old.values()), each(shutil.rmtree, copies), each(Server.resume, old.values())
    idle.gateway.wipe(), bring_back([idle.gateway])
    idle.insist("/prepare", b"", 410, "post that bundle")
    idle.insist(f"/blocks?parent={last['parent']}", bundle)
    idle.make(sending([("unlucky", b"l"), ("wiped", b"l")]))
    takes(wiped, 11, b"l")
    until("the gap shows", lambda: unlucky.peer("idle") == dict(received=0, waiting=12, ready=0, sent=0), 30)
    unlucky.make(order(b"K", "idle", 11))
    takes(unlucky, 11, b"l")
    return post.arrives() and is_sound(net)


@case("landing")
def mail_answers(net):
    """Retries, wrong times, invented receivers and trapping messages get the answers that api.md gives (P114)."""
    net.n = 4
    net.found(pace_ms=40)
    a, b, evil, stranger = Chain(net, "a", "b"), Chain(net, "b", "a,evil"), Chain(net, "evil", ""), Chain(net, "x", "")
    body = sending([("b", b"one"), ("b", b"two")])
    stranger.make(body), evil.make(sending([("b", b"!"), ("b", b"after")]))
    unposted, first = a.insist("/prepare?time_ms=5", body).body, a.make(body)
    assert a.make(body, f"parent={ZERO}")["id"] == first["id"]
    a.insist(f"/blocks?parent={ZERO}", unposted, 409, "with the same body")
    a.insist(f"/prepare?parent={ZERO}", b"another", 409, "wrong-parent")
    a.insist("/blocks", unposted, 409, "prepared for another parent")
    a.insist("/blocks", body, 409, "must be prepared first"), b.insist("/blocks", body, 422, "must be prepared first")
    assert a.insist(f"/v1/blocks/{first['id']}/bundle?body=true").body == body

    now_ms, timed = a.insist("/inbox").json()["time_ms"], b"N" + struct.pack("<I", 3000)
    a.insist(f"/prepare?time_ms={now_ms + 60_000}", b"", 409, "relay time is only")
    a.insist("/prepare?time_ms=5", b"", 409, "before its parent's")
    a.insist("/prepare", sending([("nobody", b"")]), 409, "no chain of that name")
    a.insist("/prepare?take=b", b"", 400), a.insist("/prepare?take=b:1", b"", 409, "0 messages from b are ready")
    a.insist("/blocks?parts=2", a.insist("/prepare", b"").body, 422, "one part"), a.insist("/inbox", b"junk", 400)

    net.step("a block outlives its time in an outage, and is prepared again")
    late = a.insist("/prepare", timed).body
    each(Server.pause, net.v[:2])
    queued = a.insist("/blocks?current=false", late).json()
    sleep(5), each(Server.resume, net.v)
    assert a.insist(f"/v1/blocks/{queued['id']}?wait_ms=60000").json()["stage"] == "dropped"
    a.insist("/blocks", late, 409, "prepare it again")
    assert a.make(timed, f"parent={first['id']}")["number"] == 2

    until("both have come", lambda: b.peer("a").get("ready") == b.peer("evil").get("ready") == 2, 30)
    b.insist("/prepare?take=evil:1", b"", 422, "unreachable")
    prepared = b.insist("/prepare", b"").headers
    assert (prepared["lattice-take"], prepared["lattice-set-aside"], b.peer("x")) == ("a:2", "evil", {})
    assert b.make(b"")["head"] == head_after(ZERO, [("a", 0, b"one"), ("a", 1, b"two")], b"")
    assert "unreachable" in b.peer("evil")["set_aside"]
    head = b.make(order(b"K", "evil", 1))["head"]

    net.step("without a gateway")
    (net.folder / "body").write_bytes(reply := sending([("a", b"thanks")]))
    submitted = net.cli("submit", "b", "body", "--key", "a.key", "--senders", "all")
    taken = [("evil", 1, b"after"), ("x", 0, b"one"), ("x", 1, b"two")]
    assert submitted["got"]["head"] == head_after(head, taken, reply)
    waiting = a.insist("/inbox?wait_ms=30000").json()["messages"]
    assert waiting == [{"from": "b", "number": 0, "payload": b"thanks".hex()}]
    until("what was taken is gone", lambda: not list(b.gateway.data.glob("mail/in/*")), 30)
    return b.make(b"")["number"] == 4 and is_sound(net)
