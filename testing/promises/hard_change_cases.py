"""Changes of validators that meet a trial, a successor that comes too late, moves, and power cuts."""

from time import sleep

import changes
import power
from acts import bring_back, each
from capacity_acts import TIMED, end_of, extend_honestly, include
from clients import Producer, drain, read, watch_everything
from epoch_cases import judge_both_epochs
from mail_cases import Correspondence, is_sound
from net import Net, Server
from pages import history, keep_archive, read_archive, read_pages
from postman import until
from read_cases import move


def phase(net: Net) -> str:
    return next(iter((net.ask(net.honest[0], "/v1/change", timeout=3)["got"] or {}).get("phase", [""])))


def start_successor(net: Net, new: list[Server]) -> None:
    """It may answer 503 until the chains have arrived (R15, R16)."""
    each(Server.fail, new, "early")
    each(Server.start, new)
    net.v += new
    for server in new:
        net.thread(read, net, server)

    def await_chains() -> None:
        until("it has settled", lambda: changes.has_settled(net, net.honest), 600)
        each(Server.mend, new, "early")

    net.thread(await_chains)


def trial_changes(net: Net) -> bool:
    """The validators change while a slow forgery is pending, and all restart once it has lapsed. Other chains and their
    messages move at once, and its chain after the trial. Its backers are disabled in the new epoch too (P103, P110)."""
    net.checkers = 1
    net.found({i: ["back-invalid"] for i in (5, 6)}, pace_ms=100)
    producers, post = [Producer(net, "quick", 1)], Correspondence(net, "p", "q")
    net.register("forged", "--fuel", 8 * 10**10, "--cpu-ms", 50, module=TIMED, interval_ms=1000)
    watch_everything(net)
    extend_honestly(net)
    old = list(net.v)
    new = changes.successor(net, dict(enumerate(old)), list(range(7)), 2)
    forgery = include(net, 80, True)
    start_successor(net, list(new.values()))
    until("it has closed", lambda: phase(net) == "closed", 60)
    assert end_of(net, forgery) == "lapsed", "the slow block had its verdicts in time, so nothing was tried"
    assert net.ask(old[0], "/v1/change")["got"]["phase"]["closed"]["staying"] == ["forged"]
    net.skip(0)
    each(Server.start, net.v + net.gateways)
    until("the trial has ended", lambda: changes.has_settled(net, net.honest), 400)
    (net.folder / "honest").write_bytes(b"\0\0honest")
    block = net.cli("submit", "forged", "honest", "--key", "a.key")["got"]
    disabled = [net.ask(server, "/v1/status")["got"]["disabled"] for server in new.values()]
    stages = [net.ask(server, f"/v1/blocks/{forgery}")["got"].get("stage") for server in new.values()]
    print(f"block {block['number']} is {block['stage']}; disabled: {disabled}; the forgery: {stages}")
    drain(net, producers)
    is_right = disabled == [net.liars] * 7 and stages == ["orphaned"] * 7
    return all([post.arrives(), judge_both_epochs(history(net)), is_right, block["number"] == 2])


def late_successor(net: Net) -> bool:
    """Two newcomers of six freeze after the ceremony, and wake once the adoption has lapsed.
    The old epoch must stay open and take an upgrade. The next adoption then completes the change (P110)."""
    net.n, net.retention_s = 4, 3600  # An adoption then lasts a minute.
    net.found(pace_ms=40)
    producers, post = [Producer(net, "quick", 1)], Correspondence(net, "p", "q")
    watch_everything(net)
    old = list(net.v)
    new = changes.successor(net, dict(enumerate(old)), list(range(6)), 2)

    def freeze(server: Server) -> None:
        while not (server.home / "genesis.json").exists():
            sleep(0.001)
        server.pause()

    start_successor(net, list(new.values()))
    each(freeze, sleepers := [new[4], new[5]])
    until("it is adopted", lambda: phase(net) == "adopted", 60)
    until("the adoption has lapsed", lambda: phase(net) == "open", 200)
    each(Server.resume, sleepers)
    sleep(10)
    order = "chain", "upgrade", "quick", net.module(2), "--key", "owner.key"
    assert net.cli(*order, chain="quick", update=True, sparing=True)["code"] == 0 and phase(net) == "open"
    until("it has settled", lambda: changes.has_settled(net, old), 200)
    sleep(10)
    drain(net, producers)
    return all([post.arrives(), judge_both_epochs(history(net))])


def dark_change(net: Net) -> bool:
    """Every few seconds of a change, all lose power and their unsynced writes: both epochs, and the gateways with
    their mail and archives (P58, P107, P111, P116)."""
    net.n = 4
    net.found(pace_ms=40)
    producers, post = [Producer(net, "quick", 0.7, (10, 3000))], Correspondence(net, "p", "q")
    archivist = producers[0].gateway
    archivist.command += ["--archive", str(archivist.data / "archive")]
    old = list(net.v)
    each(Server.kill, old + net.gateways)
    for server in old + net.gateways:
        power.plug_in(server)
    each(Server.start, old + net.gateways)
    watch_everything(net)
    net.thread(read_pages, net)
    sleep(8)
    new = list(changes.successor(net, dict(enumerate(old)), [0, 1, 2, 3], 2).values())
    for server in new:
        server.command += ["--data", str(server.data)]
        power.plug_in(server)
    start_successor(net, new)
    deadline, turns_left = net.now() + 200, 8
    while turns_left:
        assert net.now() < deadline, "the change has not completed"
        sleep(net.rng.uniform(0.3, 4))
        turns_left -= changes.has_settled(net, old)
        power.cut_all(net.v + net.gateways, net.rng)
        each(Server.start, net.v + net.gateways)
    bring_back(net.v + net.gateways)
    drain(net, producers)
    read_archive(archivist)
    return all([post.arrives(), is_sound(net), judge_both_epochs(history(net))])


def moved_change(net: Net) -> bool:
    """All four move, one with a torn note of where the others are, and then change. `join` has only the first genesis,
    and so have the gateways, of which one is idle throughout (P109, P118; bug 761)."""
    net.n = 4
    net.found(pace_ms=40)
    producers = [Producer(net, "quick", 1, (10, 3000)), idle := Producer(net, "idle", 0, (10, 3000))]
    each(keep_archive, net.gateways)
    post, old = Correspondence(net, "p", "q"), list(net.v)
    for server in old + net.gateways[:1]:
        net.thread(read, net, server)
    idle.due(2)
    for server in old[:3]:
        move(net, server)
        sleep(15)
    net.must("change", "status", "--genesis", net.genesis, "--save", "saved.json")
    old[3].kill()
    (note := old[3].data / "locations.json").write_bytes(note.read_bytes()[:100])
    old[3].start()
    sleep(5)
    move(net, old[3])
    new = list(changes.successor(net, dict(enumerate(old)), [0, 1, 2, 3], 2, "saved.json").values())
    start_successor(net, new)
    until("it has settled", lambda: changes.has_settled(net, old), 150)
    idle.due(2)
    sleep(20)
    drain(net, producers)
    each(read_archive, net.gateways[:2])
    return all([post.arrives(), judge_both_epochs(history(net))])


CASES = trial_changes, late_successor, dark_change, moved_change
