"""A network of an earlier release is killed under load, and only this release goes on. cases.py runs them."""

import json
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

import releases
from acts import each
from kept_mail_cases import remit, says, two_banks
from mail_cases import Bank, is_sound
from net import LATTICE, Net, Server, rules
from postman import Chain, head_after, sending, until
from registry import case
from revivers import Team, contents, meeting, migrate, must_migrate, revive

LIARS = {5: ["back-invalid"], 6: ["back-invalid"]}
KEPT = ("name", "owner", "producers", "suspended", "sequence", "registrar_sequence", "upload", "interval_ms", "burst")


def found(net: Net, version: int, liars: Any) -> None:
    net.program = str(releases.programs(version) / "lattice")
    net.machines = net.machines if version > 1 else ()
    net.found(liars)


def order(net: Net, key: str, *words: Any) -> None:
    done = net.cli("chain", *words, "--key", f"{key}.key")
    assert done["code"] == 0, done


def convict(net: Net, chain: str) -> None:
    """The lying backers let in a block with a wrong head."""
    (net.folder / "bundle").write_bytes(b"\0\0")
    submit = "submit", chain, "bundle", "--key", "a.key", "--head", "1" * 64, "--backers", "5,6"
    until("the liars are caught", lambda: net.cli(*submit) and net.ask(net.v[0], "/v1/status")["got"]["disabled"])


def give_orders(net: Net) -> None:
    """One of each kind. They come so late that a snapshot has only some."""
    net.register("late", "--module-quota", 2_000_000)
    order(net, "owner", "producers", "late", net.keys["b"])
    order(net, "owner", "upgrade", "idle", net.module(7), "--from", 2)
    order(net, "registrar", "limits", "idle", "--burst", 5)
    order(net, "registrar", "suspend", "late")
    large = rules.module(9).replace("(module", f'(module (@custom "padding" "{"x" * 100_000}")', 1)
    (net.folder / "large.wat").write_text(large)
    order(net, "owner", "upgrade", "late", "large.wat", "--from", 1)


def by_offender(offences: Any) -> dict[int, Any]:
    return {it["offence"]["validator"]: it["offence"] for it in offences}


def move_gateway(net: Net, gateway: Server, genesis: str, *options: Any) -> None:
    old, new, before = gateway.data, gateway.home / "moved", contents(gateway.data)
    line = [LATTICE, *(genesis if it == net.genesis else it for it in gateway.command[1:])]
    refusal = subprocess.run(line, capture_output=True, text=True, timeout=60, env={"LATTICE_NO_TOKEN": "true"})
    assert refusal.returncode and "lattice migrate gateway" in refusal.stderr, refusal
    moved = must_migrate(net, "gateway", "--genesis", genesis, *options, old, new)
    assert moved["queued"] or gateway.chain not in ("busy", "bank"), "no queue is left, so this shows too little"
    assert "exists" in migrate(net, "gateway", "--genesis", genesis, *options, old, new).stderr
    assert contents(old) == before
    gateway.data, gateway.command = new, [str(new) if it == str(old) else it for it in line]


def expect_exported(net: Net, team: Team, folders: list[Path], genesis: str, count: int) -> None:
    """A gateway serves the first `count` blocks from the exported archive, with no validator running."""
    exported = must_migrate(net, "export", "--genesis", net.genesis, "--archives", "archives", *folders)
    assert exported[team.chain]["proofs"] >= count and not exported[team.chain]["without_bundle"], exported
    each(Server.kill, [*net.v, team.gateway])
    shutil.rmtree(team.gateway.data)
    team.gateway.command += ["--archive", str(net.folder / "archives" / team.chain)]
    assert genesis in team.gateway.command
    team.gateway.start()
    until("it listens", lambda: net.ask(team.gateway, "/healthz")["status"] == 200)
    assert all(team.check(team.gateway, route, it) for it in range(1, count + 1) for route in ("number", "/bundle"))


class Mail:
    """Messages and money that are under way when the network stops."""

    def __init__(self, net: Net) -> None:
        self.shop, self.bank = Chain(net, "shop", "bank"), Chain(net, "bank", "", "--burst", 1, every_ms=4000)
        self.east, self.west = two_banks(net)
        self.payloads = [b"payment %d" % number for number in range(8)]
        self.bank.make(sending([("shop", self.payloads[0])]))
        until("it has come", lambda: self.shop.peer("bank").get("ready"))
        self.first = self.shop.make(b"", "take=bank:1")
        says(self.east, 0, *remit("bob.key", 250))

    def queue(self) -> None:
        for payload in self.payloads[1:]:
            prepared = self.bank.insist("/prepare", sending([("shop", payload)]))
            self.bank.insist(f"/blocks?parent={prepared.headers['lattice-parent']}", prepared.body)

    def expect_all(self) -> None:
        until("all have come", lambda: self.shop.peer("bank")["ready"] == len(self.payloads) - 1)
        taken = [("bank", number, payload) for number, payload in enumerate(self.payloads)][1:]
        assert self.shop.make(b"")["head"] == head_after(self.first["head"], taken, b"")
        says(self.east, 0, *remit("bob.key", 4))
        until("both have come", lambda: self.west.chain.peer("east")["ready"] == 2)
        says(self.west, 0, "receive")
        assert self.west.command("balance", "bob.key")["balance"] == Bank.FUNDS + 254


def stopped(net: Net, version: int, has_snapshots: bool = True) -> bool:
    found(net, version, LIARS)
    busy, mail = Team(net, "busy", 300, 20_000), Mail(net) if version > 1 else None
    net.register("idle")
    convict(net, "idle")
    assert net.cli("submit", "idle", "bundle", "--key", "a.key")["code"] == 0
    busy.start()
    until("each has a snapshot", lambda: net.ask(net.v[0], "/v1/status")["got"]["height"] > 170)
    give_orders(net)
    chains, offences = (net.ask(net.v[0], path)["got"] for path in ("/v1/chains", "/v1/offences"))
    if mail:
        mail.queue()
    busy.is_producing = False
    time.sleep(0.5)
    for _ in range(25):
        busy.post()
    each(Server.kill, net.v + net.gateways)
    net.v[0].wipe()
    for validator in [] if has_snapshots else net.v[1:]:
        shutil.rmtree(validator.data / "log-snapshots")

    net.program, old, known = LATTICE, [it.data for it in net.v], len(busy.final)
    before, config = contents(*old), net.v[1].home / "config.toml"
    refusal = subprocess.run([LATTICE, "validator", "--config", config], capture_output=True, text=True)
    assert "lattice migrate" in refusal.stderr, refusal
    must_migrate(net, "prove", "--genesis", net.genesis, "--folder", meeting(net), *(it.data for it in net.gateways))
    account, genesis = revive(net, net.v, "--cores", 1000, "--link-mbit", 100_000, crashing=2)
    assert known <= account["tips"]["busy"][0] < len(busy.recipes) and not account["lacks_relay_blocks"], account
    line = [releases.programs(version) / "lattice", "validator", "--config", config]
    assert subprocess.run(line, capture_output=True, timeout=20).returncode, "the old program must not start"
    for gateway in net.gateways:
        move_gateway(net, gateway, genesis, *["--key", "a.key"] * (version == 1))
    each(Server.start, net.v + net.gateways)
    assert all(it.whole() for it in net.v + net.gateways)

    for then, now in zip(chains, net.ask(net.v[0], "/v1/chains")["got"], strict=True):
        assert [then.get(it) for it in KEPT] == [now.get(it) for it in KEPT], (then, now)
        assert then["allowance"]["limits"] == now["allowance"]["limits"] == now["limits"], (then, now)
    for validator in net.v:
        assert by_offender(net.ask(validator, "/v1/offences")["got"]) == by_offender(offences)
        assert net.ask(validator, "/v1/status")["got"]["disabled"] == [5, 6]
    (net.folder / "offences.json").write_text(json.dumps(net.ask(net.v[0], "/v1/offences")["got"]))
    net.must("verify", "--genesis", net.genesis, "--offences", "offences.json")
    assert net.cli("chain", "resume", "late", "--key", "registrar.key", genesis=genesis)["code"] == 0
    for chain, key, step in (("idle", "a.key", 7), ("late", "b.key", 9)):
        done = net.cli("submit", chain, "bundle", "--key", key, genesis=genesis)
        assert done["got"]["head"] == rules.head(done["got"]["header"]["parent_head"], (0, 2, 0, 0), step), done
    if mail:
        mail.expect_all()
    busy.post()
    broken = busy.finish([net.v[0], net.v[3], busy.gateway], 10_000)
    # Those who posted them know the queued blocks only by their old ids.
    assert all(net.ask(busy.gateway, f"/v1/blocks/{it}")["got"]["stage"] == "final" for it in busy.taken[1:])
    held = is_sound(net)
    expect_exported(net, busy, old[1:6], genesis, known)
    print(*broken[:10], sep="\n")
    return bool(held and not broken and contents(*old) == before)


@case("long")
def version_1_stopped(net: Net) -> bool:
    return stopped(net, 1)


@case("long")
def version_2_stopped(net: Net) -> bool:
    return stopped(net, 2)


@case("long")
def version_3_stopped(net: Net) -> bool:
    return stopped(net, 3)


@case("long")
def version_1_replayed(net: Net) -> bool:
    """No snapshot is left, so the frozen rules must decide every block, order and dispute as that release did."""
    return stopped(net, 1, has_snapshots=False)


@case("long")
def version_3_replayed(net: Net) -> bool:
    return stopped(net, 3, has_snapshots=False)
