"""Cases on the files that validators copy over HTTP and keep for good. cases.py runs them."""

import json
from time import sleep
from typing import Any

import changes
from acts import bring_back, each
from host_cases import has_retired, wait_until_ready
from kept_mail_cases import begin, change_validators, has_inherited_a_proof, mailboxes, outlast
from net import HERE, Net, Server
from postman import Chain, sending, until
from registry import case


def missing(server: Server) -> int:
    return int(server.net.ask(server, "/v1/status")["got"]["validator"]["chunks_missing"])


def with_an_idle_chain(net: Net, retention_s: int) -> tuple[list[Server], list[Server]]:
    """The old and the new validators, just after a change."""
    begin(net, retention_s)
    Chain(net, "bank", "").make(b"")
    return list(net.v), list(change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3], 2).values())


@case("landing")
def removed_heirlooms(net: Net) -> bool:
    """Inherited proofs that are removed or damaged under running validators outlast a restart (bug 1801)."""
    old, new = with_an_idle_chain(net, 100)
    until("all is inherited", lambda: all(map(has_inherited_a_proof, new)))
    each(Server.wipe, old)
    each(Server.remove, new, "inherited.json")
    until("it is written again", lambda: all(map(has_inherited_a_proof, new)), 30)
    sound = (new[0].data / "inherited.json").read_bytes()
    new[0].damage("zero", "inherited.json")
    until("it is mended", lambda: (new[0].data / "inherited.json").read_bytes() == sound, 30)
    each(Server.kill, new)
    bring_back(new)
    return all(net.ask(it, "/v1/chains/bank/final/1")["status"] == 200 for it in new)


@case("landing")
def removed_mailboxes(net: Net) -> bool:
    """A mailbox that is removed under a running validator is fetched again at once (bug 1960)."""
    begin(net, 86400)
    Chain(net, "bank", "").make(b"")
    net.skip(0)  # A start takes every tip for idle.
    bring_back(net.v)
    [kept] = mailboxes(net.v[0])
    net.v[0].remove("mailboxes")
    return bool(until("it is back", lambda: mailboxes(net.v[0]) == [kept], 30))


@case("landing")
def unread_heirlooms(net: Net) -> bool:
    """Validators that cannot read their inherited proofs at a start neither deny nor forget them (bug 1961)."""
    old, new = with_an_idle_chain(net, 100)
    until("all is inherited", lambda: all(map(has_inherited_a_proof, new)))
    each(Server.wipe, old)
    each(Server.kill, new)
    for server in new:
        (server.data / "inherited.json").rename(server.home / "aside")
        (server.data / "inherited.json").symlink_to("inherited.json")  # Every read of a loop fails.
    each(Server.start, new)
    until("they answer", lambda: all(net.ask(it, "/v1/chains/bank")["status"] == 200 for it in new))
    answers = [net.ask(it, "/v1/chains/bank/final/1?copy=true")["status"] for it in new]
    print("a peer that seeks its copy gets", answers)
    for server in new:
        (server.home / "aside").rename(server.data / "inherited.json")
    until("it is served", lambda: all(net.ask(it, "/v1/chains/bank/final/1")["status"] == 200 for it in new), 30)
    return answers == [503] * 4


@case("long")
def stale_heirlooms(net: Net) -> bool:
    """The proof of an older block does not pass for that of an idle chain's tip (bug 2122)."""
    begin(net, 100)
    bank = Chain(net, "bank", "")
    bank.make(b"first"), bank.make(b"second")
    stale = json.dumps({"tips": {"bank": bank.insist("/final/1").json()}, "offences": []})
    old, new = list(net.v), list(change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3], 2).values())
    each(Server.kill, new)
    for server in new:
        (server.data / "inherited.json").write_text(stale)
    bring_back(new)
    until("all is inherited", lambda: all(net.ask(it, "/v1/change/inherited")["got"] is True for it in new))
    each(Server.wipe, old)
    each(Server.kill, new)
    bring_back(new)
    return all(net.ask(it, "/v1/chains/bank/final/2")["status"] == 200 for it in new)


@case("long")
def heirlooms_of_a_silent_epoch(net: Net) -> bool:
    """A proof counts as missing while only the old validators have it, and those are silent (bug 1962)."""
    old, new = with_an_idle_chain(net, 48 * 30)  # Proofs are fetched 30 s after the change.
    until("the mailbox is inherited", lambda: all(map(mailboxes, new)))
    each(Server.kill, old)
    assert not any(map(has_inherited_a_proof, new)), "the old validators were stopped too late"
    sleep(75)
    counts = [missing(it) for it in new]
    print("chunks_missing:", counts)
    each(Server.start, old)
    return all(it.whole() and has_inherited_a_proof(it) for it in new) and all(counts)


@case("long")
def restarted_new_disk(net: Net) -> bool:
    """A restart does not make a new disk ready while it lacks a mailbox (bug 1963)."""
    begin(net)
    outlast(net, Chain(net, "bank", "").make(b""))
    validator = net.v[0]
    sound = (genesis := validator.home / "genesis.json").read_text()
    genesis.write_text(sound.replace(":1810", ":1700"))  # Its peers' APIs are out of reach, and the mesh is sound.
    validator.wipe()
    validator.start()
    until("it answers", lambda: net.ask(validator, "/v1/chains/bank")["status"] == 200)
    sleep(60)
    until("only the mailbox is missing", lambda: missing(validator) == 1)
    validator.kill()
    validator.start()
    for _ in range(45):
        assert not mailboxes(validator), "its peers' APIs were in reach"
        assert net.ask(validator, "/readyz")["status"] != 200, "it is ready without the mailbox"
        sleep(1)
    genesis.write_text(sound)
    validator.kill()
    validator.start()
    wait_until_ready(validator)
    return len(mailboxes(validator)) == 1


def closing_of(validator: Server) -> Any:
    return (validator.net.ask(validator, "/v1/change?hint=true&brief=true")["got"] or {}).get("phase", {}).get("closed")


def stop_at_the_closing(net: Net, members: list[int], leavers: list[Server]) -> list[Server]:
    """Gives the new validators."""
    new = list(changes.successor(net, dict(enumerate(net.v)), members, 2).values())
    net.v += new
    each(Server.start, new)
    deadline = net.now() + 200
    while not closing_of(net.v[0]):
        assert net.now() < deadline, "the epoch has not closed"
        sleep(0.02)
    each(Server.kill, leavers)
    for server in new:
        [server.data] = server.home.glob("data*")
    return new


@case("long")
def mailbox_while_a_chain_is_away(net: Net) -> bool:
    """A chain's mailbox is kept although another chain has not arrived from the last epoch (bug 1802)."""
    net.retention_s = 20
    net.found(pace_ms=700)
    bank, busy = Chain(net, "bank", ""), Chain(net, "busy", "", module=str(HERE / "timed.wat"))
    Chain(net, "shop", "")
    bank.make(b"")

    def post() -> None:
        while busy.gateway.process:
            busy.call("/blocks?current=false", bytes(2) + net.rng.randbytes(8))
            sleep(0.15)

    net.thread(post)
    busy.insist("/final/3?wait_ms=60000")
    new = stop_at_the_closing(net, [0, 1, 2, 3], net.v[4:])
    busy.gateway.kill()
    block = bank.make(sending([("shop", b"payment")]))
    path = f"/v1/blocks/{block['id']}/bundle?alone=true"
    until("its bundle has expired", lambda: all(net.ask(it, path)["status"] == 410 for it in new), 200)
    assert net.ask(new[0], "/v1/change?hint=true")["got"]["arrivals"]["away"] == ["busy"], "no block was pending"
    return all(net.ask(it, f"/v1/mailboxes/{block['header']['mail']['mailbox']}")["status"] == 200 for it in new)


@case("long")
def no_receipt(net: Net) -> bool:
    """An epoch that is down from its closing until its data has had its life retires all the same (bug 1803)."""
    net.n, net.retention_s = 4, 20
    net.found(pace_ms=500)
    net.register("idle")
    old = list(net.v)
    new = stop_at_the_closing(net, [0, 1, 4, 5], old[2:])
    until("its time is over", lambda: all(net.ask(it, "/v1/change/earlier")["got"] is None for it in new), 200)
    sleep(20)
    each(Server.kill, old)  # A receipt that waits in a pool would still land.
    each(Server.start, old)
    until("it answers", lambda: closing_of(old[0]))
    assert closing_of(old[0])["receipt_age_ms"] is None, "the receipt came first"
    return bool(until("it has retired", lambda: all(map(has_retired, old)), 240))
