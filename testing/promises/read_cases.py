"""Cases on proven stages, archives, moves, stalling leaders and parcels. cases.py runs them, with $SEED."""

import random
import shutil
from time import sleep

from acts import bring_back, each, finish, load, restart_loop, submit
from clients import Producer, drain, read, watch_everything
from fixes import move_api
from net import Net, Server, at_once, rules
from pages import history, keep_archive, read_archive, read_pages, verdict
from registry import case


def ask_for_stages(net: Net, servers: list[Server]) -> None:
    """The command and these servers are asked about the newest blocks."""
    while not net.over.wait(0.1):
        for chain, _, block in random.sample(newest := net.saved[-4:], min(len(newest), 1)):
            for server in (it for it in servers if it.chain in ("", chain)):
                net.thread(net.ask, server, f"/v1/blocks/{block}")
            net.cli("status", block, timeout=8)


def flicker(net: Net, servers: list[Server], until: float) -> None:
    """Pauses of about a view's patience or its deadline, one server at a time."""
    while net.now() < until:
        (victim := net.rng.choice(servers)).pause()
        sleep(net.rng.choice([0.2, 0.5, 0.8, 1.2, 1.8, 3, 6]))
        victim.resume()


def forge(net: Net) -> None:
    """Blocks with wrong heads, handed in behind the lying APIs, until their backers are disabled."""
    genesis = (net.folder / "genesis.json").read_text()
    for liar in net.v[5:]:
        genesis = genesis.replace(f"{net.host}:{liar.port - 50}", f"{net.host}:{liar.port}")
    (net.folder / "allies.json").write_text(genesis)
    net.register("forged")
    sleep(20)
    while not (net.ask(net.v[4], "/v1/status")["got"] or {}).get("disabled"):
        options = "--head", net.rng.randbytes(32).hex(), "--backers", "5,6"
        submit(net, "forged", rules.recipe(net.rng, 200000), *options, forged=True, genesis="allies.json")
        sleep(1)


@case("long")
def proven_stages(net: Net) -> bool:
    """One liar twists answers, one replays true proofs, and both back a forgery. Others fail too (P117)."""
    net.found({i: ["back-invalid"] for i in (5, 6)}, cuttable=[0])
    producers, stranger = load(net), net.gateway("quick", "b")
    for liar, how in zip(net.v[5:], ([], ["late"]), strict=True):
        net.run("liar.py", net.host, move_api(liar), liar.port, *how)
    watch_everything(net)
    net.thread(read_pages, net)
    forger = net.thread(forge, net)
    for servers in ([stranger, net.v[0]], [net.v[4]]):
        net.thread(ask_for_stages, net, servers)
    for turn in range(5):
        net.v[0].cut()
        sleep(net.rng.choice([3, 15]))
        net.v[0].cut(False)
        each(Server.wipe, victims := [stranger, producers[turn % 2].gateway])
        bring_back(victims)
        flicker(net, net.honest, net.now() + 8)
        sleep(6)
    drain(net, producers)
    assert not forger.is_alive(), "the forgery was never thrown out"
    return verdict(history(net))


@case("long")
def archives(net: Net) -> bool:
    """Each gateway has a fault of its own. Once validators have pruned, each archive must give every block (P116)."""
    net.n, net.retention_s = 4, 30
    net.found(pace_ms=40)

    def strike(p: Producer) -> None:
        while net.now() < until:
            p.gateway.copy_disk()
            p.due(8)
            sleep(net.rng.uniform(0.2, 1))
            if p.chain == "crashes":
                restart_loop(net, p.gateway, 5)
            if p.chain == "forgets":
                net.rng.choice([p.gateway.wipe, p.gateway.roll_back])()
            if p.chain == "disk":
                p.gateway.disk(net.rng.choice(["full", "syncs_fail", "folder_syncs_fail", "writes_fail"]))
                sleep(4)
                p.gateway.kill()
                p.gateway.disk("sound")
            if p.chain == "away":  # For longer than proofs are kept.
                p.gateway.kill()
                sleep(until - net.now())
            bring_back([p.gateway])
            sleep(5)

    producers = [Producer(net, name, 2, (10, 3000)) for name in ("crashes", "forgets", "disk", "away")]
    each(keep_archive, net.gateways)
    watch_everything(net)
    net.thread(read_pages, net)
    until = net.now() + 120
    net.thread(flicker, net, net.v, until)
    at_once(strike, producers)
    for p in producers:
        p.due(2)
    drain(net, producers)
    each(read_archive, net.gateways)
    return verdict(history(net))


def move(net: Net, server: Server, tells_first: bool = False) -> None:
    """In either order that operating.md gives."""
    if not tells_first:
        server.kill()
    config, api = server.home / "config.toml", server.port
    place = "--validator", f"{net.host}:{api + 2900}", "--api", f"http://{net.host}:{api + 3000}"
    net.must("move", "--config", config, *place)
    server.kill()
    for port in (api, api - 100):
        config.write_text(config.read_text().replace(f":{port}", f":{port + 3000}"))
    server.port += 3000
    server.start()


@case("long")
def movers(net: Net) -> bool:
    """All seven move, and some twice, while one validator and one gateway miss it or forget it (P118).
    The last stops first like the others, and then finds nobody where its genesis says (bug 761)."""
    net.found()
    producers = load(net)
    watch_everything(net)
    each(Server.copy_disk, net.v[:1] + net.gateways)
    for turn in range(8):
        absent = [net.v[(turn + 3) % 6], net.gateways[turn % 2]]
        each(net.rng.choice([Server.kill, Server.pause]), absent)
        move(net, net.v[turn % 6])
        sleep(2)
        each(Server.resume, absent)
        each(Server.start, absent)
        sleep(4)
    net.step("old and empty disks find only one validator where the genesis says")
    for old, empty in (net.v[:2], net.gateways):
        old.roll_back()
        empty.wipe()
    bring_back(net.v + net.gateways)
    net.must("change", "status", "--genesis", net.genesis, "--save", "saved.json")
    shutil.copy(net.folder / "saved.json", net.genesis)
    move(net, net.v[6])
    sleep(3)
    move(net, net.v[2], tells_first=True)
    sleep(3)
    net.step("all restart, and nobody is where the validators' genesis says")
    net.skip(0)
    each(Server.start, net.v + net.gateways)
    finish(net, producers)
    return verdict(history(net))


@case("long")
def stalling_leaders(net: Net) -> bool:
    """Of thirteen, two withhold their proposals, and two more are always paused. Later three are (P11, P12)."""
    net.n = 13
    net.found({11: ["withhold-proposal"], 12: ["withhold-proposal", "never-finalize"]})
    producers = load(net)
    watch_everything(net)
    for lanes, for_s in ((2, 70), (3, 30)):
        for thread in [net.thread(flicker, net, net.honest[i::lanes], net.now() + for_s) for i in range(lanes)]:
            thread.join()
    drain(net, producers)
    return verdict(history(net))


@case("long")
def parcels(net: Net) -> bool:
    """Among 96, 16 serve false chunks or none, and 15 more are killed or paused. Any may be a depot (P3, P11)."""
    net.n, net.checkers = 96, 1
    net.found({i: [("corrupt-chunks", "withhold-chunks")[i % 2]] for i in range(80, 96)}, pace_ms=1000)
    producer = Producer(net, "parcels", 2.5, (70_000, 800_000), most_work=2)
    for server in net.v[:3] + net.gateways:
        net.thread(read, net, server, 1)
    for outage in (Server.pause, Server.kill, Server.pause):
        sleep(12)
        each(outage, victims := net.rng.sample(net.honest[3:], 15))
        sleep(20)
        each(Server.resume, victims)
        each(Server.start, victims)
    drain(net, [producer])
    return verdict(history(net))
