"""Cases on repeats after a failover, and on what else a gateway must not take. cases.py runs them."""

import functools
import os
import shutil
import subprocess
import sys
from time import sleep
from typing import Any, Callable

from acts import bring_back, each
from gateway_cases import stage, update
from kept_mail_cases import begin, change_validators, wait_until_gone
from letter_cases import queue
from net import Net, Server, at_once
from postman import POSTMAN, ZERO, Chain, sending, until
from registry import case

CONTROL = "--control" in sys.argv


def standby_of(net: Net, chain: str, *options: str) -> Server:
    shutil.copy(net.folder / "a.key", net.folder / "c.key")
    standby: Server = net.gateway(chain, "c", list(options))
    return standby


def post(net: Net, gateway: Server, parent: str, number: int, query: str = "wait=final") -> Any:
    def attempt() -> Any:
        path = f"/v1/chains/a/blocks?parent={parent}&{query}"
        answer = net.ask(gateway, path, b"\0\0payment %d" % number, timeout=70)
        return answer["status"] not in (0, 202, 429, 500, 503) and answer

    return until("the post is answered", attempt)


def add_block(net: Net, gateway: Server, ids: list[str], query: str = "wait=final") -> None:
    answer = post(net, gateway, ids[-1], len(ids), query)
    assert answer["status"] == 200, answer
    ids.append(answer["got"]["id"])


@case("landing")
def prepare_by_new_rules(net: Net) -> bool:
    """A standby does not refuse, by new rules, a stored body that then becomes final (bug 1586)."""
    begin(net, 86400)
    shop = Chain(net, "shop", "", "--burst", 1, every_ms=20_000)
    standby = standby_of(net, "shop")
    parent, body = shop.make(b"first")["id"], b"\xff\0payment"  # Only the new rules refuse it.
    block = shop.insist(f"/blocks?parent={parent}", shop.insist(f"/prepare?parent={parent}", body).body).json()["id"]
    assert net.until_stored(shop.gateway, block)
    shop.gateway.kill()
    if not CONTROL:
        update(net, "upgrade", "shop", net.module(1), "--key", "owner.key")
    again = net.ask(standby, f"/v1/chains/shop/prepare?parent={parent}", body)["status"]
    bring_back([shop.gateway])
    ending = shop.insist(f"/v1/blocks/{block}?wait_ms=50000").json()["stage"]
    print(f"the repeat got {again}, and then the block was {ending}")
    return again in (200, 503) if ending == "final" else again in (422, 503)


@case("landing")
def same_body_other_messages(net: Net) -> bool:
    """A bundle is called final only if it is the final one, with all the messages that it takes (bug 1587)."""
    begin(net, 86400)
    bank, shop = Chain(net, "bank", ""), Chain(net, "shop", "bank")
    bank.make(sending([("shop", b"pay 0"), ("shop", b"pay 1")]))
    until("both are ready", lambda: shop.peer("bank").get("ready") == 2)
    one = shop.insist(f"/prepare?parent={ZERO}&take=bank:1", b"").body
    two = shop.insist(f"/prepare?parent={ZERO}&take=bank:2", b"another body" if CONTROL else b"").body
    until("time has passed", lambda: shop.insist(f"/prepare?parent={ZERO}&take=bank:1", b"").body != one)
    later, free = (shop.insist(f"/prepare?parent={ZERO}{take}", b"").body for take in ("&take=bank:1", ""))
    path = f"/blocks?parent={ZERO}&wait=final"
    first = shop.insist(path, one).json()["id"]
    assert [shop.insist(path, it).json()["id"] for it in (later, free)] == [first, first]  # Bug 1524.
    shop.insist(path, two, 409, "wrong-parent" if CONTROL else "wrong-mail")
    shop.insist(path, free.replace(b"pay 1", b"pay 9"), 409, "wrong-mail")
    shop.insist(f"{path}&head={ZERO}", free, 409, "wrong-mail")
    return shop.insist(f"/prepare?parent={ZERO}&take=bank:2", b"").body == one and shop.peer("bank")["received"] == 1


@case("landing")
def prepare_in_an_outage(net: Net) -> bool:
    """A gateway that has not heard of a final body does not refuse it for its own queued rival (bug 1921)."""
    begin(net, 86400)
    shop = Chain(net, "shop", "")
    shop.make(b"first")
    made = shop.insist("/prepare", b"a rival")
    each(Server.pause, net.v)
    query = f"parent={made.headers['lattice-parent']}"
    shop.insist(f"/blocks?{query}&current=false", made.body)
    until("it knows of the outage", lambda: net.ask(shop.gateway, "/readyz")["status"] == 503)
    return shop.call(f"/prepare?{query}", b"it may be final").status == 503


def fail_over(net: Net, shop: Chain, meanwhile: Callable[[], object]) -> bool:
    """A standby makes four of five queued bodies final. The first gateway then says of none that it has lost."""
    first, standby = shop.gateway, standby_of(net, "shop", "--senders", "bank")
    old, bodies, bundles = [shop.make(bytes(4))["id"]], [b"\0\0\0\0pay %d" % number for number in range(5)], []
    for body in bodies:
        bundles.append(shop.insist(f"/prepare?parent={old[-1]}", body).body)
        old.append(shop.insist(f"/blocks?parent={old[-1]}", bundles[-1]).json()["id"])
    each(Server.kill, [first, *net.v])
    bring_back(net.v)
    shop.gateway = standby
    meanwhile()
    update(net, "limits", "shop", "--key", "registrar.key", "--interval-ms", 200)
    new = old[:1]
    for body in bodies[:4]:
        new.append(shop.make(body, f"parent={new[-1]}")["id"])
    assert new[1] != old[1]
    bring_back([first])
    shop.gateway = first
    until("its queue has ended", lambda: not list(first.data.glob("**/queue/*")))
    said = [shop.insist(f"/v1/blocks/{block}").json() for block in old]
    print("the old ids are called", stages := [it["stage"] for it in said])
    assert stages == ["final"] * 5 + ["dropped"] and [it["id"] for it in said[:5]] == new
    for at in range(4):
        assert shop.insist(f"/blocks?parent={old[at]}", bundles[at]).json()["id"] == new[at + 1]  # Bugs 1881, 1856.
    return [queue(shop, old[at], bodies[at]) for at in range(4)] == new[1:]


@case("landing")
def twins_with_other_messages(net: Net) -> bool:
    """Bodies that a standby has made final, with one more message, are final under their first ids too (bug 1580)."""
    begin(net, 86400)
    bank, shop = Chain(net, "bank", ""), slow_shop(net, POSTMAN)

    def send() -> None:
        bank.make(sending([("shop", b"news")]))
        until("it is ready", lambda: shop.peer("bank").get("ready"))

    return fail_over(net, shop, send)


@case("landing")
def twins_with_other_heads(net: Net) -> bool:
    """The same, with another number of validators, and rules that give other heads (bug 1821)."""
    begin(net, 86400)

    def change() -> None:
        update(net, "upgrade", "shop", net.module(2), "--key", "owner.key", "--from", 2)
        change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3, 4], 2)

    return fail_over(net, slow_shop(net, net.module(1)), change)


@case("landing")
def twins_in_a_later_epoch(net: Net) -> bool:
    """Blocks behind a twin are dropped, also in a network that has changed its validators (P40; bug 1828)."""
    begin(net, 86400)
    net.register("a", "--burst", 1, interval_ms=3_600_000)
    validators = list(change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3], 2).values())
    first, standby, old = net.gateway("a"), standby_of(net, "a"), [ZERO]
    for query in "wait=final", "", "", "":
        add_block(net, first, old, query)
    each(Server.kill, [first, *validators])
    bring_back(validators)
    update(net, "limits", "a", "--key", "registrar.key", "--interval-ms", 500)
    add_block(net, standby, old[:2], "wait=final&cpu_ms=90")
    bring_back([first])
    until("its queue has ended", lambda: not list(first.data.glob("**/queue/*")))
    print("the old ids are called", stages := [stage(net, first, block) for block in old[2:]])
    return stages == ["final", "dropped", "dropped"] and post(net, first, old[3], 4)["got"]["code"] == "dropped"


@case("long")
def twins_in_a_race(net: Net) -> bool:
    """A post is not refused because its bundle becomes final, behind a twin, while it is decided (P39; bug 1827)."""
    begin(net, 86400)
    net.register("a", "--cpu-ms", 100, interval_ms=100)
    gateways, base = [net.gateway("a"), standby_of(net, "a")], ZERO

    def race(gateway: Server) -> int:
        parent, path = base, "/v1/chains/a/blocks?" + "cpu_ms=90&" * (gateway is gateways[0])
        for bundle in bundles[:2]:
            if (answer := net.ask(gateway, f"{path}current=false&parent={parent}", bundle))["status"] != 200:
                return int(answer["status"])
            parent = answer["got"]["id"]
        sleep(0.3 * (gateway is gateways[1]))
        end = net.now() + 4
        while (answer := net.ask(gateway, f"{path}parent={parent}", bundles[2]))["status"] != 409 and net.now() < end:
            if (answer["got"] or {}).get("stage") == "final":
                break
        return int(answer["status"])

    def final_id(bundle: bytes) -> Any:
        got = net.ask(gateways[0], f"/v1/chains/a/blocks?parent={base}&wait=final", bundle)["got"] or {}
        return got.get("stage") == "final" and got["id"]

    for _ in range(60):
        sizes = 200_000, net.rng.choice([300, 1 << 20, 4 << 20]), 300
        bundles = [b"\0\0" + net.rng.randbytes(size) for size in sizes]
        if 409 in at_once(race, gateways):
            return False
        for bundle in bundles:
            base = until("it is final", functools.partial(final_id, bundle))
    return True


@case("landing")
def twins_with_envelopes(net: Net) -> bool:
    """The same, after the upgrade that turns messages on (bug 1822)."""
    begin(net, 86400)
    shop = slow_shop(net, net.module(1))
    return fail_over(net, shop, lambda: update(net, "upgrade", "shop", POSTMAN, "--key", "owner.key"))


def slow_shop(net: Net, module: str) -> Chain:
    return Chain(net, "shop", "bank", "--burst", 1, module=module, every_ms=3_600_000)


@case("landing")
def payments_over_https(net: Net) -> bool:
    """`lattice-payments` believes the authorities in LATTICE_CA_FILE (P251; bug 1820)."""
    begin(net, 86400)

    def run(line: str, **env: str) -> str:
        env = {**os.environ, **env}
        done = subprocess.run(line.split(), cwd=net.folder, capture_output=True, text=True, timeout=90, env=env)
        return done.stdout + done.stderr

    key, pay = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes", f"{net.program}-payments"
    (net.folder / "names").write_text(f"subjectAltName=IP:{net.host}")
    run(f"openssl req -x509 {key} -subj /CN=ca -keyout ca.key -out ca.pem")
    run(f"openssl req {key} -subj /CN=api -keyout tls.key -out tls.csr")
    run("openssl x509 -req -in tls.csr -CA ca.pem -CAkey ca.key -CAcreateserial -extfile names -out tls.pem")
    run(f"{pay} keygen alice.key"), run(f"{pay} keygen bob.key"), run(f"{pay} rules pay.wasm")
    net.register("payments", "--first-head", run(f"{pay} init --fund alice.key=100").split()[0], module="pay.wasm")
    (gateway := net.gateway("payments")).kill()
    gateway.command += ["--tls-certificate", str(net.folder / "tls.pem"), "--tls-key", str(net.folder / "tls.key")]
    gateway.start()
    transfer = f"{pay} transfer --from alice.key --to bob.key --amount 5 --gateway https://{net.host}:{gateway.port}"
    until("its authority is unknown", lambda: "UnknownIssuer" in run(transfer))
    assert "expected certificates" in run(transfer, LATTICE_CA_FILE="names")
    return "is final" in run(transfer, LATTICE_CA_FILE="ca.pem")


@case("long")
def post_on_an_expired_twin(net: Net) -> bool:
    """Blocks that are final under other ids are not said to have lost once a proof has expired (bug 1589)."""
    begin(net)
    net.register("a", "--burst", 1, interval_ms=3_600_000)
    gateway, standby, old = net.gateway("a"), standby_of(net, "a"), [ZERO]
    add_block(net, gateway, old)
    new = old.copy()
    each(Server.kill, net.v)
    for _ in range(3):
        add_block(net, gateway, old, "current=false")
    gateway.kill()
    bring_back(net.v)
    update(net, "limits", "a", "--key", "registrar.key", "--interval-ms", 3000)
    update(net, "upgrade", "a", net.module(2), "--key", "owner.key")
    for _ in range(2):
        add_block(net, standby, new)
    assert new[2] != old[2]
    if not CONTROL:
        wait_until_gone(net, "/v1/chains/a/final/2")
    bring_back([gateway])
    sleep(6)
    stages = [stage(net, gateway, block) for block in old[2:]]
    statuses = [post(net, gateway, old[3], 4)["status"]]
    add_block(net, standby, new)
    stages.append(stage(net, gateway, old[4]))
    statuses.append(post(net, gateway, old[3], 4)["status"])
    print(f"the old ids were called {stages}, and the posts got {statuses}")
    return "orphaned" not in stages and set(statuses) <= {200, 410}


def send_to_the_shop(net: Net, *payloads: bytes) -> tuple[Chain, Chain]:
    begin(net, 86400)
    bank, shop = Chain(net, "bank", ""), Chain(net, "shop", "bank")
    bank.make(sending(("shop", payload) for payload in payloads))
    letters = bank.gateway.data / "mail/out/1", shop.gateway.data / "mail/in/bank.0"
    until("both have filed the letter", lambda: all(it.exists() for it in letters))
    return bank, shop


@case("long")
def another_networks_mail(net: Net) -> bool:
    """A backup from a network whose chains have the same names replaces no letter (bug 1582)."""
    (net.folder / "staging").mkdir()
    staging = Net(net.folder / "staging", "staging")
    try:
        send_to_the_shop(staging, b"staging 0", b"staging 1")
    finally:
        staging.stop()
    bank, shop = send_to_the_shop(net, b"real 0")
    for ours, theirs in zip(net.gateways, staging.gateways, strict=True):
        ours.kill()
        shutil.copytree((ours if CONTROL else theirs).data / "mail", ours.data / "import/mail")
        ours.start()
        if not ours.whole():
            print("refused:", ours.last_words())
            shutil.rmtree(ours.data / "import")
            bring_back([ours])
    assert b"real 0" in bank.insist("/outbox/shop?after=0").body
    bank.make(sending([("shop", b"real 1")]))
    until("both are ready", lambda: shop.peer("bank").get("ready") == 2)
    payloads = [bytes.fromhex(it["payload"]) for it in shop.insist("/inbox").json()["messages"]]
    print("the inbox:", payloads)
    shop.make(b"")
    return payloads == [b"real 0", b"real 1"] and shop.peer("bank")["received"] == 2


@case("long")
def heavy_blocks_in_a_minute(net: Net, size: int = 2_500_000, mean: int = 500_000, every_ms: int = 6000) -> bool:
    """A block of five times its chain's mean is taken only if it waits at most a minute for the rate (bug 1585)."""
    begin(net, 86400)
    net.register("a", "--mean-bundle-bytes", mean, "--bundle-bytes", size, "--burst", 15, interval_ms=every_ms)
    gateway, parent = net.gateway("a"), ZERO
    watchers: list[Any] = []
    waits: list[int] = []

    def watch(block: str, since: float) -> None:
        until("it is final", lambda: stage(net, gateway, block) == "final", 300)
        waits.append(round(net.now() - since))

    end = net.now() + every_ms / 100
    while net.now() < end:
        bundle = (b"\0\0%d" % len(watchers)).ljust(mean if CONTROL else size)
        answer = net.ask(gateway, f"/v1/chains/a/blocks?parent={parent}", bundle)
        assert answer["status"] in (200, 429, 503), answer
        if answer["status"] == 200:
            parent = answer["got"]["id"]
            watchers.append(net.thread(watch, parent, answer["t"]))
        sleep(0.1 if answer["status"] == 200 else 1)
    for watcher in watchers:
        watcher.join()
    print("seconds from 200 to final:", waits)
    return len(waits) == len(watchers) and max(waits) <= 60


@case("long")
def heavy_blocks_of_a_slow_chain(net: Net) -> bool:
    """The same, if one block overdraws the burst by more than a minute (bug 1858)."""
    return heavy_blocks_in_a_minute(net, 800_000, 100_000, 25_000)
