"""Checks a record against PROMISES.md. Each check yields the violations of its promise."""

import collections
import copy
import fractions
import functools
import math

import rules
from history import History, block_of
from impostors import NO_BLOCK
from record import SAVED, is_stored

LAG_S = 60
HEALTHY_WAIT_S = 6
WHOLE_AGAIN_S = 90
BURST = 16
# A server owes answers once it and a quorum have been left alone this long.
SETTLED_S = 10
# "11 s at the default pace", and 2 s for what was under way.
STALE_S = 13
# A cut is recorded just before it is made, and bytes may be under way.
CUTTING_S = 2
CHECKS = {}


def window(load, chain):
    """The blocks of 30 s, from 16 to 256, by the interval with which the check registered the chain."""
    return min(max(math.ceil(30_000 / load["intervals"][chain]), 16), 256)


def promise(number):
    return lambda check: CHECKS.setdefault(number, check)


def is_in_doubt(h, event):
    """In an outage a gateway may not know a parent's child. Only 500 says so, since 503 means "not taken"."""
    names_parent = event["status"] == 500 and "/blocks?" in event["path"] and "parent=" in event["path"]
    return names_parent and event["retry_after"] and not h.undisturbed(event, SETTLED_S)


def brief(event):
    said = event.get("error") or event.get("got") or ""
    return f"{event['at']} at {event['t0']}-{event['t']} s, {event['path']}: {event['status']} {said!s:.300}"


def sent_as(h):
    """The recipe of each block whose id a client was told."""
    told = [(e, status) for e, status in h.statuses if "recipe" in e]
    return {status["id"]: tuple(e["recipe"]) for e, status in told}


def right_head(h, header, recipe):
    upgrade = h.chains.get(header["chain"], {}).get("upgrade_from")
    step = rules.UPGRADED_STEP if upgrade and header["number"] >= upgrade else 1
    return rules.head(header["parent_head"], recipe, step)


def validity(h):
    """Whether each block is valid, by the twin, from the bytes that were sent."""
    sent = {rules.sha256(tuple(e["recipe"])): tuple(e["recipe"]) for e in fetchable(h)}
    recipes = {block_of(e): sent.get(e["sha256"]) for e in h.answers(r"/v1/blocks/\w+/bundle")}
    recipes.update(sent_as(h))
    headers = {**{status["id"]: status["header"] for _, status in h.statuses}, **h.finals}
    return {
        block: right_head(h, header, recipes[block]) == header["head"]
        for block, header in headers.items()
        if recipes.get(block)
    }


def fetchable(h):
    return [e for e in h.posts + h.of["cli"] if e["recipe"][1] <= rules.MAX_BYTES]


def disputes(h):
    return [(e, dispute) for e in h.answers("/v1/disputes") for dispute in e["got"]]


@promise(1)
def saved_blocks_are_rebuilt(h, verify):
    recipes, sent = sent_as(h), {rules.sha256(tuple(e["recipe"])) for e in fetchable(h)}
    fetched = set()
    for e in h.asked(r"/v1/blocks/\w+/bundle"):
        block = block_of(e)
        if block == NO_BLOCK:
            continue
        if e["status"] == 200:
            if e["sha256"] not in ({rules.sha256(recipes[block])} if block in recipes else sent):
                yield f"wrong bytes: {brief(e)}"
            if e.get("last"):
                fetched.add(block)
        elif e.get("last") or h.undisturbed(e, SETTLED_S):
            yield f"no bundle: {brief(e)}"
    if h.of["finished"]:
        saved = h.finals.keys() | {status["id"] for e, status in h.statuses if e["at"] == "cli"}
        saved |= {status["id"] for e, status in h.statuses if e.get("post") and is_stored(status)}
        yield from (f"{block} was not rebuilt at the end" for block in saved - fetched)


@functools.lru_cache(maxsize=None)
def need(faulty, level):
    """need(L) of R6. It is smallest at level 1."""
    p, bound = fractions.Fraction(level, 100), fractions.Fraction(1, 100 << 30)
    odds = [math.comb(faulty, k) * p**k * (1 - p) ** (faulty - k) for k in range(faulty + 1)]
    return next(t for t in range(faulty + 2) if sum(odds[t:]) <= bound)


@promise(2)
def final_means_backed_saved_approved(h, verify):
    least, seen = need(h.faulty, 1), set()
    for e, status in h.statuses:
        if status["stage"] == "final" and (line := status.get("timeline")):
            seen.add(status["id"])
            approved = line["approvals"] >= least or line["votes_valid"] >= h.two_thirds
            if len(set(line["backers"])) < 2 or line["receipts"] < h.two_thirds or not approved:
                yield f"{status['id']} is final at {e['at']} with only {line}"
    if h.of["finished"]:
        yield from (f"nobody has a timeline for {block}" for block in h.finals.keys() - seen)


@promise(3)
def only_valid_blocks_are_final(h, verify):
    valid = validity(h)
    for block in h.finals.keys() | {s["id"] for _, s in h.statuses if s["stage"] == "final"}:
        if valid.get(block) is False or (h.of["finished"] and block not in valid):
            yield f"{block} is final, but invalid or never sent"
    for e, status in h.statuses:
        if status["stage"] == "invalid" and valid.get(status["id"]):
            yield f"{e['at']} calls the valid block {status['id']} invalid"


@promise(4)
def nothing_final_is_reverted(h, verify):
    said = [(header["chain"], header["number"], block) for block, header in h.finals.items()]
    said += [(s["chain"], s["number"], s["id"]) for _, s in h.statuses if s["stage"] == "final"]
    tips = [e["got"] for e in h.answers(r"/v1/chains/\w+")]
    said += [(tip["name"], tip["final"]["number"], tip["final"]["id"]) for tip in tips]
    final = {}
    for chain, number, block in said:
        if final.setdefault((chain, number), block) != block:
            yield f"{chain} #{number} is both {block} and {final[chain, number]}"
    for block, header in h.finals.items():
        first = {"head": rules.ZERO, "number": 0, "chain": header["chain"]}
        parent = first if header["parent"] == rules.ZERO else h.finals.get(header["parent"])
        if parent or h.of["finished"]:
            expected = (header["parent_head"], header["number"] - 1, header["chain"])
            if not parent or (parent["head"], parent["number"], parent["chain"]) != expected:
                yield f"{block} does not follow a final parent"
    for e, status in h.statuses:
        if status["stage"] in ("invalid", "orphaned") and status["id"] in h.finals:
            yield f"{e['at']} calls the final block {status['id']} {status['stage']}"
    for sweep in h.of["sweep"]:
        for chain, top in sweep["finals"].items():
            # The flood may still have had blocks on their way when the sweep began.
            if chain != "flood" and (chain, top + 1) in final:
                yield f"{chain} ends at #{top}, but more was final"


@promise(5)
def disputes_end_alike(h, verify):
    valid, outcomes = validity(h), {}
    for e, d in disputes(h):
        if d["outcome"] == "open":
            if e.get("last"):
                yield f"the dispute on {d['id']} is still open at {e['at']}"
            continue
        if outcomes.setdefault(d["id"], d) != d:
            yield f"{e['at']} has {d}, another had {outcomes[d['id']]}"
    for block, d in outcomes.items():
        if d["outcome"] != "moot":
            if d["votes_" + d["outcome"]] < h.two_thirds:
                yield f"too few votes: {d}"
            if block in valid and valid[block] != (d["outcome"] == "valid"):
                yield f"the wrong outcome: {d}"
        seen = min(e["t"] for e, other in disputes(h) if other["id"] == block)
        took = (d["ended_ms"] - d["opened_ms"]) / 1000
        if h.healthy_s(seen, seen + took) >= LAG_S:
            yield f"it took {took} s: {d}"
    for e in h.answers("/v1/disputes"):
        if e.get("last") and {d["id"] for d in e["got"]} != {d["id"] for _, d in disputes(h)}:
            yield f"a dispute is missing: {brief(e)}"


@promise(6)
def only_liars_are_punished(h, verify):
    statuses = h.answers("/v1/status")
    for e in statuses:
        if set(e["got"]["disabled"]) - h.liars:
            yield f"an honest validator is disabled: {brief(e)}"
    guilty = {d["accuser"] for _, d in disputes(h) if d["outcome"] == "valid"}
    for _, status in h.statuses:
        if status["stage"] == "invalid" and status.get("timeline"):
            guilty |= set(status["timeline"]["backers"])
    last = {e["at"]: set(e["got"]["disabled"]) for e in statuses if e.get("last")}
    for name, disabled in last.items():
        if guilty - disabled or disabled != next(iter(last.values())):
            yield f"{name} has {disabled} disabled, of the guilty {guilty}; all say {last}"
    for e in h.answers("/v1/offences"):
        if len(e["got"]) != len(last.get(e["at"], ())) or (e["got"] and verify(e["got"], "--offences") is None):
            yield f"the evidence does not hold: {brief(e)}"


@promise(7)
def there_is_one_log(h, verify):
    log = {}
    for e in h.answers("/v1/relay/headers"):
        for entry in e["got"]:
            if log.setdefault(entry["header"]["height"], entry) != entry:
                yield f"{e['at']} has another relay block: {entry}"
    for height, entry in log.items():
        if before := log.get(height - 1):
            a, b = before["header"], entry["header"]
            if b["parent"] != before["digest"] or b["time_ms"] < a["time_ms"] or b["view"] <= a["view"]:
                yield f"relay block {height} does not follow the one before"
    for e in h.proofs:
        for header in e["got"]["seal"]["headers"]:
            if header["height"] in log and log[header["height"]]["header"] != header:
                yield f"a proof of another log: {brief(e)}"


def waits(h):
    """(due event, wait, the part of it in which the network was healthy)."""
    proven = {}
    for e in h.proofs:
        if e.get("producer"):
            proven.setdefault((e["got"]["header"]["chain"], e["got"]["header"]["number"]), e["t"])
    for due in h.of["due"]:
        end = proven.get((due["chain"], due["number"]))
        healthy = h.healthy_s(due["t"], end or h.end, f"g-{due['chain']}")
        yield due, (end or math.inf) - due["t"], healthy


@promise(8)
def finality_keeps_up(h, verify):
    for due, wait, healthy in waits(h):
        if healthy >= LAG_S or wait == math.inf:
            yield f"{due['chain']} #{due['number']}, due at {due['t']} s, waited {wait:.1f} s ({healthy:.1f} healthy)"
    for e in h.answers("/v1/status"):
        lag = e["got"]["lag_s"]
        if e["got"]["synced"] and h.healthy_s(e["t0"] - lag, e["t0"], e["at"]) >= LAG_S:
            yield f"lag: {brief(e)}"


@promise(9)
def a_healthy_network_is_quick(h, verify):
    for due, wait, _ in waits(h) if h.plan["timed"] else ():
        calm = due["t"] + HEALTHY_WAIT_S < h.of["load"][0]["t"] + h.plan["calm_s"]
        if calm and wait >= HEALTHY_WAIT_S:
            yield f"{due['chain']} #{due['number']} waited {wait:.1f} s in calm times"


@promise(10)
def proofs_hold_offline(h, verify):
    verify.all(e["got"] for e in h.proofs)
    for e in h.proofs:
        ruling, header, parts = e["got"]["ruling"], e["got"]["header"], e["path"].split("?")[0].split("/")
        if parts[2] == "blocks":
            is_asked = parts[3] == ruling["block"]
        else:
            is_asked = (parts[3], int(parts[5])) == (header["chain"], header["number"])
        if not is_asked or (parts[4] != "ruling" and ruling["kind"] != "final"):
            yield f"not the proof that was asked for: {brief(e)}"
        printed = verify(e["got"])
        if ruling["kind"] == "final" and ruling["block"] not in (printed or ""):
            yield f"it does not verify: {brief(e)}"
        if ruling["kind"] != "final" and printed is not None:
            yield f"it passes for a finality proof: {brief(e)}"
    kinds = {e["got"]["ruling"]["kind"]: e["got"] for e in h.proofs}
    for proof in kinds.values():
        for path, forgery in forgeries(proof):
            if verify(forgery) is not None:
                yield f"a proof still verifies with {path} changed"


def forgeries(proof, path=()):
    """The proof with each of its values changed in turn."""
    value = proof
    for key in path:
        value = value[key]
    if isinstance(value, (dict, list)):
        for key in value if isinstance(value, dict) else range(len(value)):
            yield from forgeries(proof, (*path, key))
        return
    forgery = parent = copy.deepcopy(proof)
    for key in path[:-1]:
        parent = parent[key]
    if path[-1] == "kind":
        parent["kind"] = "upheld" if value == "final" else "final"
    else:
        parent[path[-1]] = value + 1 if isinstance(value, int) else value[:-1] + "01"[value[-1] == "0"]
    yield path, forgery


@promise(11)
def a_gateway_keeps_what_it_took(h, verify):
    taken = {}
    for e in h.posts:
        if "number" in e and e["status"] in (200, 202):
            block, query = e["got"]["id"], e["path"]
            if taken.setdefault((e["got"]["chain"], e["number"]), block) != block:
                yield f"a repeat has another id: {brief(e)}"
            if e["status"] == 200 and "wait=saved" in query and e["got"]["stage"] not in SAVED:
                yield f"200 before it was saved: {brief(e)}"
            if h.of["finished"] and block not in h.finals:
                yield f"taken, but never final: {brief(e)}"
        elif "number" in e and e["status"] not in (0, 429, 503) and h.undisturbed(e, SETTLED_S):
            yield f"an honest block is turned away: {brief(e)}"
        if "wait=final" in e["path"] and e["status"] == 200 and e["got"]["stage"] != "final":
            yield f"200 before it was final: {brief(e)}"
    for e in h.asked(r"/v1/blocks/\w+"):
        if e.get("producer") and e["status"] == 404:
            yield f"the gateway forgot a block: {brief(e)}"


@promise(12)
def streams_miss_nothing(h, verify):
    for e in h.of["stream"]:
        for expected, (number, status) in enumerate(e["events"], e["after"] + 1):
            said = (number, status["number"], status["stage"], status["chain"])
            if said != (expected, expected, "final", e["chain"]):
                yield f"{e['at']} at {e['t0']} s sent {said} in place of #{expected}"
        if e["status"] not in (0, 200, 429, 503):
            yield f"{e['at']} at {e['t0']} s answers {e['status']} to Last-Event-ID {e['after']}"


@promise(13)
def tips_never_go_back(h, verify):
    earlier = collections.defaultdict(list)
    for e in h.answers(r"/v1/chains/\w+"):
        tips, number = earlier[e["at"], e["got"]["name"]], e["got"]["final"]["number"]
        if e["at"] not in h.honest and any(t < e["t0"] and was > number for t, was in tips):
            yield f"the final tip went back from #{max(was for _, was in tips)}: {brief(e)}"
        tips.append((e["t"], number))
        for name, since, until in h.outages:
            is_cut = any(f["t"] == since and f["action"] == "isolate" for f in h.of["fault"])
            if is_cut and name == e["at"] and since + CUTTING_S < e["t0"] and e["t"] < until:
                yield f"a stale tip from a validator that was cut off at {since} s: {brief(e)}"


@promise(14)
def synced_servers_answer(h, verify):
    first = h.first_proofs()
    for e in h.asked(r"/v1/blocks/\w+(/proof|/ruling)?|/v1/chains/\w+(/final/\d+)?"):
        known = "/chains/" in e["path"] or first.get(block_of(e), math.inf) < e["t0"] - SETTLED_S
        if e["status"] != 200 and (e.get("last") or (known and h.undisturbed(e, SETTLED_S))):
            yield f"no answer: {brief(e)}"


@promise(15)
def bad_blocks_are_refused(h, verify):
    for e in h.posts:
        if e.get("bad") and e["status"] == 200:
            yield f"{e['bad']} was accepted: {brief(e)}"
        if e.get("bad") in ("empty", "oversize") and e["status"] == 202:
            yield f"{e['bad']} was taken: {brief(e)}"
    for e in h.of["cli"]:
        if e.get("bad") and e["code"] == 0:
            yield f"{e['bad']} was accepted: {e}"


@promise(16)
def floods_are_held_to_their_rate(h, verify):
    for e in h.answers(r"/v1/chains/\w+"):
        included, final = e["got"]["included"]["number"], e["got"]["final"]["number"]
        if e["at"] in h.honest and included - final > window(h.of["load"][0], e["got"]["name"]):
            yield f"more than the window: {brief(e)}"
    times = collections.defaultdict(dict)
    for _, status in h.statuses:
        if status.get("timeline"):
            times[status["chain"]][status["id"]] = status["timeline"]["included_ms"]
    for chain, included in times.items():
        interval, tokens, before = h.of["load"][0]["intervals"][chain], BURST, 0
        for now in sorted(included.values()):
            tokens, before = min(BURST, tokens + 2 * (now - before) / interval) - 1, now
            if tokens < -0.01:
                yield f"{chain} outran its rate at log time {now}"
                break


@promise(17)
def errors_are_problem_documents(h, verify):
    for e in h.http:
        if e["status"] >= 400 and e["path"] != "/readyz":
            if "problem+json" not in e["type"] or "code" not in e["got"] or e["status"] == 500 and not is_in_doubt(h, e):
                yield f"a bad error: {brief(e)}"
        if e["status"] in (429, 503) and not e["retry_after"]:
            yield f"no Retry-After: {brief(e)}"


@promise(18)
def everything_recovers_by_itself(h, verify):
    yield from (event["why"] for event in h.of["stuck"])
    for event in h.of["died"]:
        if event["at"] not in {f"v{i}" for i in h.liars}:
            yield f"{event['at']} stopped by itself with {event['code']}"
    for e in h.answers("/v1/status"):
        if (e["got"].get("validator") or {}).get("alarms"):
            yield f"an alarm: {brief(e)}"
    whole = [e for e in h.answers("/v1/status") if e["at"] in h.honest and e["got"]["synced"]]
    whole = [e for e in whole if not e["got"]["validator"]["chunks_missing"]]
    # The kills at the end come after everybody is whole, and excuse nobody.
    faults = [e for e in h.of["fault"] if all(e["t"] < over["t"] for over in h.of["load-over"])]
    for undone in h.of["undone"]:
        start, end = undone["t"], undone["t"] + WHOLE_AGAIN_S
        for name in h.honest.intersection(undone["victims"]):
            struck = any(name in e["victims"] and start < e["t"] < end for e in faults)
            if not struck and not any(e["at"] == name and start < e["t"] < end for e in whole):
                yield f"{name} still lacked chunks {WHOLE_AGAIN_S} s after it came back at {start} s"


@promise(19)
def a_minority_finalizes_nothing(h, verify):
    for fault in h.of["fault"]:
        out = [name for name in fault["victims"] if name[0] == "v"]
        undone = [e["t"] for e in h.of["undone"] if e["t"] > fault["t"]]
        if fault["action"] not in ("kill", "pause") or h.n - len(out) >= h.quorum or not undone:
            continue
        # A block that fell due once the quorum was gone cannot be final before it is back.
        for due, wait, _ in waits(h):
            if fault["t"] + 1 < due["t"] and due["t"] + wait < undone[0] - 1:
                yield f"{due['chain']} #{due['number']} became final without a quorum"


@promise(30)
def nothing_that_exists_is_denied(h, verify):
    for e in h.asked(r"/v1/blocks/\w+(/proof|/ruling|/bundle)?|/v1/chains/\w+"):
        if e["status"] == 410:
            yield f"expired within minutes: {brief(e)}"
        # Only saved blocks' bundles and registered chains are asked for, but for NO_BLOCK.
        exists = e["path"].endswith("/bundle") or "/chains/" in e["path"]
        if e["status"] == 404 and exists and block_of(e) != NO_BLOCK:
            yield f"denied: {brief(e)}"
        if e.get("lied_to"):
            right = 404 if block_of(e) == NO_BLOCK else 200
            if e["status"] not in ((right,) if e["honest"] else (right, 503)):
                yield f"while a third lied: {brief(e)}"
            elif e["status"] == 200 and "stage" in (e["got"] or {}):
                if (e["got"]["id"], e["got"]["header"]) != (block_of(e), h.finals[block_of(e)]):
                    yield f"another block's status: {brief(e)}"


@promise(31)
def restored_chunks_are_real(h, verify):
    for e in h.asked(r"/v1/blocks/\w+/bundle"):
        if e.get("fewest") and e["status"] != 200:
            yield f"the fewest holders cannot rebuild it: {brief(e)}"


@promise(32)
def the_disabled_do_no_more(h, verify):
    lines = {status["id"]: status["timeline"] for _, status in h.statuses if status.get("timeline")}
    ended, since = {d["id"]: d for _, d in disputes(h) if d["outcome"] != "open"}, {}
    for d in sorted(ended.values(), key=lambda d: d["ended_ms"]):
        losers = {"valid": [d["accuser"]], "invalid": lines.get(d["id"], {}).get("backers", ())}
        for loser in losers.get(d["outcome"], ()):
            since.setdefault(loser, d["ended_ms"])
    deeds = [(i, line["included_ms"], f"backed {block}") for block, line in lines.items() for i in line["backers"]]
    deeds += [(d["accuser"], d["opened_ms"], f"accused {d['id']}") for d in ended.values()]
    for i, when, deed in deeds:
        if when > since.get(i, math.inf):
            yield f"v{i} {deed} at {when}, but was disabled at {since[i]}"


@promise(38)
def a_failed_rebuild_is_no_denial(h, verify):
    for e in h.asked(r"/v1/blocks/\w+/bundle"):
        if e.get("starved") and e["status"] not in (200, 503):
            yield f"with too few holders: {brief(e)}"


@promise(39)
def the_stale_deny_nothing(h, verify):
    first = h.first_proofs()
    for e in h.asked(r"/v1/blocks/\w+(/proof|/ruling)?"):
        block = block_of(e)
        if e["status"] == 404 and block in h.finals and first[block] < e["t0"]:
            yield f"final since {first[block]} s, but denied: {brief(e)}"


@promise(0)
def the_run_tested_something(h, verify):
    outcomes = {d["outcome"] for _, d in disputes(h)}
    accusers = any("false-dispute" in behaviours for _, behaviours in h.plan["liars"].values())
    for what, happened in {
        "the run's end": h.of["finished"],
        "an invalid block on the log": "invalid" in outcomes,
        "a block after the invalid one": any(f["chain"].startswith("forged") for f in h.finals.values()),
        "a false dispute": "valid" in outcomes or not accusers,
        "a final block of 5 MiB": any(f["bundle_bytes"] == rules.MAX_BYTES for f in h.finals.values()),
        "a lie to a gateway": h.of["lie"],
        "a fetch from the fewest holders": any(e.get("fewest") for e in h.http),
        "a rebuild that failed": any(e.get("starved") and e["status"] != 200 for e in h.http),
        "an event": any(e["events"] for e in h.of["stream"]),
        **{
            f"a final block of {chain}": any(f["chain"] == chain for f in h.finals.values())
            for chain in ("cheat", "twins", "flood")
        },
    }.items():
        if not happened:
            yield f"the record lacks {what}"


def judge(events, verify, only=None):
    """The violations, by the number of the promise."""
    h = History(events)
    found = {n: list(check(h, verify)) for n, check in sorted(CHECKS.items()) if only in (None, n)}
    return {number: violations for number, violations in found.items() if violations}


def figures(events):
    h = History(events)

    def spread(values):
        values = sorted(values) or [0]
        ranks = {"p50": 0.5, "p99": 0.99, "max": 1}
        return {name: round(values[math.ceil(q * len(values)) - 1], 2) for name, q in ranks.items()}

    all_waits, bundles = list(waits(h)), h.answers(r"/v1/blocks/\w+/bundle")
    ended = {d["id"]: d for _, d in disputes(h)}.values()
    back = zip(h.of["undone"], h.of["back"])
    return {
        "seconds": round(h.end),
        "validators": f"{h.n}, of which {len(h.liars)} malicious",
        "requests": len(h.of["http"]),
        "honest blocks due, final": [len(all_waits), sum(w < math.inf for _, w, _ in all_waits)],
        "final blocks of all chains": len(h.finals),
        "wait_s": spread(wait for _, wait, _ in all_waits),
        "wait_s while a quorum was there": spread(healthy for *_, healthy in all_waits),
        "back in sync after a fault, s": spread(b["t"] - u["t"] for u, b in back),
        "bundles compared, MiB": [len(bundles), sum(e["bytes"] for e in bundles) >> 20],
        "of these, from the fewest holders": sum(bool(e.get("fewest")) for e in bundles),
        "asked of too few holders": collections.Counter(
            f"{'final' if block_of(e) in h.finals else 'not final'} {e['status']}" for e in h.http if e.get("starved")
        ),
        "lies told to a gateway, questions to it": [len(h.of["lie"]), sum(bool(e.get("lied_to")) for e in h.http)],
        "proofs verified": len(h.proofs),
        "events": sum(len(e["events"]) for e in h.of["stream"]),
        "relay height": max((e["got"]["height"] for e in h.answers("/v1/status")), default=0),
        "bad blocks sent": sum(bool(e.get("bad")) for e in h.posts + h.of["cli"]),
        "disputes": [(d["outcome"], d["ended_ms"] and (d["ended_ms"] - d["opened_ms"]) / 1000) for d in ended],
        "disabled": sorted({i for e in h.answers("/v1/status") for i in e["got"]["disabled"]}),
    }
