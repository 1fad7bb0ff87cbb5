"""Acts that aim at the fixes of the bugs in journal/, under load. Each names its bugs."""

import collections
import http.client
import random
import shutil
import signal
import subprocess

import power
import signer
from acts import DAY, bring_back, each, finish, forge, hurry, load, restart_loop, rivals, sleep, submit, upgrade_often
from clients import Producer, audit, drain, watch_everything
from net import TIED, Server, at_once, rules


def read_the_edges(net):
    """Asks for bundles and proofs in the last seconds in which they are owed."""
    rng = random.Random(net.seed)
    while not net.over.wait(0.1):
        part, lives = rng.choice([("bundle", 1), ("proof", 2)])
        edge = [block for block in list(net.saved) if -4 < net.now() - net.saved_at[block[2]] - lives * net.retention_s < -0.5]
        if edge:
            chain, number, block = rng.choice(edge)
            path = f"/v1/chains/{chain}/final/{number}" if lives == 2 and rng.random() < 0.5 else f"/v1/blocks/{block}/{part}"
            net.thread(net.ask, rng.choice(net.honest + [g for g in net.gateways if g.chain == chain]), path)


def chunk_bytes(server):
    try:
        return sum(path.stat().st_size for path in server.data.glob("chunks/*"))
    except FileNotFoundError:
        return chunk_bytes(server)


def ageing(net, hurry_first=False):
    """Data really expires while clocks jump, and validators start with wrong clocks, restart and are wiped (bugs 1 to 5, 10, 16, 17, 33)."""
    net.n, net.retention_s = 4, 24
    net.found(pace_ms=20)
    large, busy, v = Producer(net, "large", 1.5, (200_000, 1_000_000)), Producer(net, "busy", 0.15, (10, 100), interval_ms=20), net.v
    watch_everything(net), net.thread(read_the_edges, net)
    sleep(26)
    peak = max(map(chunk_bytes, v))
    net.step("all start with clocks a year ahead, and are corrected")
    each(Server.kill, v), each(Server.clock, v, 365 * DAY, False), bring_back(v), sleep(12)
    each(Server.clock, v, 0), sleep(5)
    net.step("each restarts in a loop, with a wrong clock")
    for victim, off_s in zip(v, (3 * DAY, -3 * DAY, 400 * DAY, -30)):
        victim.clock(off_s), restart_loop(net, victim, 6, 1.5), victim.clock(0), victim.whole()
    net.step("each is wiped, twice")
    for victim in v * 2:
        victim.wipe(), bring_back([victim]), sleep(3)
    net.step("no quorum for longer than the retention, and then a power cut")
    each(Server.pause, v[2:]), sleep(28), net.skip(0), bring_back(v + net.gateways), sleep(10)
    net.step("only small bundles from now on")
    drain(net, [large])
    deadline, net.busy, saved = net.now() + 4 * net.retention_s, busy, len(net.saved)
    files = {server: list(server.data.glob("chunks/*")) for server in v}

    def note_usage():
        for server in v:
            old_files = sum(path.exists() for path in files[server])
            net.add("usage", at=server.name, chunks=chunk_bytes(server), peak=peak, old_files=old_files, small=len(net.saved) - saved)

    # Beside its retention a chunk waits for some ticks, of under four periods. They take minutes of a real day, so here they must pass quickly.
    if hurry_first:
        hurry(net)
    sleep(deadline - net.now())
    if hurry_first:
        note_usage()
    old = [piece for piece in net.saved if piece[0] == "large"]
    for server in v:
        for _, _, block in old[:2] + old[-3:]:
            for part in ("bundle", "proof"):
                tip = (block, part) == (large.base, "proof")
                net.ask(server, f"/v1/blocks/{block}/{part}", over=not tip, tip=tip)
    # Otherwise that comes after the questions, since a chunk that is left must not change an answer (bug 86).
    if not hurry_first:
        hurry(net), sleep(1.5 * net.retention_s), note_usage()
    drain(net, [busy]), audit(net, v[2:], 8)


def freeing(net):
    """As `ageing`, but the periods pass first. So the space must be free after four retentions, where `ageing` allows up to eight."""
    ageing(net, hurry_first=True)


def losses(net):
    """Each validator loses something else, and none is wiped. Then each must serve with just two others (bugs 5, 6, 9, 11)."""
    net.retention_s = 240  # A segment then takes 10 s.
    net.found()
    producers, v = load(net), net.v
    watch_everything(net)
    sleep(25)
    for victim, patterns in zip(v, (["log-record"], ["log-record*"], ["log-blocks"], ["log-snapshots"], ["verdicts*"], ["archive-bounds"], ["log-blocks*"])):
        net.step(f"{victim.name} loses {patterns}")
        victim.lose(*patterns), bring_back([victim])
    for victim, how in ((v[0], "reads_fail"), (v[1], "bad_sectors")):
        net.step(f"{victim.name}: {how}")
        victim.fail("lost", how=how), victim.disk(how), sleep(6)
        victim.kill(), victim.start(), sleep(6), victim.disk("sound"), bring_back([victim])
    first, last = slice(0, 1), slice(-1, None)
    harms = [(["chunks", "archive"], slice(None)), (["chunks*", "archive*"], slice(None)), (["chunks/??????????", "archive/??????????"], first)]
    harms += [(["chunks/??????????", "archive/??????????"], which) for which in (last, slice(1, 2))]
    for victim, (patterns, which) in zip(v[2:], harms):
        net.step(f"{victim.name} loses {patterns} {which}")
        victim.lose(*patterns, which=which), bring_back([victim]), sleep(2)
    drain(net, producers)
    for holders in (v[:3], v[2:5], v[4:]):
        bring_back(v), audit(net, holders, 20)


def rot(net):
    """Pages rot under one running validator after another, and each is repaired. No disk is replaced. Then all restart (bug 51)."""
    net.n = 4
    net.found()
    producers = [Producer(net, "quick", 0.8, (5000, 20000))]
    watch_everything(net)
    sleep(15)
    for victim in net.v:
        net.step(f"pages rot under {victim.name}")
        for _ in range(4):
            victim.damage("zero", "chunks/*"), victim.damage("zero", "archive/*")
        for _, _, block in list(net.saved):  # So that it finds the damage.
            net.ask(victim, f"/v1/blocks/{block}/bundle"), net.ask(victim, f"/v1/blocks/{block}/proof")
        sleep(3), victim.whole(), sleep(3)
    drain(net, producers)
    net.step("all restart")
    net.skip(0), bring_back(net.v + net.gateways), audit(net, net.v[1:])


def rollbacks(net):
    """Old disks and restarts where each vote is needed (bugs 11, 12, 28, 43)."""
    net.found(cuttable=[2])
    producers, v = load(net), net.v
    watch_everything(net)
    sleep(4)
    net.step("one is down, and the others are rolled back in turn")
    v[0].kill()
    for victim, for_s in zip(v[1:], (0, 0.1, 0.3, 1, 3, 8)):
        victim.copy_disk(), producers[0].due(8), sleep(for_s), victim.roll_back(), bring_back([victim])
    net.step("two are down, and the others restart")
    v[1].kill()
    for victim in v[2:]:
        producers[0].due(5), restart_loop(net, victim, 3, 1), victim.whole(), sleep(5)
    net.step("one of a bare quorum has a slow clock")
    v[3].clock(-5), sleep(5), v[3].clock(0), sleep(10)
    bring_back(v[:2])
    net.step("two are rolled back while a third is cut off, and then during a power cut")
    each(Server.copy_disk, v[5:]), sleep(2), v[2].cut(), sleep(2)
    each(Server.roll_back, v[5:]), each(Server.start, v[5:]), sleep(8), v[2].cut(False), each(Server.whole, v)
    for victim in v[3:6]:
        victim.copy_disk(), producers[0].due(10), sleep(0.3)
        net.skip(0), victim.roll_back(), bring_back(v + net.gateways), sleep(4)
    finish(net, producers, v[4:])


def flood(net):
    """A stranger floods the API of two of four validators, and then of all (bug 24)."""
    net.n = 4
    net.found()
    producers = load(net)
    watch_everything(net)
    sleep(8)
    paths = ["/metrics", "/v1/relay/headers?from=1", "/v1/blocks/RANDOM", "/v1/chains/quick/held", f"/v1/blocks/{net.saved[0][2]}/bundle"]
    for victims, for_s, asked in ((net.v[:2], 70, paths[:1]), (net.v, 70, paths)):
        net.step(f"a flood of {len(victims)}")
        floods = [net.run("flood.py", net.host, victim.port, for_s, *asked) for victim in victims]
        net.add("flood", answered_bytes=[int(flooder.communicate()[0]) for flooder in floods])
    finish(net, producers, net.v[2:])


def move_api(server):
    """Gives the port at which clients expect it, which is now free."""
    config, public = server.home / "config.toml", server.port
    server.kill()
    server.port += 50
    config.write_text(config.read_text().replace(f":{public}", f":{server.port}"))
    server.start()
    return public


def liars(net):
    """Two of seven lie in every answer and refuse every hand-in, while gateways lose their disks (bugs 13, 15, 21, 22, 31)."""
    net.retention_s = 60
    net.found({i: ["corrupt-chunks", "false-dispute"] for i in (5, 6)})
    producers = load(net)
    for liar in net.v[5:]:
        net.run("liar.py", net.host, move_api(liar), liar.port, liar.home / "validator.key")
    watch_everything(net)
    for gateway in net.gateways * 2:
        net.thread(read_closely, net, gateway)
    for turn in range(12):
        p = producers[turn % 2]
        p.gateway.copy_disk(), p.due(10, 3000), sleep(4), p.due(5, 3000), sleep(0.3)
        (p.gateway.wipe if turn % 3 else p.gateway.roll_back)(), bring_back([p.gateway]), sleep(8)
    finish(net, producers)


def read_closely(net, gateway):
    while not net.over.wait(0.2):
        if own := [block for chain, _, block in net.saved if chain == gateway.chain]:
            net.ask(gateway, f"/v1/blocks/{random.choice(own)}{random.choice(['', '/proof', '/bundle'])}", timeout=5)


def forgetful(net):
    """Gateways lose their disks with blocks that are saved and not yet included, and keys change under two gateways (bugs 13, 18, 21)."""
    net.found(pace_ms=1000)
    producers, v = [Producer(net, "quick", 2)], net.v
    net.register("wiped"), net.register("keys", interval_ms=1000)  # Its rate keeps blocks in the queues.
    wiped, pair = net.gateway("wiped"), [net.gateway("keys"), net.gateway("keys", "b")]
    change = lambda *keys: net.cli("chain", "producers", "keys", *(net.keys[key] for key in keys), "--key", "owner.key", chain="keys", update=True)
    for gateway in pair:
        gateway.fail("terms")
    watch_everything(net)
    until = net.now() + 130

    def post(gateway, parent, recipe, wait=""):
        path = f"/v1/chains/{gateway.chain}/blocks?parent={parent}{wait}"
        answer = net.ask(gateway, path, rules.bundle(recipe), chain=gateway.chain, recipe=recipe, parent=parent)
        return answer["got"]["id"] if answer["status"] in (200, 202) else None

    def settle(gateway, block):
        for _ in range(20):
            if (net.ask(gateway, f"/v1/blocks/{block}?wait_ms=2000")["got"] or {}).get("stage") in ("final", "dropped", "refused"):
                break
        return net.ask(v[0], f"/v1/chains/{gateway.chain}")

    def lose_disks():
        parent = rules.ZERO
        while net.now() < until:
            wiped.copy_disk()
            if not (block := post(wiped, parent, rules.recipe(net.rng, 5000))):
                sleep(1)
                continue
            assert net.until_stored(wiped, block), "a block is not stored"
            if net.rng.random() < 0.3:
                each(Server.kill, v + [wiped]), each(Server.start, v)
            net.rng.choice([wiped.wipe, wiped.roll_back])(), wiped.start()
            for _ in range(200):  # A rival, from the first moment at which the gateway listens.
                if post(wiped, parent, rules.recipe(net.rng, 100)) or net.ask(wiped, "/readyz")["status"] == 200:
                    break
                sleep(0.05)
            post(wiped, parent, rules.recipe(net.rng, 100)), wiped.whole(), settle(wiped, block)
            parent = block

    def change_keys():
        while net.now() < until:
            change("a", "b"), sleep(2)
            if not (info := net.ask(v[0], "/v1/chains/keys"))["status"] == 200:
                continue
            blocks, retired = [info["got"]["included"]["id"]], net.rng.randrange(2)
            for _ in range(30):
                recipe = rules.recipe(net.rng, 2000)
                blocks += [block for block in {post(gateway, blocks[-1], recipe) for gateway in pair} if block][:1]
            change("ba"[retired]), settle(pair[1 - retired], blocks[-1])
            for block in blocks[1:]:
                net.ask(pair[retired], f"/v1/blocks/{block}")

    at_once(lambda play: play(), [lose_disks, change_keys])
    finish(net, producers)


def backers(net):
    """Three of ten drop hand-ins, spoil encodings and back a forged block, while the chains send bursts (bugs 15, 23, 31, 39, 40)."""
    net.n = 10
    net.found({7: ["censor", "slow-chunks"], **{i: ["back-invalid", "bad-encoding", "approve-blindly", "withhold-chunks"] for i in (8, 9)}}, pace_ms=150)
    producers = load(net)
    watch_everything(net), net.thread(forge, net)
    for turn in range(6):
        producers[0].due(30), producers[1].due(2, 1_000_000), sleep(10)
        restart_loop(net, producers[turn % 2].gateway, 1), sleep(14)
    finish(net, producers, net.honest)


def names(net):
    """Four of 13 go down with their name server, and the other nine are all needed (bug 25)."""
    net.n = 13
    net.found(pace_ms=200, named=True)
    producers, gone, rest = load(net), net.v[:4], net.v[4:]
    watch_everything(net)
    sleep(5)
    net.step("four are down, and lookups of their names hang")
    each(Server.name_server, gone, "silent"), each(Server.kill, gone), sleep(66)
    net.step("a validator and the gateways start meanwhile")
    each(Server.kill, rest[:1] + net.gateways), bring_back(rest[:1] + net.gateways), sleep(15)
    net.step("no name resolves, but everybody has met everybody")
    each(Server.name_server, rest[:5], "silent"), each(Server.name_server, rest[5:], "refused"), sleep(66)
    net.step("the four start before the names are back")
    each(Server.start, gone), [v.fail("names") for v in gone], sleep(5)
    each(Server.name_server, net.v, "sound"), [v.mend("names") for v in gone]
    finish(net, producers)


def blackouts(net):
    """Power cuts that lose unsynced writes, everywhere at once, under load, in a start and after repair (bugs 8, 9, 11).
    With SYNCS_LIE=1 in the environment no sync counts, and this act must fail."""
    net.n, net.retention_s = 4, 120  # Segments are then begun and pruned all the time.
    net.found(pace_ms=30)
    producers, v, rng = [Producer(net, chain, 0.25, (10, 30000), interval_ms=50) for chain in ("one", "two")], net.v, random.Random(net.seed)
    everybody = v + net.gateways
    net.register("rivals"), net.thread(rivals, net)

    def ready(server):
        deadline = net.now() + 60
        while not (net.ask(server, "/v1/status", timeout=3)["got"] or {}).get("synced"):
            assert net.now() < deadline, f"{server.name} does not vote again"
            sleep(0.1)

    each(Server.kill, everybody), [power.plug_in(server) for server in everybody], bring_back(everybody)
    watch_everything(net)
    until, turn = net.now() + 200, 0
    while net.now() < until and not any(server.troubles for server in everybody):
        turn, victim, checked = turn + 1, rng.choice(v), len(net.saved)
        net.step(f"cut {turn}")
        sleep(rng.uniform(2, 4))
        if turn % 4 == 1:  # A kill leaves unsynced writes, which the next run can read.
            each(lambda server: restart_loop(net, server, 1, 0.4), [victim, *net.gateways])
        if turn % 4 == 2:
            victim.wipe(), power.plug_in(victim), bring_back([victim])
        [producer.due(5) for producer in producers], sleep(rng.uniform(0.05, 0.5))
        power.cut_all(everybody, rng)
        if turn % 4 == 3:
            each(Server.start, everybody), sleep(rng.uniform(0.02, 0.6)), power.cut_all(everybody, rng)
        # The gateways stay off, since they would hand a lost block in again. So does one validator.
        # Repair cannot end meanwhile: nobody can tell whether that one holds a block that was half spread.
        each(Server.start, holders := rng.sample(v, 3)), each(ready, holders)
        for _, _, block in net.saved[checked:]:
            for again in range(3):
                if net.ask(rng.choice(holders), f"/v1/blocks/{block}/bundle", audit=again, holders=f"cut {turn}")["status"] == 200:
                    break
        bring_back(everybody)
    finish(net, producers)


def removals(net):
    """Files are removed under one running validator after another, and none restarts until all do (bugs 110 and 114)."""
    net.n = 4
    net.found()
    producers, v = load(net), net.v
    watch_everything(net)
    sleep(8)
    for patterns in (["chunks/*", "archive/*"], ["chunks", "archive"], ["chunks*", "archive*"]):
        for victim in v:
            net.step(f"{patterns} go under {victim.name}")
            victim.remove(*patterns), sleep(5), victim.start(), victim.whole()
        net.step("all restart")
        net.skip(0), bring_back(v + net.gateways), sleep(3)
    for victim, patterns, for_s in zip(v, (["chunks/*"], ["log-*/*"], ["*"], ["chunks*", "archive*"]), (0.3, 5, 5, 2)):
        net.step(f"{patterns} go under {victim.name}, which is killed {for_s} s later")
        producers[0].due(10), victim.remove(*patterns), sleep(for_s), victim.kill(), bring_back([victim])
    finish(net, producers, v[2:])


def replacements(net):
    """As `removals`, but each file is replaced by a copy of itself, so its name is still there."""
    net.n = 4
    net.found()
    producers = load(net)
    watch_everything(net)
    sleep(6)
    for victim in net.v:
        net.step(f"files are replaced under {victim.name}")
        victim.replace("chunks/*", "archive/*"), sleep(7), victim.whole()
    drain(net, producers)
    net.step("all restart")
    net.skip(0), bring_back(net.v + net.gateways), audit(net, net.v[1:])


def starts(net):
    """Restarts and old disks follow one another while blocks are being saved, beside a silent holder (bugs 66, 67, 80 and 90)."""
    net.found({6: ["withhold-chunks"]})
    producers, v = load(net), net.honest
    watch_everything(net)
    sleep(5)
    net.step("each restarts in a burst, as soon as the last one is whole")
    for victim in v:
        producers[0].due(10), sleep(0.2), victim.kill(), bring_back([victim])
    net.step("each is copied in a stall, in which no peer can notice an old disk, and comes back on that copy")
    for i, victim in enumerate(v):
        stalled = [v[i - 1], v[i - 2], net.v[6]]
        each(Server.pause, stalled), sleep(1.5), victim.copy_disk(), producers[0].due(3), producers[1].due(1), sleep(1.5)
        victim.roll_back(), victim.start(), each(Server.resume, stalled), victim.whole()
    net.step("one restarts in a loop while another is repaired")
    for i in (0, 2, 4):
        v[i].wipe(), v[i].start(), producers[0].due(10), restart_loop(net, v[i + 1], 10, 3), each(Server.whole, v[i : i + 2])
    net.step("all restart in a burst, and then the other disks are replaced")
    producers[0].due(20), sleep(0.4), net.skip(0), bring_back(net.v + net.gateways)
    for victim in v[1::2]:
        victim.wipe(), bring_back([victim])
    finish(net, producers, v[1::2])


def vouching(net):
    """A third and one give gateways an old chain: two are cut off, and a liar repeats their word. Then the quorum goes (bugs 62, 94 and 100)."""
    net.found({6: ["no-show"]}, cuttable=[0, 1])
    producers, v = load(net), net.v
    net.run("liar.py", net.host, move_api(v[6]), v[0].port, v[6].home / "validator.key", "echo")
    second = net.gateway("quick", "b")  # It learns of blocks only from validators.
    watch_everything(net), net.thread(upgrade_often, net)

    def compare(gateway):
        while not net.over.wait(0.2):
            info = net.ask(source := random.choice(v[2:6]), f"/v1/chains/{gateway.chain}", timeout=3)
            if info["status"] == 200 and (number := info["got"]["final"]["number"]):
                net.ask(source, proof := f"/v1/chains/{gateway.chain}/final/{number}", timeout=3)
                for path in (proof, f"/v1/chains/{gateway.chain}"):
                    net.thread(net.ask, gateway, path)

    for gateway in net.gateways:
        net.thread(compare, gateway)
    for turn in range(8):
        sleep(3), net.step("two are cut off")
        each(Server.cut, v[:2]), producers[0].due(8), sleep(3)
        if turn % 2:
            (second.kill, second.wipe)[turn // 2 % 2](), second.start()
        sleep(5)
        if turn % 4 == 2:
            net.step("and the others are paused")
            each(Server.pause, v[2:6]), sleep(4), each(Server.resume, v[2:6])
        each(Server.cut, v[:2], False), each(Server.whole, v[:2] + [second])
    finish(net, producers)


def ask_for_proofs(net):
    """Asks every validator for every proof that is owed. A 503 counts only at a server that has been up for 15 s."""
    sleep(16)

    def fetch(server):
        for _, _, block in list(net.saved):
            for again in range(3):
                if net.now() > deadline or net.ask(server, f"/v1/blocks/{block}/proof", again=again)["status"] not in (0, 429, 503):
                    break
                sleep(3)

    deadline = net.now() + 30
    at_once(fetch, net.honest)


def moves(net):
    """Disks are moved in two passes, so stale files lie beside all the new ones. Nothing is lost, so any number may move at once (bug 125)."""
    net.n, net.retention_s = 4, 60  # Segments are then pruned between the passes.
    net.found(pace_ms=30)
    producers, v = load(net), net.v
    watch_everything(net), net.thread(read_the_edges, net)
    sleep(5)
    for movers, for_s in ((v[:2], 25), (v[2:] + net.gateways, 3), (v + net.gateways, 70), (v[1:], 10)):
        net.step(f"{[server.name for server in movers]} move, with {for_s} s between the passes")
        producers[0].due(20), sleep(0.4), each(Server.copy_over, movers), sleep(for_s), producers[0].due(20), sleep(0.4)
        each(Server.kill, movers, net.rng.choice([signal.SIGTERM, signal.SIGKILL]))
        each(Server.copy_over, movers), each(Server.use_copy, movers), bring_back(movers), sleep(3)
    drain(net, producers), ask_for_proofs(net), audit(net, v[2:])


def overlays(net):
    """A backup is copied over each stopped validator's data in turn: all its files, and later half of another's (bug 128)."""
    net.n, net.retention_s = 4, 480  # A segment then takes 20 s.
    net.found(pace_ms=30)
    producers, net.busy, v = load(net), Producer(net, "busy", 0, (10, 100), interval_ms=20), net.v
    watch_everything(net)
    for share in (1, 0.5):
        sleep(25), each(Server.copy_disk, v), sleep(25), hurry(net, 330, 30)  # Fewer relay blocks would be replayed.
        for victim in v:
            net.step(f"{share} of a backup goes over {victim.name}")
            victim.overlay(share), bring_back([victim]), sleep(1)
    drain(net, producers + [net.busy]), ask_for_proofs(net), audit(net, v[2:])


def deadlines(net):
    """Each validator, older than its proofs, loses its stores but not their bounds, and later one segment (bug 129)."""
    net.n, net.retention_s = 4, 40
    net.found(pace_ms=30)
    producers, v = load(net), net.v
    watch_everything(net), net.thread(read_the_edges, net)
    sleep(85)
    for victim in v:
        victim.lose("chunks", "archive", "verdicts"), bring_back([victim]), sleep(4)
    for victim in v:
        victim.lose("chunks/??????????", which=slice(1, 2)), bring_back([victim]), sleep(2)
        victim.kill(), bring_back([victim]), sleep(4)
    drain(net, producers), ask_for_proofs(net), audit(net, v[2:])


def outages(net):
    """Reads fail at most validators at once, or at all, while everything is asked for, and during a start. No byte is harmed (bug 130)."""
    net.n, net.retention_s = 4, 480
    net.found(pace_ms=30)
    producers, v = load(net), net.v
    watch_everything(net)
    producers[1].due(8, 3_000_000), sleep(25)  # Too large for the caches.

    def ask_for_some(server):
        for _, _, block in random.sample(list(net.saved), 20) + [piece for piece in net.saved if piece[0] == "mixed"][:8]:
            for part in ("bundle", "proof"):
                net.thread(lambda path: net.ask(server, path, timeout=3), f"/v1/blocks/{block}/{part}")
            sleep(0.1)

    for how, victims, restart in (("reads_fail", v[:3], False), ("bad_sectors", v, False), ("reads_fail", v, False), ("reads_fail", v[1:], True), ("bad_sectors", v[:1], True)):
        net.step(f"{how} at {len(victims)}{', which restart' * restart}")
        each(Server.disk, victims, how)
        if restart:
            each(Server.kill, victims), each(Server.start, victims)
        each(ask_for_some, v), sleep(3)
        each(Server.disk, victims, "sound"), bring_back(victims), sleep(12)
    drain(net, producers), ask_for_proofs(net), audit(net, v[2:])


def unread_starts(net):
    """One validator after another starts while its reads fail, and is not restarted when they work again (bugs 129 and 130)."""
    net.n, net.retention_s = 4, 120
    net.found(pace_ms=30)
    producers, v = load(net), net.v
    watch_everything(net), net.thread(read_the_edges, net)
    sleep(20)
    for how in ("reads_fail", "bad_sectors"):
        for victim in v:
            net.step(f"{victim.name} starts with {how}")
            victim.kill(), victim.fail("lost", how=how), victim.disk(how), victim.start(), sleep(4)
            victim.disk("sound"), bring_back([victim]), sleep(3)
    drain(net, producers), ask_for_proofs(net), audit(net, v[2:])


def swaps(net):
    """Logs are replaced, removed and written over under running validators, and whole directories swapped. Then all restart (bugs 126, 127 and 140)."""
    net.n = 4
    net.found()
    producers, v = load(net), net.v
    watch_everything(net)
    sleep(5)

    def litter(victim):
        for folder in [path for path in victim.data.iterdir() if path.is_dir()]:
            (folder / ".0000000100.a1B2c3").write_bytes(b"left by rsync")
        victim.remove("log-record*/[!.]*", "log-blocks/[!.]*")

    def overwrite(victim):
        """If the record has begun a generation since the copy, this replaces a file, after which operating.md lets it stop."""
        victim.fail("disk", how="overlay"), victim.overlay(1, "log-record*/*", running=True), sleep(5), victim.note_exit(), victim.mend("disk")
        assert victim.process or "its record of votes was replaced" in victim.last_words(), f"{victim.name} stopped for another reason"

    harms = dict(
        replaced=lambda victim: victim.replace("log-blocks/*", "log-snapshots/*", "log-skipped/*", "verdicts/*"),
        removed=lambda victim: victim.remove("log-record*/*"),
        overwritten=overwrite,
        swapped=Server.swap,
        littered=litter,
    )
    for name, harm in harms.items():
        each(Server.copy_disk, v), sleep(3)
        for victim in v:
            net.step(f"{name} under {victim.name}")
            harm(victim), sleep(5), victim.start(), victim.whole()
        net.step("all restart")
        net.skip(0), bring_back(v + net.gateways)
    drain(net, producers), ask_for_proofs(net), audit(net, v[2:])


def queues(net):
    """Files of a running gateway's queue are damaged, and their blocks posted again. After those 200s a crash must lose nothing (bug 131)."""
    net.n = 4
    net.found()
    quick, p = Producer(net, "quick", 0.8), Producer(net, "slow", 0, options=("--burst", 1), interval_ms=500)  # Its rate keeps blocks in the queue.
    watch_everything(net)
    for how, crash in [(how, crash) for crash in (True, False) for how in ("flip", "cut", "zero", "delete")]:
        net.step(f"{how} in the queue{', and a crash' * crash}")
        p.due(30), sleep(5)
        pieces = list(p.taken)[-12:]
        p.gateway.damage(how, "queue/*", only=[piece["id"] for piece in pieces]), p.gateway.mend("lost")  # The repeats must make up for it.
        sleep(net.rng.choice([0, 6]))
        for piece in pieces:
            path, deadline = f"/v1/chains/slow/blocks?parent={piece['parent']}", net.now() + 20
            while net.ask(p.gateway, path, rules.bundle(piece["recipe"]), chain="slow", recipe=piece["recipe"], parent=piece["parent"])["status"] != 200:
                assert net.now() < deadline, "a repeat of a queued block is not taken"
                sleep(0.3)
        if crash:
            p.gateway.kill(), bring_back([p.gateway])
        drain(net, [p])
    finish(net, [quick, p])


def tips(net):
    """Validators are asked for what has just become final, from the moment at which they are cut off, woken or restarted (bug 62)."""
    net.found({6: ["no-show"]}, cuttable=[0, 1])
    producers, v = load(net), net.v
    watch_everything(net), net.thread(upgrade_often, net)

    def compare(server):
        while not net.over.wait(0.3):
            info = net.ask(random.choice(v[2:6]), "/v1/chains/quick", timeout=3)
            if info["status"] == 200 and (tip := info["got"]["final"])["number"]:
                for path in ("/v1/chains/quick", f"/v1/chains/quick/final/{tip['number']}", f"/v1/blocks/{tip['id']}"):
                    net.thread(net.ask, server, path)

    for server in v[:2] + net.gateways[:1]:
        net.thread(compare, server)
    for turn in range(12):
        producers[0].due(10), sleep(net.rng.uniform(0.2, 1))  # So that blocks are at every stage.
        net.step("two are cut off")
        if turn % 3 == 1:
            each(Server.pause, v[:2]), sleep(2)
        each(Server.cut, v[:2]), each(Server.resume, v[:2]), sleep(2)
        if turn % 3 == 2:
            each(Server.kill, v[:2]), each(Server.start, v[:2])
        sleep(net.rng.choice([1, 4, 12])), each(Server.cut, v[:2], False), each(Server.whole, v[:2]), sleep(2)
    finish(net, producers)


def lives(net):
    """A backup from before a wipe is copied over each newer disk. Then a newer disk is copied over a restored backup (bug 146)."""
    net.n, net.retention_s = 4, 40
    net.found(pace_ms=30)
    producers, v = load(net), net.v
    watch_everything(net), net.thread(read_the_edges, net)
    sleep(55)  # The backups' running time is then over a retention ahead of a new disk's.
    for share, pattern in ((1, "**/*"), (1, "[ac]*/*"), (0.5, "**/*")):
        for victim in v:
            net.step(f"{share} of {pattern} from before its wipe goes over {victim.name}")
            victim.copy_disk(), victim.wipe(), bring_back([victim]), producers[0].due(5), sleep(4)
            victim.overlay(share, pattern), bring_back([victim]), sleep(1)
    each(Server.copy_disk, v), sleep(20)
    for victim in v:
        net.step(f"{victim.name} runs on a backup, and then its newer disk is copied over that")
        victim.kill(), victim.fail("lost", how="rollback")
        victim.data.rename(newer := victim.home / "newer"), (victim.home / "copy").rename(victim.data), newer.rename(victim.home / "copy")
        bring_back([victim]), producers[0].due(5), sleep(4), victim.overlay(1), bring_back([victim])
    sleep(15), drain(net, producers), ask_for_proofs(net), audit(net, v[2:])


def mounts(net):
    """Disks come only after the start, at one, two or all. Then each goes and comes back under its running validator (bug 174)."""
    net.n = 4
    net.found()
    producers, v = load(net), net.v
    watch_everything(net)
    sleep(8)
    for late, for_s in ((v[:2], 5), (v, 3), (v[3:], 15), (v[1:] + net.gateways, 0.3), (v[:1] + net.gateways, 8)):
        net.step(f"after a power cut, the disks of {[server.name for server in late]} are {for_s} s late")
        producers[0].due(10), sleep(0.3), net.skip(0)
        for server in late:
            server.fail("lost", how="unmounted"), server.fail("disk", how="unmounted"), server.exchange()
        each(Server.start, v + net.gateways), sleep(for_s), each(Server.exchange, late), sleep(5)
        for server in late:  # One that has not stopped by itself is restarted, as its operator would do.
            server.kill(), server.mend("disk")
        bring_back(v + net.gateways), sleep(4)
    for for_s in (0.5, 4):
        for victim in v:
            net.step(f"the disk of {victim.name} is away for {for_s} s")
            shutil.rmtree(victim.home / "under"), victim.fail("lost", how="unmounted"), victim.fail("disk", how="unmounted")
            producers[0].due(10), victim.exchange(), sleep(for_s), victim.exchange(), sleep(5)
            victim.note_exit(), victim.mend("disk"), bring_back([victim])
        net.step("all restart")
        net.skip(0), bring_back(v + net.gateways)
    drain(net, producers), ask_for_proofs(net), audit(net, v[2:])


def failing_starts(net):
    """At three of four, reads begin to fail at some read of a start, or fail now and then all through it. No byte is harmed (bugs 143 and 149)."""
    net.n, net.retention_s = 4, 120
    net.found(pace_ms=30)
    producers, v = load(net), net.v
    watch_everything(net), net.thread(read_the_edges, net)
    sleep(15)
    for how, reads in [("reads_fail_after", reads) for reads in (1, 3, 6, 10, 15, 22, 30, 45, 70, 120, 250, 600)] + [("flaky_reads", 0)] * 6:
        net.step(f"{how} {reads}")
        victims = net.rng.sample(v, 3)
        producers[0].due(5), sleep(0.2), each(Server.kill, victims)
        for i, victim in enumerate(victims):
            victim.disk(how, reads + i * bool(reads))
        each(Server.start, victims), sleep(net.rng.choice([2, 4, 12 if how == "flaky_reads" else 3]))
        each(Server.disk, victims, "sound"), bring_back(victims), sleep(2)
    drain(net, producers), ask_for_proofs(net), audit(net, v[2:])


def slow_links(net):
    """Relay time is an hour ahead of corrected clocks, with round trips of 200 ms and chains at their full rate. Later one of four is down (bug 173)."""
    net.n = 4
    net.found(slow_ms=100)
    producers, v = [Producer(net, f"c{i}", 0, (10, 2000), interval_ms=2000) for i in range(6)], net.v
    watch_everything(net)
    each(Server.kill, v), each(Server.clock, v, 3600, False), bring_back(v), each(Server.clock, v, 0), sleep(5)
    began = net.now()
    for turn in range(6 * 190):
        if turn == 6 * 60:
            net.step("one is down"), v[3].kill()
        sleep(max(0, began + turn / 3 - net.now())), producers[turn % 6].due()
    bring_back(v), finish(net, producers)


def last_days(net):
    """Disks are replaced in turn, without a pause, while the clocks run ever further ahead. No bundle may expire early, and old ones must (bug 85)."""
    net.n, net.retention_s = 4, 30
    net.found(pace_ms=30)
    producers, v = load(net), net.v
    watch_everything(net), net.thread(read_the_edges, net), net.thread(read_the_edges, net)
    sleep(22)
    first = [block for chain, _, block in net.saved if chain == "quick"][:4]

    def replace_for(seconds):
        until = net.now() + seconds
        while net.now() < until:
            for victim in v:
                victim.wipe(), bring_back([victim]), sleep(net.rng.uniform(0, 1.5))

    for days in (1, 2, 3):
        net.step(f"all restart with clocks {days} days ahead")
        each(Server.kill, v), each(Server.clock, v, days * DAY, False), bring_back(v), replace_for(35)
    net.step("the clocks are corrected")
    each(Server.clock, v, 0), replace_for(80), sleep(3)
    for server in v:
        for block in first:
            net.ask(server, f"/v1/blocks/{block}/bundle", over=True)
    drain(net, producers), ask_for_proofs(net), audit(net, v[2:])


def unreadable(net):
    """No validator can read for 100 s, while clients ask for blocks that are saved and were never included (bug 153)."""
    net.n = 4
    net.found()
    producers, v = load(net), net.v
    watch_everything(net)
    sleep(30), net.skip(0), bring_back(v + net.gateways)  # That empties the caches.
    blocks = [block for chain, _, block in net.saved if chain == "rivals"]
    assert blocks

    def ask_for(seconds):
        until = net.now() + seconds
        while net.now() < until:
            path = f"/v1/blocks/{net.rng.choice(blocks)}{net.rng.choice(['', '/bundle'])}"
            net.thread(net.ask, net.rng.choice(v), path), sleep(0.2)

    net.step("no read works")
    each(Server.disk, v, "reads_fail"), ask_for(100), each(Server.disk, v, "sound"), each(Server.start, v), ask_for(10)
    each(Server.whole, v), net.step("each disk is replaced, as soon as all say that they lack nothing")
    for victim in v:
        victim.wipe(), bring_back([victim])
    drain(net, producers), ask_for_proofs(net), audit(net, v[2:])


def store_rivals(net):
    """Four pairs, and more if no loser was stored before its rival won."""
    net.register("rivals")
    pairs = 0
    while (pairs := pairs + 1) <= 4 or not net.has_stored_rivals():
        assert pairs < 40, "no loser is stored"
        at_once(lambda backers: submit(net, "rivals", rules.recipe(net.rng, 30000), "--backers", backers), ["0,1", "2,3"])


def write_offs(net, how="reads_fail", only_losers=False, for_s=80):
    """As `unreadable`, but on quiet chains, so that the validators give up. Once the reads work, each disk is replaced as operating.md says (bugs 130 and 153)."""
    net.n = 4
    net.found()
    producers, v = [Producer(net, "quick", 0.4)], net.v
    if only_losers:
        store_rivals(net)
    sleep(15), drain(net, producers)
    is_loser = lambda chain, block: chain == "rivals" and net.ask(v[0], f"/v1/blocks/{block}")["got"]["stage"] != "final"
    blocks = [block for chain, _, block in list(net.saved) if not only_losers or is_loser(chain, block)]
    assert blocks
    net.skip(0), bring_back(v + net.gateways)  # That empties the caches.
    net.step(how)
    each(Server.disk, v, how)
    began = net.now()
    for block in blocks:
        each(lambda server: net.ask(server, f"/v1/blocks/{block}/bundle"), v)
    while net.now() < began + for_s:
        each(net.ask, v, "/v1/status"), sleep(1)
    each(Server.disk, v, "sound"), bring_back(v)
    net.step("each disk is replaced, as soon as all say that they lack nothing")
    for victim in v:
        victim.wipe(), bring_back([victim]), each(Server.whole, v)
    sleep(10), audit(net, v)


def lost_losers(net):
    """As `write_offs`, but only blocks that were never included are asked for. So no read of a proof fails, which would keep `chunks_missing` above 0."""
    write_offs(net, only_losers=True)


def long_lost(net):
    """As `lost_losers`, for so long that every chunk has been given up, and a failed read is tried again only once a minute."""
    write_offs(net, only_losers=True, for_s=220)


def lost_chunks(net):
    """The same with final blocks, where only the reads of chunks fail."""
    write_offs(net, "chunk_reads_fail")


def scars(net):
    """Under each busy validator the newest segment is damaged twelve times, and later removed. Then all restart (bugs 147 and 148)."""
    net.n = 4
    net.found(pace_ms=50)
    producers, v = [Producer(net, "quick", 0.2, (5000, 20000), interval_ms=50)], net.v
    watch_everything(net)
    sleep(5)
    newest = lambda victim: f"chunks/{max(path.name for path in victim.data.glob('chunks/*'))}"
    for victim in v:
        net.step(f"pages rot under {victim.name}")
        for _ in range(12):
            seen = len(net.saved)
            producers[0].due(4), sleep(1), victim.damage("zero", newest(victim))
            for _, _, block in net.saved[max(0, seen - 10) :]:
                net.ask(victim, f"/v1/blocks/{block}/bundle")
        victim.remove(newest(victim)), sleep(5), victim.kill(), bring_back([victim])
    drain(net, producers), net.step("all restart")
    net.skip(0), bring_back(v + net.gateways), audit(net, v[2:])


def crowds(net):
    """A gateway loses its disk with a saved block that has 140 failed siblings, or that it once dropped under another key (bug 13)."""
    net.n = 4
    net.found(pace_ms=1000)
    producers, v = [Producer(net, "quick", 2)], net.v
    net.register("own", interval_ms=20)
    gateway, parent, key = net.gateway("own"), rules.ZERO, "a"
    gateway.fail("terms"), watch_everything(net)
    (net.folder / "failed").write_bytes(b"\0\0failed")

    def post(recipe, wait=""):
        return net.ask(gateway, f"/v1/chains/own/blocks?parent={parent}{wait}", rules.bundle(recipe), chain="own", recipe=recipe, parent=parent)

    def until_taken(recipe, wait):
        deadline = net.now() + 40
        while (answer := post(recipe, wait))["status"] != 200:
            assert net.now() < deadline, f"a block is not taken: {answer['got']}"
            sleep(0.3)
        return answer["got"]["id"]

    def save(recipe):
        """A power cut makes its backers forget it. Gives whether that came before its inclusion."""
        assert net.until_stored(gateway, block := until_taken(recipe, "")), "a block is not stored"
        each(Server.kill, v + [gateway]), bring_back(v), sleep(2)
        return net.ask(v[0], "/v1/chains/own")["got"]["included"]["id"] != block

    def fail_often():
        options = lambda: ("--key", f"{key}.key", "--head", net.rng.randbytes(32).hex())
        at_once(lambda _: net.cli("submit", "own", "failed", *options(), timeout=8, chain="own", forged=True), range(70), 2)

    def among_failures(recipe):
        fail_often()
        if is_open := save(recipe):
            fail_often(), net.ask(v[0], "/v1/chains/own/held"), gateway.wipe()
        return is_open

    def once_dropped(recipe):
        nonlocal key
        if not save(recipe):
            return False
        old, key = key, "b" if key == "a" else "a"
        net.cli("chain", "producers", "own", net.keys[key], "--key", "owner.key", chain="own", update=True)
        gateway.start(), sleep(8), gateway.kill(), gateway.copy_disk()
        gateway.command = [part.replace(f"/{old}.key", f"/{key}.key") for part in gateway.command]
        gateway.start()
        if is_open := save(recipe):
            gateway.roll_back()
        return is_open

    for harm in (among_failures, once_dropped) * 2:
        net.step(harm.__name__)
        is_open = harm(recipe := rules.recipe(net.rng, 5000))
        net.add("open", harm=harm.__name__, is_open=is_open), gateway.start()
        for _ in range(50):
            assert post(rules.recipe(net.rng, 100))["status"] not in (200, 202), "the gateway took a sibling of its saved block"
            sleep(0.2)
        parent = until_taken(recipe, "&wait=final")
        gateway.whole()
    finish(net, producers)


def zeros(net, how="reads_fail", only_losers=True):
    """A disk is replaced while no other can be read, and the others' reads come back one by one. Nobody may say that it lacks nothing
    while a saved block cannot be rebuilt, and everybody must say so soon after (bug 182)."""
    net.n = 4
    net.found()
    producers, v = [Producer(net, "quick", 0.4)], net.v
    store_rivals(net)
    sleep(15), drain(net, producers)
    is_loser = lambda chain, block: chain == "rivals" and net.ask(v[0], f"/v1/blocks/{block}")["got"]["stage"] != "final"
    blocks = [block for chain, _, block in list(net.saved) if not only_losers or is_loser(chain, block)]
    net.skip(0), bring_back(v + net.gateways)  # That empties the caches.
    net.step(how)
    each(Server.disk, v, how)
    answers = at_once(lambda server: at_once(lambda block: net.ask(server, f"/v1/blocks/{block}/bundle")["status"], blocks, 8), v)
    assert any(200 not in statuses for statuses in zip(*answers)), "no bundle is out of reach"

    def watch(lacking, seconds):
        since = net.now()
        while net.now() < since + seconds:
            each(net.ask, v, "/v1/status"), sleep(0.5)
        for server in lacking:
            net.add("lacks", at=server.name, since=since)

    sleep(3), watch(v, 20)
    net.step("one gets a new disk")
    v[0].wipe(), v[0].disk("sound"), v[0].start(), watch(v, 110)
    net.step("one other can read again, and a bundle takes two chunks")
    v[1].disk("sound"), v[1].start(), watch([v[0], *v[2:]], 25)
    each(Server.disk, v[2:], "sound"), bring_back(v)
    net.step("each other disk is replaced, as soon as all say that they lack nothing")
    for victim in v[1:]:
        victim.wipe(), bring_back([victim]), each(Server.whole, v)
    audit(net, v[:2])


def chunk_zeros(net):
    """The same with final blocks too, where only the reads of chunks fail."""
    zeros(net, "chunk_reads_fail", False)


def hand_in(net, to, backers, header, bundle):
    """Too many to record one by one. Gives the status."""
    connection = http.client.HTTPConnection(net.host, net.v[to].port, timeout=10)
    try:
        connection.request("POST", f"/v1/hand-in?backers={backers[0]},{backers[1]}", bundle, {"lattice-header": signer.signed(net, header)})
        (answer := connection.getresponse()).read()
        return answer.status
    except (OSError, http.client.HTTPException):
        return 0
    finally:
        connection.close()


def litters(net):
    """A producer has thousands of blocks saved that no chain extends, and tries huge numbers. Then strangers list them, while all restart
    and the gateway loses its disk (bug 187). Honest backers take no number beyond the window, and `lattice-rogue` spreads none either."""
    net.n = 4
    net.found()
    producers, v = [Producer(net, "quick", 0.8), p := Producer(net, "own", 2, (10, 100), interval_ms=10)], net.v
    watch_everything(net), p.due(), sleep(5)
    piece, until = p.finished[0], net.now() + 70
    header, bundle = net.ask(v[0], f"/v1/blocks/{piece['id']}")["got"]["header"], rules.bundle(piece["recipe"])

    def litter(lane):
        rng, answers = random.Random(lane), collections.Counter()
        while net.now() < until:
            is_far, backers = rng.random() < 0.1, rng.sample(range(4), 2)
            number = rng.choice([rng.randrange(2**20, 2**64), 2**63, 2**64 - 1]) if is_far else p.base_number + rng.randrange(3, 14)
            child = {**header, "number": number, "parent": rng.randbytes(32).hex()}
            answers.update(f"{'far' if is_far else 'near'} {status}" for status in at_once(lambda to: hand_in(net, to, backers, child, bundle), backers))
            sleep(0.05)
        return answers

    def list_all(server):
        while not net.over.wait(0.3):
            net.ask(server, f"/v1/chains/own/held?after={random.choice([0, p.base_number + 8, 2**63, 2**64 - 1])}", timeout=5)

    net.add("litter", answers=(answers := sum(at_once(litter, range(4)), collections.Counter())))
    p.gap_s = 20  # So that their numbers stay open.
    assert answers["near 200"] > 1000, f"too few were taken: {answers}"
    for server in v:
        net.thread(list_all, server)
    for harm in (Server.kill, Server.wipe, Server.kill):
        net.step("all restart")
        net.skip(0), harm(p.gateway), bring_back(v + net.gateways), p.due(), sleep(12)
    v[0].wipe(), bring_back(v[:1]), p.due(20)
    finish(net, producers, v[:2])


def marks(net):
    """A running validator's marks are removed, or its whole folder emptied. Another validator must still refuse what it then holds (bug 188)."""
    net.n = 4
    net.found()
    producers, v = load(net), net.v
    watch_everything(net)
    sleep(6)
    for i, patterns in enumerate((["belongs-to.*", "start.*"], ["belongs-to.*"], ["*"], ["start.*"])):
        victim, other = v[i], v[i - 1]
        net.step(f"{patterns} go under {victim.name}, and {other.name} is started on a copy of that folder")
        victim.remove(*patterns), sleep(6), victim.copy_disk(), victim.kill(), bring_back([victim])
        other.kill(), other.fail("lost", how="another's folder")
        other.data.rename(own := other.home / "own"), (victim.home / "copy").rename(other.data)
        try:
            said = subprocess.run(TIED + other.command, capture_output=True, text=True, timeout=8).stderr[-400:]
        except subprocess.TimeoutExpired:
            said = "it still ran after 8 s"
        net.add("trespass", at=other.name, said=said, after=patterns)
        shutil.rmtree(other.data), own.rename(other.data), bring_back([other]), sleep(2)
    net.step("all restart")
    net.skip(0), bring_back(v + net.gateways), finish(net, producers, v[2:])


# The flood gets the cores to itself.
TURNS = [
    [ageing, losses, rot, rollbacks, liars], [freeing, forgetful, backers, names, blackouts], [removals, replacements, starts, vouching],
    [moves, overlays, deadlines, outages, unread_starts, swaps, queues, tips],
    [lives, mounts, failing_starts, slow_links], [last_days, unreadable, write_offs, lost_losers, long_lost, lost_chunks, scars, crowds],
    [zeros, chunk_zeros, litters, marks], [flood],
]
