"""Plays a plan on a real network, and leaves a record."""

import dataclasses
import shutil
import signal
import threading
import time
import traceback

import attackers
import clients
import owners
from impostors import NO_BLOCK, Impostors, lies_about
from network import Network, at_once
from record import Record

PATIENCE_S = 90
ATTACKERS_INTERVAL_MS = 1000
LIED_ABOUT = 30
STARVED = 8


def drive(binaries, folder, plan):
    record = Record(folder / "record.jsonl")
    net = Network(binaries, folder, record, plan)
    try:
        set_up(net)
        play(net)
        record.add("finished")
    except Stuck as stuck:
        record.add("stuck", why=str(stuck))
    finally:
        net.stop()


class Stuck(Exception):
    pass


def until(what, condition):
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            raise Stuck(f"waited {PATIENCE_S} s for {what}")
        time.sleep(0.25)


def is_back(net, validator, whole):
    status = net.record.http(validator, "/v1/status", timeout=3)
    if status["status"] != 200:
        return False
    return status["got"]["synced"] and not (whole and status["got"]["validator"]["chunks_missing"])


def wait_for(net, validators, whole=False):
    """Until they are synced and, if `whole`, have all their chunks."""
    for validator in validators:
        if validator in net.honest:
            until(f"{validator.name} to be synced", lambda: is_back(net, validator, whole))


def set_up(net):
    plan = net.plan
    net.record.add("setup", genesis=net.found(), plan=dataclasses.asdict(plan))
    for validator in net.validators:
        validator.start()
    wait_for(net, net.validators)
    net.write_rules()
    intervals = dict.fromkeys(plan.chain_names() + plan.forged_chains(), ATTACKERS_INTERVAL_MS)
    intervals.update({chain.name: chain.interval_ms for chain in plan.chains})
    at_once(lambda chain: net.register(*chain), intervals.items())
    for chain in plan.chains:
        if chain.upgrade_from:
            net.must(
                "chain", "upgrade", chain.name, "upgraded.wat", "--genesis", net.genesis,
                "--key", "producer.key", "--from", chain.upgrade_from,
            )
    for name in plan.chain_names():
        net.add_gateway(f"g-{name}", name)
    net.add_gateway("h-twins", "twins")
    for i in plan.liars:
        net.validators[i].kill()
        net.corrupt(i)
        net.validators[i].start()
    for server in [*net.validators, *net.gateways.values()]:
        until(f"{server.name} to be ready", lambda: net.record.http(server, "/readyz")["status"] == 200)
    net.record.add("load", intervals=intervals)


def spawn(net, work, *arguments):
    def guarded():
        try:
            work(*arguments)
        except Exception:
            if not net.over.is_set():
                net.record.add("stuck", why="a client crashed: " + traceback.format_exc())

    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread


def play(net):
    plan, saved = net.plan, net.saved
    producers = [clients.Producer(net, chain, saved) for chain in plan.chains]
    listeners = [clients.Listener(net, chain.name) for chain in plan.chains]
    for work in [work for p in producers for work in p.threads()] + [l.run for l in listeners]:
        spawn(net, work)
    for server in net.validators + [producer.gateway for producer in producers]:
        spawn(net, clients.read, net, server, saved)
    attacks = [spawn(net, attackers.forge, net)]
    time.sleep(plan.calm_s)
    attacks += [spawn(net, a, net) for a in (attackers.cheat, attackers.equivocate, attackers.flood)]
    if plan.wide:
        attacks += [spawn(net, work, net) for work in owners.ALL]
        spawn(net, clients.ask_readiness, net)
    for action, victims, for_s, rest_s in plan.faults:
        print(f"{net.record.now():6.1f} s  {action} {victims or ''}", flush=True)
        inflict(net, action, victims, for_s)
        time.sleep(rest_s)
    net.load_over.set()
    net.record.add("load-over")
    # The flood's gateway holds a backlog that nobody is waiting for.
    net.record.add("fault", action="gateways", victims=["g-flood"])
    net.gateways["g-flood"].kill()
    until("the attackers to stop", lambda: not any(thread.is_alive() for thread in attacks))
    until("every honest block to be final", lambda: all(p.done() for p in producers))
    until("every stream", lambda: all(l.after >= p.proven for l, p in zip(listeners, producers)))
    sweep(net)


def inflict(net, action, victims, for_s):
    if action == "gateways":
        servers = [net.gateways[name] for name in victims]
    elif action == "blackout":
        servers = net.validators + list(net.gateways.values())
    else:
        servers = [net.validators[i] for i in victims]
    names = [server.name for server in servers]
    if action == "rollback":
        copy_disks(net, servers)
        time.sleep(for_s)
        for_s = 0
    net.record.add("fault", action=action, victims=names)
    if action == "pause":
        send(servers, signal.SIGSTOP)
        time.sleep(for_s)
        send(servers, signal.SIGCONT)
    elif action == "isolate":
        net.wires.cut_off[:] = [i in victims for i in range(len(net.validators))]
        time.sleep(for_s)
        net.wires.cut_off[:] = [0] * len(net.validators)
    else:
        send(servers, signal.SIGSTOP)  # So that all die at one instant.
        for server in servers:
            server.kill()
            if action in ("wipe", "rollback"):
                shutil.rmtree(server.home / "data")
            if action == "wipe":
                (server.home / "data").mkdir()
            if action == "rollback":
                (server.home / "old").rename(server.home / "data")
        time.sleep(for_s)
        for server in servers:
            server.start()
    net.record.add("undone", victims=names)
    wait_for(net, servers, whole=action in ("wipe", "rollback"))
    net.record.add("back", victims=names)


def send(servers, number):
    for server in servers:
        server.signal(number)


def copy_disks(net, servers):
    """Copies running validators' disks as of one instant."""
    names = [server.name for server in servers]
    net.record.add("fault", action="copy", victims=names)
    send(servers, signal.SIGSTOP)
    time.sleep(0.2)
    for server in servers:
        shutil.copytree(server.home / "data", server.home / "old")
    send(servers, signal.SIGCONT)
    net.record.add("undone", victims=names)
    net.record.add("back", victims=names)


def sweep(net):
    """Asks everybody for its last word, then fetches every final block with a third gone."""
    get, witness = net.record.http, net.honest[-1]
    chains = net.plan.chain_names() + net.plan.forged_chains()
    finals, disputes = {}, []

    def settled():
        tips = {chain: get(witness, f"/v1/chains/{chain}") for chain in chains}
        answer = get(witness, "/v1/disputes")
        if any(a["status"] != 200 for a in [answer, *tips.values()]):
            return False
        finals.update({chain: tip["got"]["final"]["number"] for chain, tip in tips.items()})
        disputes[:] = answer["got"]
        return all(t["got"]["final"] == t["got"]["included"] for t in tips.values()) and all(
            dispute["outcome"] != "open" for dispute in disputes
        )

    until("every included block and every dispute to end", settled)
    wait_for(net, net.honest, whole=True)
    height = get(witness, "/v1/status")["got"]["height"]

    def last_word(validator):
        def level():
            status = get(validator, "/v1/status")
            return status["status"] == 200 and status["got"]["height"] >= height

        until(f"{validator.name} to reach height {height}", level)
        paths = ["/v1/status", "/v1/disputes", "/v1/offences", "/readyz"]
        paths += [f"/v1/relay/headers?from={h}&to={h + 999}" for h in range(1, height + 1, 1000)]
        paths += [f"/v1/blocks/{d['id']}{part}" for d in disputes for part in ("", "/ruling", "/bundle")]
        for path in paths:
            get(validator, path, timeout=30, last=True)

    at_once(last_word, net.honest, 4)
    gone = [net.validators[i] for i in net.plan.gone_at_last]
    kill(net, gone)
    left = [validator for validator in net.honest if validator not in gone]

    def fetch(job):
        turn, (chain, number) = job
        validator = left[turn % len(left)]
        proof = get(validator, f"/v1/chains/{chain}/final/{number}", timeout=30, last=True)
        if proof["status"] == 200:
            block = "/v1/blocks/" + proof["got"]["ruling"]["block"]
            get(validator, block + "/bundle", timeout=30, last=True)
            for other in [validator, *reversed(left)]:
                if (get(other, block)["got"] or {}).get("timeline"):
                    break
            return proof["got"]["ruling"]["block"]

    blocks = [(chain, n) for chain, top in finals.items() for n in range(1, top + 1)]
    net.record.add("sweep", finals=finals)
    in_order = at_once(fetch, enumerate(blocks), 16)
    final = set(in_order)
    # Also those that were saved and never included, having lost to a twin.
    not_final = sorted((set(net.saved) | net.record.told_saved) - final)
    at_once(
        lambda job: get(left[job[0] % len(left)], f"/v1/blocks/{job[1]}/bundle", timeout=30, last=True),
        enumerate(not_final),
        8,
    )
    dwindle(net, left, [block for block in in_order if block], not_final)


def dwindle(net, left, blocks, not_final):
    """A third of the addresses lie to a gateway, while the honest validators dwindle to none."""
    kill(net, [net.validators[i] for i in net.plan.liars])
    chosen = blocks[:: max(1, len(blocks) // LIED_ABOUT)]
    dead = [validator for validator in net.validators if validator not in left]
    net.record.add("impostors", of=[validator.name for validator in dead])
    impostors = Impostors(net.record, dead, left[0], lies_about(chosen, left[0]))

    def ask(blocks, honest):
        # No reader asks this gateway, so it has nothing to remember.
        gateway = net.gateways["h-twins"]
        paths = [f"/v1/blocks/{block}{part}" for block in blocks for part in ("", "/proof", "/bundle")]
        at_once(lambda path: net.record.http(gateway, path, timeout=30, lied_to=True, honest=honest), paths, 8)

    try:
        ask([*chosen[6:], NO_BLOCK], honest=True)
        few = leave_the_fewest(net, left, blocks)
        kill(net, few[:1])
        starve(net, few[1:], chosen[:STARVED] + not_final[:STARVED])
        kill(net, few[1:])
        # Until now the gateway may have happened to ask only honest ones.
        ask(chosen[:6], honest=False)
    finally:
        impostors.stop()


def kill(net, validators):
    net.record.add("fault", action="kill", victims=[validator.name for validator in validators])
    for validator in validators:
        validator.kill()


def leave_the_fewest(net, left, blocks):
    """Leaves `data_chunks` validators, first those that lost their disks. Every chunk of theirs is needed."""
    n, faults = net.plan.validators, net.plan.faults
    repaired = {f"v{i}" for action, victims, *_ in faults if action in ("wipe", "rollback") for i in victims}
    ranked = sorted(left, key=lambda validator: validator.name not in repaired)
    few, rest = ranked[: n - 2 * (n // 3)], ranked[n - 2 * (n // 3) :]
    kill(net, rest)

    def fetch(job):
        turn, block = job
        # Not the one that was asked in the sweep, which might remember.
        others = [validator for validator in few if validator is not left[turn % len(left)]]
        net.record.http(others[turn % len(others)], f"/v1/blocks/{block}/bundle", timeout=30, fewest=True)

    at_once(fetch, enumerate(blocks), 16)
    return few


def starve(net, too_few, blocks):
    """No rebuild can succeed now. That must not be taken for the block's being gone."""

    def fetch(job):
        turn, block = job
        net.record.http(too_few[turn % len(too_few)], f"/v1/blocks/{block}/bundle", timeout=60, starved=True)

    at_once(fetch, enumerate(blocks), 2 * STARVED)
