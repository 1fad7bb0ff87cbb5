"""Cases on a change of validators with money on its way, with liars, and up to the old epoch's end."""

import random
import shutil
import sys
import threading
from time import sleep
from types import SimpleNamespace

import changes
import judge
from acts import bring_back, each
from clients import Producer, drain, read, watch_everything
from fixes import move_api
from gateway_cases import post, post_line
from kept_mail_cases import begin, change_validators
from mail_cases import Correspondence, all_has_crossed, open_banks
from net import Net, Server
from pages import history, keep_archive, read_archive, read_pages, verdict
from registry import case


@case("long")
def money_changes(net: Net) -> bool:
    """Money and messages cross while the validators change twice, and all kinds of servers fail (P111, P112)."""
    net.n, rng = 4, net.rng
    net.found(pace_ms=40)
    banks, post, stop = open_banks(net), Correspondence(net, "p", "q"), threading.Event()
    traders = [net.thread(bank.trade, stop) for bank in banks]
    old = dict(enumerate(net.v))
    for epoch, members in ((2, [0, 1, 2, 3, 4]), (3, [0, 1, 3, 4])):
        sleep(12)
        each(Server.copy_disk, net.gateways)
        new = changes.successor(net, old, members, epoch)
        each(Server.start, new.values())
        net.v += new.values()
        deadline, turns_left = net.now() + 150, 3
        while turns_left:
            assert net.now() < deadline, "the change has not completed"
            turns_left -= changes.has_settled(net, list(old.values()))
            validators = [rng.choice(list(some.values())) for some in (old, new)]
            each(rng.choice([Server.kill, Server.pause]), net.v if rng.random() < 0.15 else validators)
            for it in (gateways := rng.sample(net.gateways, 2)):
                rng.choice([it.kill, it.pause, it.roll_back if (it.home / "copy").exists() else it.wipe, it.wipe])()
            sleep(rng.uniform(0.1, 1.5))
            each(Server.resume, net.v + gateways)
            each(Server.start, net.v + gateways)
            sleep(rng.uniform(1, 3))
        old = new
    sleep(10)
    stop.set()
    each(threading.Thread.join, traders)
    return bool(all_has_crossed(net, banks, post))


@case("long")
def lying_change(net: Net) -> bool:
    """Two of seven old validators lie to everybody, and one of six new ones to clients (P107 to P109)."""
    net.found({5: ["censor", "corrupt-chunks", "false-dispute"], 6: ["withhold-proposal", "withhold-chunks"]})
    for liar, how in zip(net.v[5:], ([], ["late"]), strict=True):
        net.run("liar.py", net.host, move_api(liar), liar.port, *how)
    teams = {chain: changes.Team(net, chain) for chain in ("upgraded", "killed", "asleep", "old", "wiped", "idle")}
    for server in net.honest + net.gateways:
        net.thread(changes.read, net, server)
    sleep(8)
    new = changes.successor(net, dict(enumerate(net.honest)), [0, 1, 2, 3, 4, 7], 2)
    liar = new.pop(7)
    liar.command += ["--api", f"{net.host}:{liar.port + 50}"]
    liar.start()
    net.others.append(liar.process)
    net.run("liar.py", net.host, liar.port, liar.port + 50)
    changes.change(net, net.honest, list(new.values()), teams)
    return changes.conclude(net, list(new.values()), teams)


def relay(h):
    """Each epoch has its own relay chain."""
    for is_old in (True, False):
        http = [e for e in h.http if (e["at"] in h.honest) == is_old]
        proofs = [e for e in h.proofs if bool(e["got"].get("links")) != is_old]
        yield from judge.relay(SimpleNamespace(http=http, proofs=proofs))


def excuse_the_end(h, earliest_end):
    """One of each epoch fails at a time, so the only outage is the old ones' end, which excuses only them."""
    [[ending, _]], h.outages = h.outages, []
    h.reads = [e for e in h.reads if e["at"] not in h.honest or e["t"] < ending or e["status"] not in (0, 503)]
    # A validator closes its port a moment before its exit is seen, and answers no later call.
    closing = {e["at"]: e["t"] - 1 for e in h.of["exit"] if e["t"] >= earliest_end}
    for e in h.reads:
        if e["status"] and e["at"] in closing:
            closing[e["at"]] = max(closing[e["at"]], e["t0"])
    h.reads = [e for e in h.reads if e["status"] or e["t"] < closing.get(e["at"], h.end + 1)]
    h.of["exit"] = [e for e in h.of["exit"] if e["code"] or e["at"] not in h.honest or e["t"] < earliest_end]
    return h


def judge_both_epochs(h):
    first = {e["got"]["ruling"]["block"] for e in h.proofs if not e["got"].get("links")} & h.final.keys()
    is_moved = [e["at"] in h.honest and (e["got"] or {}).get("code") == "moved" for e in h.reads]
    moved, h.reads = ([e for e, it in zip(h.reads, is_moved, strict=True) if it == side] for side in (True, False))

    def closed(h):
        """It may say `moved`, but not for its own bundles and proofs while they are owed (R17)."""
        for e in moved:
            if e["part"] in ("bundle", "proof") and e["block"] in first and h.final[e["block"]] < e["t0"]:
                yield from [judge.show(e)] * h.young(e["block"], e["t"], 1 + (e["part"] == "proof"))

    return verdict(h, closed=closed, relay=relay)


@case("long")
def retires(net: Net) -> bool:
    """The old validators are killed again and again until they end, with the new ones' data inside their folders.
    Archives and idle tips outlast them and every new disk. One gateway sleeps through it all (P116, P119)."""
    net.n, net.retention_s = 4, 30
    net.found(pace_ms=40)
    gaps = dict(busy=0.7, struck=0.7, idle=0, asleep=0)
    producers = _, struck, idle, asleep = [Producer(net, name, gap_s, (10, 3000)) for name, gap_s in gaps.items()]
    each(keep_archive, net.gateways)
    watch_everything(net)
    net.thread(read_pages, net)
    idle.due(3)
    asleep.due(25)
    sleep(2)
    asleep.gateway.kill()
    old = list(net.v)
    new = list(changes.successor(net, dict(enumerate(old)), [0, 1, 2, 3], 2).values())
    for before, server in zip(old, new, strict=True):
        server.command += ["--data", str(before.data)]
        server.start()
        net.v.append(server)
        net.honest.append(server)
        net.thread(read, net, server)
    began, ended, rng = net.now(), dict[str, float](), random.Random(net.seed)
    while len(ended) < len(old):
        assert net.now() < began + 400, f"only {ended} have retired"
        # A start begins the last minute anew, so the old are left alone once a proof's life has passed.
        victims = [struck.gateway, rng.choice(new), *rng.sample(old, net.now() < began + 2 * net.retention_s)]
        each(rng.choice([Server.kill, Server.pause]), victims)
        sleep(rng.uniform(0.1, 1.5))
        each(Server.resume, victims)
        each(Server.start, victims)
        sleep(rng.uniform(1, 4))
        ended = {it.name: net.now() for it in old if not it.process and any(it.data.glob("retired.*"))} | ended
    left = {path.name[:5] for it in old for path in it.data.iterdir() if path.is_dir() and path.name[0] != "."}
    print(f"the change began at {began} s; retired: {ended}; folders left: {left}")
    shutil.copy(new[0].home / "genesis.json", net.genesis)
    each(Server.wipe, [idle.gateway, struck.gateway])
    bring_back(net.gateways + new)
    asleep.due(2)
    for before, server in list(zip(old, new, strict=True))[:2]:
        [server.data] = before.data.glob("data-*")
        server.wipe()
        bring_back([server])
    tips = [net.ask(it, f"/v1/blocks/{idle.base}/proof", tip=True)["status"] for it in [*new, idle.gateway]]
    print("the idle tip's proof:", tips)
    idle.due(2)
    drain(net, producers)
    each(read_archive, net.gateways)
    held = judge_both_epochs(excuse_the_end(history(net), began + 2 * net.retention_s + 60))
    return held and left == {"data-"} and set(tips) == {200}


@case("long")
def stored_behind_an_old_silence(net: Net) -> bool:
    """A new disk takes up a block of epoch 2 while epoch 1, which never had its chain, is off (bug 2075)."""
    begin(net, 86400)
    first = dict(enumerate(net.v))
    second = change_validators(net, first, [0, 1, 2, 3], 2)
    shutil.copy(second[0].home / "genesis.json", net.genesis)
    net.register("a", "--burst", 1, interval_ms=3_600_000)
    parent = post(net, gateway := net.gateway("a"), b"first", "wait=final")["id"]
    [block] = post_line(net, gateway, parent, [b"payment"])
    assert net.until_stored(gateway, block)
    gateway.wipe()
    third = change_validators(net, second, [0, 1, 2, 3], 3)
    shutil.copy(third[0].home / "genesis.json", net.genesis)
    if "--control" not in sys.argv:
        each(Server.kill, first.values())
    gateway.start()
    return bool(gateway.whole(40))
