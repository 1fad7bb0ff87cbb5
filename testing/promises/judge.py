"""Judges a record, and nothing else. Each rule yields what breaks the promises that PROMISES.md lists for it."""

import bisect
import collections
import json
import math
import re
import struct
import subprocess
import tempfile

from net import LATTICE, SAVED, at_once, is_stored, rules

BEHIND_S = 13  # api.md allows an answer to be about 12 s behind.
SETTLED_S = 15
SLOW = 253  # The mark of a bundle that makes timed.wat overrun.
RULES = {}
READ = re.compile(r"/v1/blocks/(\w+)(?:/(\w+))?|/v1/chains/(\w+)(?:/(final)/(\d+))?")


def rule(check):
    RULES[check.__name__.rstrip("_")] = check
    return check


def show(e):
    got = e.get("got") if isinstance(e.get("got"), dict) else {}
    path = re.sub(r"([0-9a-f]{8})[0-9a-f]{56}", r"\1", e.get("path") or " ".join(e["arguments"][:2]))
    said = " ".join(str(got[key]) for key in ("code", "detail", "stage", "reason") if got.get(key)) or e.get("error", "")
    return f"{e['t0']:.1f} s, {e['at']} {path}: {e.get('status', '')} {said}"


class History:
    def __init__(self, events):
        self.events, self.of = events, collections.defaultdict(list)
        for e in events:
            self.of[e["kind"]].append(e)
        setup = self.of["setup"][0]
        self.n, self.retention, self.genesis = setup["n"], setup["retention_s"], setup["genesis"]
        self.faulty, self.quorum = self.n // 3, self.n - (self.n - 1) // 3
        self.liars = {f"v{i}" for i in setup["liars"]}
        self.honest = {f"v{i}" for i in range(self.n)} - self.liars
        self.end = events[-1]["t"]
        self.http = [e for e in self.of["http"] if e["at"] not in self.liars]
        self.posts = [e for e in self.http if "recipe" in e]
        self.costly = {e["chain"] for e in self.of["cli"] if e.get("costly")}
        self.forged = {e["got"]["id"] for e in self.of["cli"] if e.get("forged") and e["got"] and "id" in e["got"]}
        self.find_troubles()
        self.find_blocks()

    def find_troubles(self):
        """For each server, the spans in which it was faulty; and those in which there was no quorum."""
        self.troubles, self.outages, open_ = collections.defaultdict(list), [], {}
        for e in self.events:
            if e["kind"] == "fail":
                self.troubles[e["at"]].append(span := [e["t"], math.inf, e["why"]])
                open_[e["at"], e["why"]] = span
            elif e["kind"] == "mend":
                open_.pop((e["at"], e["why"]))[1] = e["t"]
            else:
                continue
            lacking = len(self.honest - {at for at, _ in open_}) < self.quorum
            if self.outages and self.outages[-1][1] == math.inf:
                self.outages[-1][1] = math.inf if lacking else e["t"]
            elif lacking:
                self.outages.append([e["t"], math.inf])

    def find_blocks(self):
        self.headers, self.recipes, self.sent, self.saved, self.final = {}, {}, {}, {}, {}
        self.statuses, self.proofs, self.reads, self.infos, self.tips = [], [], [], [], []
        self.quick = []  # Answers with a quick proof. Their `block` is the one that was asked for.
        for e in self.http + self.of["cli"]:
            got = e["got"] if isinstance(e["got"], dict) else {}
            if "recipe" not in e and (match := READ.fullmatch(e.get("path", "").split("?")[0])):
                block, part, chain, by_number, number = match.groups()
                e.update(block=block, part=part or by_number or ("status" if block else "chain"), of=chain, number=number and int(number))
                self.reads.append(e)
            self.statuses += [(e, status) for status in [got] * ("stage" in got) + [status for _, status in e.get("events", ())]]
            if "recipe" in e and "id" in got:
                self.recipes[got["id"]] = tuple(e["recipe"])
                self.sent[got["id"]] = min(e["t0"], self.sent.get(got["id"], math.inf))
            if "seal" in got:
                self.proofs.append(e)
            if "signers" in got:
                self.quick.append({"block": e["path"].split("/")[3], **e} if "path" in e else e)
            if "stage" in got and got.get("proof"):
                proofs = self.quick if "signers" in got["proof"] else self.proofs
                proofs.append({**e, "got": got["proof"], "block": got["id"], "number": None})
            if "schedule" in got:
                self.infos.append(e)
        note = lambda table, block, t: table.__setitem__(block, min(t, table.get(block, math.inf)))
        for e, status in self.statuses:
            self.headers.setdefault(status["id"], status["header"])
            if is_stored(status):
                note(self.saved, status["id"], e["t"])
            if status["stage"] == "final":
                note(self.final, status["id"], e["t"])
        for e in self.proofs:
            self.headers.setdefault(e["got"]["ruling"]["block"], e["got"]["header"])
            if e["got"]["ruling"]["kind"] == "final":
                note(self.final, e["got"]["ruling"]["block"], e["t"])
        self.find_restated()
        for e in self.quick:
            if self.headers.setdefault(e["block"], e["got"]["header"]) == e["got"]["header"]:
                note(self.final, e["block"], e["t"])
        for e in self.infos:
            if e["got"]["final"]["id"] in self.headers:
                note(self.final, e["got"]["final"]["id"], e["t"])
        for block in sorted(self.final, key=lambda block: -self.headers[block]["number"]):
            note(self.saved, block, self.final[block])
            if (parent := self.headers[block]["parent"]) in self.headers:
                note(self.final, parent, self.final[block])
        # A post whose answer was lost may have made the block, so it was sent no later than its recipe first was.
        first = {}
        for e in self.posts:
            note(first, tuple(e["recipe"]), e["t0"])
        self.sent = {block: min(t, first.get(self.recipes[block], t)) for block, t in self.sent.items()}
        self.by_number = {(self.headers[block]["chain"], self.headers[block]["number"]): block for block in self.final}
        for e in self.reads:
            e["block"] = e["block"] or self.by_number.get((e["of"], e["number"]))
        self.find_witnesses()

    def find_witnesses(self):
        """When each server first called each block final. Under `None`, when the relay chain was first seen to have ruled so."""
        self.called_final = collections.defaultdict(dict)
        said = [(e, e["got"]["ruling"]["block"], True) for e in self.proofs if e["got"]["ruling"]["kind"] == "final"]
        said += [(e, it["id"], bool((it.get("timeline") or {}).get("ended_ms"))) for e, it in self.statuses if it["stage"] == "final"]
        said += [(e, e["got"]["final"]["id"], False) for e in self.infos]
        said += [(e, e["block"], False) for e in self.quick if e["at"][0] == "g"]
        for e, newest, is_ruled in sorted(said, key=lambda it: it[0]["t"]):
            for witness in [e["at"]] + [None] * (is_ruled or e["at"][0] == "v"):
                block, times = newest, self.called_final[witness]
                while block in self.headers and block not in times:
                    times[block], block = e["t"], self.headers[block]["parent"]

    def owed(self, block, at):
        """From when this server must call the block final. Until the ruling, a quick proof binds only whoever has told of it."""
        return min(self.called_final[witness].get(block, math.inf) for witness in (None, at) if witness != "cli")

    def find_restated(self):
        """Another number of validators gives a queued block a new id. Only its chunks and its parent's id may differ."""
        self.restated = {}
        if all(e["n"] == self.n for e in self.of["successor"]):
            return
        essence = lambda header: {**header, "chunk_root": None, "parent": self.newest(header["parent"])}
        for _, status in sorted(self.statuses, key=lambda it: it[1]["header"]["number"]):
            if (old := status.get("replaces")) in self.recipes and essence(self.headers[old]) == essence(status["header"]):
                self.restated[old] = status["id"]
                self.recipes.setdefault(status["id"], self.recipes[old])
                self.sent.setdefault(status["id"], self.sent[old])

    def newest(self, block):
        return self.restated.get(block, block)

    def troubled(self, at, start, stop, *whys):
        return any(a <= stop and start <= b and (not whys or why in whys) for a, b, why in self.troubles[at])

    def longest_calm(self, start, stop, *servers):
        """The longest part of this time with a quorum, and no trouble at these servers."""
        longest = 0
        for a, b, *_ in sorted(self.outages + [span for at in servers for span in self.troubles[at]]):
            if a < stop and b > start:
                longest, start = max(longest, a - start), b
        return max(longest, stop - start)

    def settled(self, e):
        start = e["t0"] - SETTLED_S
        return self.longest_calm(start, e["t"], e["at"]) >= e["t"] - start - 1e-6

    def young(self, block, t, retentions=1):
        """Whether it is certainly within its retention: it cannot have been saved before it was sent."""
        return t < self.sent.get(block, -math.inf) + retentions * self.retention


@rule
def played(h):
    yield from (f"the check itself failed: {e['error']}" for e in h.of["broken"])
    if not h.of["end"] or len(h.final) < 20:
        yield f"the act did not run to its end, or had only {len(h.final)} final blocks"


@rule
def alive(h):
    for e in h.of["exit"]:
        excused = h.troubled(e["at"], e["t"] - 1, e["t"], "disk") and e["code"] == 1 and "rror" in e["said"]
        if not excused and e["at"] not in h.liars:
            yield f"{e['t']:.1f} s, {e['at']} stopped by itself with {e['code']}: {e['said'][-400:].strip()}"
    yield from (f"{e['at']} panicked: {e['panics'][0]}" for e in h.of["log"] if e["panics"] and e["at"] not in h.liars)


@rule
def bytes_(h):
    for e in h.reads:
        if e["part"] == "bundle" and e["status"] == 200 and e["block"] in h.recipes and e["sha256"] != rules.sha256(h.recipes[e["block"]]):
            yield f"{show(e)} is not what was sent"


@rule
def kept(h):
    last = {(e["block"], e.get("holders")): e for e in h.reads if "audit" in e}
    yield from (f"{show(e)} in the audit" for e in last.values() if e["status"] != 200 and h.young(e["block"], e["t"]))


@rule
def served(h):
    for e in h.reads:
        owed = e["block"] in h.final and h.final[e["block"]] < e["t0"] - SETTLED_S or e["part"] == "bundle"
        if e.get("again") == 2 and e["status"] in (0, 429, 503) and owed and h.young(e["block"], e["t"]) and h.settled({**e, "t0": e["t0"] - 6}):
            yield f"{show(e)} three times, at a settled server"


@rule
def expiry(h):
    for e in h.reads:
        if e["block"] in h.final and h.final[e["block"]] < e["t0"] - BEHIND_S and not h.young(e["block"], e["t"]):
            age = f"{e['t0'] - h.final[e['block']]:.0f} s after it was final"
            if e["status"] == 404:
                early = e["part"] != "bundle" and h.young(e["block"], e["t"], 2)
                yield f"{'a proof is gone early' if early else 'a final block gets 404 and not 410'}: {show(e)}, {age}"
            calm = not any(h.troubled(v, e["t0"] - 30, e["t"]) for v in h.honest | {e["at"]})
            if e.get("again") == 2 and e["status"] in (0, 503) and calm and not h.liars and e["t0"] > h.final[e["block"]] + 4 * h.retention:
                yield f"neither an answer nor 410: {show(e)} three times, {age}"


@rule
def history(h):
    seen = {}
    finals = [(header["chain"], header["number"], block) for block, header in h.headers.items() if block in h.final]
    tips = [(e["got"]["name"], e["got"]["final"]["number"], e["got"]["final"]["id"]) for e in h.infos]
    parents = [(chain, number - 1, h.headers[block]["parent"]) for chain, number, block in finals]
    for chain, number, block in finals + tips + parents:
        if seen.setdefault((chain, number), block) != block:
            yield f"{chain} #{number} is both {block[:8]} and {seen[chain, number][:8]}"
    yield from (f"{show(e)} has another header" for e, status in h.statuses if status["header"] != h.headers[status["id"]])


VERIFIED = {}


def verify_all(h, answers):
    with tempfile.NamedTemporaryFile("w") as genesis:
        print(h.genesis, file=genesis, flush=True)

        def verify(text):
            done = subprocess.run([LATTICE, "verify", "--genesis", genesis.name, "-"], input=text, capture_output=True, text=True)
            VERIFIED[text] = done.stdout if done.returncode == 0 else ""

        at_once(verify, {json.dumps(e["got"]) for e in answers} - VERIFIED.keys(), 4)


@rule
def proofs(h):
    finals = [e for e in h.proofs if e["got"]["ruling"]["kind"] == "final"]
    verify_all(h, finals)
    for e in finals:
        header, block = e["got"]["header"], e["got"]["ruling"]["block"]
        asked_for = (e["of"], e["number"]) == (header["chain"], header["number"]) if e["number"] else block in (e["block"], h.newest(e["block"]))
        if block not in VERIFIED[json.dumps(e["got"])] or not asked_for:
            yield f"{show(e)} does not verify, or is another block's"


@rule
def quick(h):
    """A quick proof verifies, and the relay chain then rules its block final, and nothing else."""
    verify_all(h, h.quick)
    ruled = h.called_final[None]
    last = {}  # For each chain, when it was last seen with which ruled tip.
    for e in h.infos:
        if e["at"][0] == "v" and "hint=true" not in e["path"] and e["t0"] > last.get(e["got"]["name"], (-1,))[0]:
            last[e["got"]["name"]] = e["t0"], e["got"]["final"]["number"]
    for e in h.quick:
        block, header = VERIFIED[json.dumps(e["got"])].strip(), e["got"]["header"]
        seen, tip = last.get(header["chain"], (0, 0))
        if not block or h.newest(e["block"]) != h.newest(block):
            yield f"{show(e)} does not verify, or is another block's"
        elif h.by_number.get((header["chain"], header["number"]), block) != block:
            yield f"{show(e)} proves a block that has a final rival"
        elif block not in ruled and tip < header["number"] and h.longest_calm(e["t"], seen) >= 60:
            yield f"{show(e)} proves a block that is not ruled final a minute later"
    proven = {e["block"] for e in h.quick}
    for e in h.proofs:
        if (ruling := e["got"]["ruling"])["block"] in proven and ruling["kind"] not in ("final", "upheld"):
            yield f"{show(e)} calls a block with a quick proof {ruling['kind']}"


def step_of(header):
    lane = lambda name: struct.unpack("<4Q", bytes.fromhex(header[name]))[3]
    return (lane("head") - lane("parent_head")) % 2**64


def next_rules(info):
    """What the next block to be included may name."""
    number = info["included"]["number"] + 1
    return [it["hash"] for it in info["schedule"] if it["from_number"] <= number <= (number if it["last_number"] is None else it["last_number"])]


@rule
def valid(h):
    steps = {}
    for block in h.final:
        header = h.headers[block]
        if header["chain"] in h.costly:
            right = struct.pack("<Q", header["number"]).hex() + "00" * 24
        elif block in h.recipes:
            right = rules.head(header["parent_head"], h.recipes[block], steps.setdefault(header["rules"], step_of(header)))
        else:
            continue
        if block in h.forged or header["head"] != right or header["parent"] in h.headers and h.headers[header["parent"]]["head"] != header["parent_head"]:
            yield f"{header['chain']} #{header['number']} is final with a wrong head"
    for e in h.infos:  # Rules that were in force for the next block, and stayed so, must be that block's.
        info = e["got"]
        block = h.by_number.get((info["name"], info["included"]["number"] + 1))
        updated = lambda: any(u.get("update") and u["chain"] == info["name"] and u["t"] > e["t0"] - BEHIND_S and u["t0"] < h.final[block] for u in h.of["cli"])
        if block and h.headers[block]["rules"] not in next_rules(info) and not updated():
            yield f"{info['name']} #{h.headers[block]['number']} is final under other rules than {show(e)} names"


def suffices(faulty, level, approvals):
    """R6. Among up to 17 validators, that is always `faulty` + 1."""
    ways = sum(math.comb(faulty, k) * level**k * (100 - level) ** (faulty - k) for k in range(approvals, faulty + 1))
    return ways * 2**30 * 100 <= 100**faulty


@rule
def earned(h):
    for e, status in h.statuses:
        if status["stage"] == "final" and (line := status.get("timeline")):
            approved = suffices(h.faulty, min(line["level"] or 100, 100), line["approvals"] or 0) or line["votes_valid"] >= h.n - h.faulty
            if len(set(line["backers"])) < 2 or line["receipts"] < h.n - h.faulty or not approved:
                yield f"{show(e)} with {line}"


@rule
def relay(h):
    headers = {}
    listed = [entry["header"] for e in h.http if "/relay/headers" in e["path"] and e["status"] == 200 for entry in e["got"]]
    for header in listed + [header for e in h.proofs for header in e["got"]["seal"]["headers"]]:
        if headers.setdefault(header["height"], header) != header:
            yield f"two relay blocks at height {header['height']}"
    times = [headers[height]["time_ms"] for height in sorted(headers)]
    if times != sorted(times):
        yield "relay time went back"


@rule
def no(h):
    for e in h.reads:
        code, block = (e["got"] or {}).get("code"), e["block"]
        if code == "unknown-chain" and any(u.get("chain") == e["of"] and u["t"] < e["t0"] - BEHIND_S for u in h.of["cli"]):
            yield f"false unknown: {show(e)}"
        if code in ("unknown-block", "no-record") and h.saved.get(block, math.inf) < e["t0"] and h.young(block, e["t"]):
            yield f"false unknown: {show(e)}, {e['t0'] - h.saved[block]:.1f} s after it was saved"
        if code == "no-record" and e["part"] != "bundle" and h.final.get(block, math.inf) < e["t0"] and h.young(block, e["t"], 2):
            yield f"no record, too early: {show(e)}, {e['t'] - h.sent[block]:.1f} s after it was sent"
        if code == "expired" and h.young(block, e["t"], 2 if e["part"] != "bundle" and block in h.final else 1):
            yield f"false expired: {show(e)}, {e['t'] - h.sent[block]:.1f} s after it was sent"
        if code == "invalid-block" and block in h.recipes and block not in h.forged:
            yield f"false invalid: {show(e)}"
    for e, status in h.statuses:
        block, stage = status["id"], status["stage"]
        if stage in ("refused", "orphaned", "invalid") and block in h.final:
            undone = any(u.get("update") and u["chain"] == status["chain"] and u["t"] > e["t0"] - BEHIND_S and u["t0"] < h.final[block] for u in h.of["cli"])
            if stage != "refused" or not undone or h.final[block] < e["t0"]:
                yield f"false {stage}: {show(e)}, and it was final at {h.final[block]:.1f} s"
        elif stage == "invalid" and block in h.recipes and block not in h.forged:
            yield f"false invalid: {show(e)}"
        elif stage == "dropped" and not any(u.get("update") and u["chain"] == status["chain"] and u["t0"] < e["t"] for u in h.of["cli"]):
            yield f"dropped, though its chain's terms never changed: {show(e)}"
        elif stage == "dropped" and h.final.get(block, math.inf) < e["t0"] - BEHIND_S and h.young(block, e["t"], 2) and h.settled(e):
            yield f"dropped, though it is final: {show(e)}, {e['t0'] - h.final[block]:.1f} s after it was final"
        elif stage == "expired" and h.young(block, e["t"], 2):
            yield f"false expired: {show(e)}, {e['t'] - h.sent[block]:.1f} s after it was sent"
    children = collections.defaultdict(set)
    for e in h.posts:
        if e["status"] not in (404, 409, 429, 503):
            children[e["parent"]].add(tuple(e["recipe"]))
        code = (e["got"] or {}).get("code")
        barred = h.troubled(e["at"], e["t0"] - BEHIND_S, e["t"], "terms")
        if code in ("invalid-block", "too-large", "unknown-chain") or code in ("unknown-producer", "suspended") and not barred:
            yield f"false refusal: {show(e)}"
        if code == "wrong-parent" and "repeats" not in e and h.final.get(e["parent"], math.inf) < e["t0"] and not children[e["parent"]] - {tuple(e["recipe"])}:
            yield f"false refusal: {show(e)}"
        if "repeats" in e and e["status"] in (404, 409, 422):
            yield f"a retry of a final block is refused: {show(e)}, {e['t0'] - h.final[e['repeats']]:.0f} s after it was final"
        elif "repeats" in e and e["status"] == 410 and h.young(e["repeats"], e["t"], 2) and h.young(e["parent"], e["t"], 2):
            yield f"a retry of a young final block is refused: {show(e)}"
        elif code in ("unknown-parent", "no-record") and h.saved.get(e["parent"], math.inf) < e["t0"] and h.young(e["parent"], e["t"]):
            yield f"false refusal: {show(e)}"


def losses(h):
    """Each answer that lets a team send a body again: its event, the winner that it names, the parent and the recipe."""
    for e in h.posts:
        if (e["got"] or {}).get("code") == "wrong-parent":
            yield e, e["got"].get("lost_to"), e["parent"], tuple(e["recipe"])
    for e, status in h.statuses:
        if "lost_to" in status:
            yield e, status["lost_to"], status["parent"], h.recipes.get(status["id"])


@rule
def lost(h):
    """A post is called lost only for a final block, and its body is never final on that parent or its twin."""
    children = collections.defaultdict(list)
    for block in h.final:
        children[h.headers[block]["parent"]].append(block)

    def has_body(block, recipe):
        header = h.headers[block]
        if block in h.recipes:
            return h.recipes[block] == recipe
        return rules.head(header["parent_head"], recipe, step_of(header)) == header["head"]

    def final_twin(block):
        """The final block with the same bodies as this one and all its ancestors."""
        if block == rules.ZERO or block in h.final:
            return block
        if block in h.recipes:
            return final_child(h.headers[block]["chain"], h.headers[block]["parent"], h.recipes[block])
        return None

    def final_child(chain, parent, recipe):
        return next((it for it in children[final_twin(parent)] if h.headers[it]["chain"] == chain and has_body(it, recipe)), None)

    for e, winner, parent, recipe in losses(h):
        header = h.headers.get(winner)
        if not winner or header and h.by_number.get((header["chain"], header["number"]), winner) != winner:
            yield f"called lost without a final block: {show(e)}"
        if recipe and (block := final_child(e.get("chain") or h.headers.get(winner, {}).get("chain"), parent, recipe)):
            yield f"called lost, and final there as {block[:8]}: {show(e)}"


@rule
def fresh(h):
    def known_by(e):
        """A server must know what was final 13 s ago, and all that was final before it lost its disk."""
        return max([e["t0"] - BEHIND_S] + [a for a, _, why in h.troubles[e["at"]] if why == "lost" and a < e["t0"]])

    for e in h.reads:
        if (e["got"] or {}).get("code") == "not-final" and h.final.get(e["block"], math.inf) < known_by(e):
            yield f"stale: {show(e)}, {e['t0'] - h.final[e['block']]:.1f} s after it was final"
    best = collections.defaultdict(list)
    for e in sorted((e for e in h.infos if e["at"] != "cli"), key=lambda e: e["t"]):
        name, number = e["got"]["name"], e["got"]["final"]["number"]
        if (missed := h.owed(h.by_number.get((name, number + 1)), e["at"])) < known_by(e):
            yield f"stale: {show(e)} gives the tip #{number}, {e['t0'] - missed:.1f} s after the next was final"
        earlier = best[e["at"], name]
        at = bisect.bisect(earlier, (e["t0"],))
        if e["at"].startswith("g") and at and earlier[at - 1][1] > number:
            yield f"a tip went back: {show(e)} gives #{number} after #{earlier[at - 1][1]}"
        earlier.append((e["t"], max(number, earlier[-1][1] if earlier else 0)))


@rule
def vouched(h):
    """A server's tip and its `not-final` miss nothing that was final before the request. `fresh` allows 13 s."""
    for e in h.reads:
        got = e["got"] or {}
        block = h.by_number.get((got["name"], got["final"]["number"] + 1)) if "schedule" in got else e["block"] if got.get("code") == "not-final" else None
        since = h.owed(block, e["at"]) if "schedule" in got else h.final.get(block, math.inf)
        if "hint=true" not in e.get("path", "") and since < e["t0"]:
            yield f"{show(e)} misses a block, {e['t0'] - h.final[block]:.3f} s after it was final"


@rule
def certain(h):
    """As `vouched`, and also for a stage before an end. Only a hint may be old."""
    for e in h.reads:
        got = e["got"] or {}
        if "schedule" in got:
            block = h.by_number.get((got["name"], got["final"]["number"] + 1))
        else:
            block = e["block"] if got.get("code") == "not-final" or got.get("stage") in ("received", "backed", *SAVED[:-1]) else None
        is_at_least = "schedule" in got or got.get("stage") in SAVED
        if "hint=true" not in e["path"] and (h.owed(block, e["at"]) if is_at_least else h.final.get(block, math.inf)) < e["t0"]:
            yield f"{show(e)} misses a block, {e['t0'] - h.final[block]:.3f} s after it was final"


def taken_blocks(h):
    return [e for e in h.posts if e["status"] in (200, 202) and "repeats" not in e]


@rule
def taken(h):
    took = {(e["at"], e["got"]["id"]): e for e in reversed(taken_blocks(h))}
    ended = {status["id"] for _, status in h.statuses if status["stage"] in ("refused", "invalid", "orphaned", "expired", "dropped")}
    for e in h.reads:
        post = took.get((e["at"], e["block"]))
        unknown = e["status"] == 404 or (e["got"] or {}).get("code") == "no-record"
        if post and e["part"] == "status" and unknown and post["t"] < e["t0"] and e["block"] not in ended | h.final.keys():
            if not h.troubled(e["at"], post["t0"], e["t"], "lost"):
                yield f"{show(e)}, though it took that block at {post['t']:.1f} s and told of no end"


@rule
def untaken(h):
    """A bundle that only ever got 429 or 503 must not be the child of that parent."""
    answers = collections.defaultdict(list)
    for e in h.posts:
        answers[tuple(e["recipe"])].append(e)
    children = collections.defaultdict(list)
    for block, header in h.headers.items():
        if block not in h.recipes and header["chain"] not in h.costly:
            children[header["chain"], header["parent"]].append(header)
    for recipe, posts in answers.items():
        if all(e["status"] in (429, 503) for e in posts):
            for header in children[posts[0]["chain"], posts[0]["parent"]]:
                if rules.head(header["parent_head"], recipe, step_of(header)) == header["head"]:
                    yield f"{show(posts[0])}, yet it is #{header['number']}"


@rule
def same(h):
    ids, child = {}, {}
    yield from (f"{show(e)} is another block than before" for e in h.posts if e["status"] in (200, 202) and h.newest(e.get("repeats", e["got"]["id"])) != h.newest(e["got"]["id"]))
    for e in taken_blocks(h):
        status = e["got"]
        block, parent = h.newest(status["id"]), h.newest(e["parent"])
        if ids.setdefault((parent, tuple(e["recipe"]), status["header"]["rules"]), block) != block or h.newest(status["parent"]) != parent:
            yield f"{show(e)} is another block than before"
        before = child.get((e["at"], parent))
        child[e["at"], parent] = e
        updated = any(u.get("update") and u["chain"] == e["chain"] and u["t0"] < e["t"] for u in h.of["cli"])
        if before and h.newest(before["got"]["id"]) != block and not updated and not h.troubled(e["at"], before["t0"], e["t"], "lost"):
            if not any(s["id"] == before["got"]["id"] and s["stage"] in ("refused", "expired", "orphaned", "dropped") for _, s in h.statuses):
                yield f"{show(e)} forks from what it took at {before['t']:.1f} s"


def waits(h):
    """For each piece of honest work: its longest wait with a quorum and a gateway, whether it got its proof, and when it was due."""
    done = {(e["chain"], e["work"]): e["t"] for e in h.of["done"]}
    for e in h.of["due"]:
        end = done.get((e["chain"], e["work"]))
        yield h.longest_calm(e["t"], end or h.end, f"g-{e['chain']}"), end is not None, e


@rule
def minute(h):
    for wait, done, e in waits(h):
        if wait >= 60:
            yield f"{e['chain']}: work {e['work']}, due at {e['t']:.1f} s, waited {wait:.0f} s with a quorum{'' if done else ', and never ended'}"


def pending_times(h):
    """How long one block was seen included and not final."""
    first, longest = {}, {}
    for e in sorted(h.infos, key=lambda e: e["t"]):
        name, final, included = e["got"]["name"], e["got"]["final"]["number"], e["got"]["included"]["number"]
        for number in range(final + 1, included + 1):
            # Where blocks are thrown out, a number is used again, so only the tip is known to be the same block.
            key = (name, number, e["got"]["included"]["id"] if name == "forged" else None)
            longest[key] = h.longest_calm(first.setdefault(key, e["t"]), e["t0"])
    return longest


@rule
def pending(h):
    yield from (f"{name} #{number} was included and not final for {s:.0f} s with a quorum" for (name, number, _), s in pending_times(h).items() if s >= 60)


def listed_disputes(h):
    return [(e, dispute) for e in h.http if e["path"] == "/v1/disputes" and e["status"] == 200 for dispute in e["got"]]


def all_disputes(h):
    if not hasattr(h, "disputes"):
        h.disputes = {dispute["id"]: dispute for _, dispute in listed_disputes(h)}
    return h.disputes


@rule
def disputes(h):
    first, outcomes = {}, {}
    for e, dispute in listed_disputes(h):
        block, outcome = dispute["id"], dispute["outcome"]
        if outcome == "open" and h.longest_calm(first.setdefault(block, e["t"]), e["t0"]) >= 60:
            yield f"the dispute on {block[:8]} is still open at {e['t0']:.0f} s"
        if outcome != "open" and (outcomes.setdefault(block, outcome) != outcome or outcome == "invalid" and (block in h.recipes.keys() - h.forged or block in h.final)):
            yield f"the dispute on {block[:8]} has a second outcome, or a false one"


def statuses(h):
    return [e for e in h.http if e["path"] == "/v1/status" and e["status"] == 200]


@rule
def spared(h):
    for e in statuses(h):
        if {f"v{i}" for i in e["got"]["disabled"]} - h.liars or (e["got"]["validator"] or {}).get("alarms"):
            yield f"{show(e)} names an honest validator as disabled, or has an alarm"


def recoveries(h):
    """For each time that a validator came back: how long it took, with all others up, until it voted and lacked no chunk."""
    whole = collections.defaultdict(list)
    for e in statuses(h):
        if (own := e["got"]["validator"]) and e["got"]["synced"] and own["mode"] == "voting" and not own["chunks_missing"]:
            whole[e["at"]].append(e["t0"])
    for at in h.honest:
        others = [span for span in h.troubles[at] if span[2] != "lost"]
        for _, back, why in others:
            if back < math.inf:
                until = min([t for t in whole[at] if t > back] + [a for a, _, _ in others if a > back] + [h.end])
                yield h.longest_calm(back, until), at, back, why


@rule
def recovers(h):
    yield from (f"{at} was back from '{why}' at {back:.1f} s, and not whole for {s:.0f} s" for s, at, back, why in recoveries(h) if s > 90)


@rule
def events(h):
    for e in h.http:
        if "after" in e and e["after"] is not None:
            numbers = [number for number, _ in e.get("events", ())]
            if numbers != list(range(e["after"] + 1, e["after"] + 1 + len(numbers))):
                yield f"{show(e)} gave {numbers}"
            if e["status"] == 410 and h.young(h.by_number.get((e["chain"], e["after"] + 1)), e["t"], 2):
                yield f"false expired: {show(e)}"
        for number, status in e.get("events", ()):
            if (status["number"], status["stage"], status["chain"]) != (number, "final", e["chain"]):
                yield f"{show(e)} gave another block as {number}"


@rule
def errors(h):
    for e in h.http:
        if e["status"] >= 400 and not (e["got"] or {}).get("code") or e["status"] in (429, 503) and not e["retry_after"]:
            yield f"no problem document, or no Retry-After: {show(e)}"
        # In an outage a gateway may not know a parent's child. Only 500 says so, since 503 means "not taken".
        is_in_doubt = e["status"] == 500 and "/blocks?" in e["path"] and "parent=" in e["path"] and e["retry_after"] and not h.settled(e)
        if e["status"] == 500 and not is_in_doubt and not h.troubled(e["at"], e["t0"] - 1, e["t"], "disk", "down", "lost"):
            yield f"internal error: {show(e)}"
        if e["status"] in (429, 503) and "repeats" in e:
            yield f"a final block is called not taken: {show(e)}"
        if "wait=saved" in e["path"] and e["status"] == 200 and e["got"]["stage"] not in SAVED:
            yield f"{show(e)} did not come as far as was asked"


@rule
def freed(h):
    """An act notes a disk's use once all large bundles are long past their retention, and only small ones have come since."""
    for e in h.of["usage"]:
        if e["old_files"] or e["chunks"] > e["peak"] / 10 + 500 * e["small"]:
            yield f"{e['at']} still has {e['chunks']} bytes of chunks and {e['old_files']} old files at {e['t']:.0f} s, after a peak of {e['peak']}"
    for e in h.reads:
        if e.get("over") and e["status"] != 410:
            yield f"not expired: {show(e)}, {e['t0'] - h.final[e['block']]:.0f} s after it was final"


@rule
def siblings(h):
    """A gateway signs no sibling of a block that it called saved, even after it has lost its disk."""
    ruled_out = {status["id"] for _, status in h.statuses if status["stage"] in ("invalid", "orphaned", "expired")}
    children, alive, drops = collections.defaultdict(dict), collections.defaultdict(list), collections.defaultdict(list)
    for e, status in h.statuses:
        if status["stage"] == "dropped":
            drops[status["id"]].append(e)
        elif is_stored(status) or "recipe" in e and status["stage"] in ("received", "backed"):
            alive[e["at"], status["id"]].append(e)
            if is_stored(status) and status["id"] not in ruled_out:
                children[e["at"], status["parent"]].setdefault(status["id"], e["t"])

    def has_ended(block, e):
        """A dropped block can be posted again, so only a drop after its last sign of life counts."""
        last = max((one for one in alive[e["at"], block] if one["t"] < e["t0"]), key=lambda one: one["t"])
        if any(drop["t"] > last["t0"] for drop in drops[block]):
            return True
        # Descendants end with a block (P54), also those that nobody asks about. A gateway that has restarted since must wait for them.
        parent = e["got"]["parent"]
        until = min(e["t0"], h.final.get(parent, math.inf))
        is_dropped = any(drop["at"] == e["at"] and last["t"] < drop["t0"] and drop["t"] <= until for drop in drops[parent])
        return is_dropped and not any(fail["at"] == e["at"] and fail["why"] != "terms" and last["t"] < fail["t"] <= e["t0"] for fail in h.of["fail"])

    for e in taken_blocks(h):
        for block, t in children[e["at"], e["got"]["parent"]].items():
            if t < e["t0"] and block != e["got"]["id"] and e["got"]["stage"] != "final" and not has_ended(block, e):
                yield f"{show(e)} is a sibling of {block[:8]}, which it called saved at {t:.1f} s"
                break


@rule
def unbeaten(h):
    """A valid block that was called saved loses to no sibling, whoever signed that and whenever. Its ancestors are saved with it.
    Only a block that an act made to overrun its time may lose, and only once it has lapsed (R19)."""
    lapsed = {e["got"]["ruling"]["block"] for e in h.proofs if e["got"]["ruling"]["kind"] == "lapsed"}
    lapsed = {block for block in lapsed & h.recipes.keys() if h.recipes[block][2] == SLOW}
    seen = set()
    for e, status in h.statuses:
        block = status["id"]
        while status["stage"] in SAVED and block in h.headers and block not in seen:
            seen.add(block)
            header = h.headers[block]
            winner = h.by_number.get((header["chain"], header["number"]), block)
            is_valid = block in h.recipes and block not in h.forged
            if is_valid and block not in lapsed and winner != block and h.headers[winner]["parent"] == header["parent"]:
                yield f"{show(e)}, but {winner[:8]} is final in the place of {block[:8]}"
            block = header["parent"]


@rule
def included(h):
    """Once a block is called saved, its chain's included tip has reached it. Only a forgery takes that back."""
    forged = {e["chain"] for e in h.of["cli"] if e.get("forged")} | h.costly
    called = {}
    for e, status in h.statuses:
        if status["stage"] in SAVED and status["chain"] not in forged:
            key = status["chain"], status["number"]
            called[key] = min(e["t"], called.get(key, math.inf))
    for e in h.infos:
        t = called.get((e["got"]["name"], e["got"]["included"]["number"] + 1), math.inf)
        if t < e["t0"] and e["at"] != "cli" and "hint=true" not in e["path"]:
            yield f"{show(e)} lacks a block, {e['t0'] - t:.3f} s after it was called saved"


@rule
def queued(h):
    """An act marks the default upgrades of which at most four overtake a block. They drop none at a gateway that keeps its disk."""
    updates = [u for u in h.of["cli"] if u.get("update")]
    spared = {u["chain"] for u in updates if u.get("sparing")} - {u["chain"] for u in updates if not u.get("sparing")}
    confirmed = {e["got"]["id"] for e in taken_blocks(h)}
    for e, status in h.statuses:
        if "recipe" in e and e.get("status") == 410 and status["id"] not in confirmed:
            continue  # The first post under new rules gets this in place of its 200, if another order has replaced them.
        if status["stage"] in ("dropped", "refused") and status["chain"] in spared and not h.troubled(f"g-{status['chain']}", 0, e["t"], "lost"):
            yield f"ended by a default upgrade: {show(e)}"


@rule
def lasting(h):
    """An act marks its reads of the proof of a final tip, which never expires. Where it also marks what is `over`, only 200 will do."""
    for e in h.reads:
        if e.get("tip") and (e["status"] in (404, 410) or e["status"] != 200 and ("over" in e or h.settled(e))):
            yield f"a tip has no proof: {show(e)}"


@rule
def unfenced(h):
    """A torn, unsynced tail is not damage."""
    for e in statuses(h) if h.of["power"] else ():
        if (e["got"]["validator"] or {}).get("mode") == "fenced" and not h.troubled(e["at"], e["t0"], e["t"], "lost"):
            yield f"{show(e)} is fenced after a power cut"


@rule
def counted(h):
    """An act notes the times in which a validator certainly lacked a saved block's chunk."""
    for lack in h.of["lacks"]:
        zeros = [e for e in statuses(h) if e["at"] == lack["at"] and lack["since"] <= e["t0"] and e["t"] <= lack["t"]]
        if zeros := [e for e in zeros if e["got"]["synced"] and (e["got"]["validator"] or {}).get("chunks_missing") == 0]:
            yield f"{lack['at']} said {len(zeros)} times that it lacked nothing, from {zeros[0]['t']:.1f} to {zeros[-1]['t']:.1f} s"


@rule
def owned(h):
    for e in h.of["trespass"]:
        if "belongs to another validator" not in e["said"]:
            yield f"{e['at']} did not refuse another's folder, after {e['after']} went: {e['said']}"


KINDS = dict(object=dict, array=list, string=str, integer=int, number=(int, float), boolean=bool, null=type(None))


def misfit(value, schema, named):
    """Where this value does not fit this schema, if anywhere. A member that the schema lacks does not fit."""
    if schema.get("$ref", "").endswith("/Problem") and isinstance(value, dict) and "stage" in value:
        # Its schema says in words that a problem about a block also has the members of that block's status.
        own = {name: part for name, part in value.items() if name in named["Problem"]["properties"]}
        return misfit(own, schema, named) or misfit({name: value[name] for name in value.keys() - own.keys()}, named["BlockStatus"], named)
    if "$ref" in schema:
        return misfit(value, named[schema["$ref"].rsplit("/", 1)[1]], named)
    if "oneOf" in schema:
        return " fits no choice" if all(misfit(value, choice, named) for choice in schema["oneOf"]) else None
    kinds = [schema["type"]] if isinstance(schema.get("type"), str) else schema.get("type", KINDS)
    if not isinstance(value, tuple(KINDS[kind] for kind in kinds)) or value not in schema.get("enum", [value]):
        return f" is {value!r:.40}"
    if isinstance(value, str) and not re.search(schema.get("pattern", ""), value):
        return " does not fit its pattern"
    parts = [("[]", part, schema["items"]) for part in value] if isinstance(value, list) and schema.get("items") else []
    if isinstance(value, dict) and "properties" in schema:
        if odd := (set(schema.get("required", ())) - value.keys()) | (value.keys() - schema["properties"].keys()):
            return f" lacks or adds {sorted(odd)}"
        parts = [(f".{name}", part, schema["properties"][name]) for name, part in value.items()]
    return next((name + wrong for name, part, its in parts if (wrong := misfit(part, its, named))), None)


@rule
def schema(h):
    """Each answer is as the /openapi.json of its kind of server says."""
    documents = {e["at"][0]: e["got"] for e in h.http if e["path"] == "/openapi.json" and e["status"] == 200}
    routes = {kind: [(re.compile(re.sub(r"{\w+}", "[^/]+", path)), path) for path in sorted(document["paths"])] for kind, document in documents.items()}
    for e in h.http:
        if e["status"] and (document := documents.get(e["at"][0])) and e["path"] != "/openapi.json":
            path = next((path for pattern, path in routes[e["at"][0]] if pattern.fullmatch(e["path"].split("?")[0])), None)
            answers = document["paths"].get(path, {}).get("post" if "recipe" in e else "get", {}).get("responses", {})
            answer = answers.get(str(e["status"]), answers.get("default"))
            if not answer:
                yield f"{e['at'][0]} {path}: {e['status']} is not listed"
            elif e["got"] is not None:
                schemas = [content.get("schema", {}) for kind, content in answer.get("content", {}).items() if "json" in kind]
                if wrong := misfit(e["got"], schemas[0], document["components"]["schemas"]) if schemas else " is JSON":
                    yield f"{e['at'][0]} {path}: {e['status']}'s body{wrong}"


@rule
def heights(h):
    """Liars give heights that are a million too great."""
    top = max([e["got"]["height"] for e in statuses(h) if e["at"] in h.honest], default=math.inf)
    yield from (f"{show(e)} gives the height {e['got']['height']}" for e in statuses(h) if e["got"]["height"] > top + 100_000)


def load(path):
    with open(path) as lines:
        return [json.loads(line) for line in lines]


def judge(record, only=None, read=History, checks=RULES):
    h = read(record)
    found = {name: list(dict.fromkeys(check(h))) for name, check in checks.items() if only in (None, name)}
    return {name: lines for name, lines in found.items() if lines}, h


def figures(h):
    all_waits = sorted(wait for wait, _, _ in waits(h))
    codes = collections.Counter((e["got"] or {}).get("code") for e in h.http if e["status"] in (404, 409, 410, 422))
    return {
        "seconds": round(h.end), "requests": len(h.http), "faults": len(h.of["fail"]), "due": len(all_waits),
        "done": len(h.of["done"]), "final blocks": len(h.final), "longest wait": round(max(all_waits, default=0), 1),
        "longest pending": round(max(pending_times(h).values(), default=0), 1),
        "slowest recovery": round(max([s for s, *_ in recoveries(h)], default=0), 1),
        "bundles": sum(e["part"] == "bundle" and e["status"] == 200 for e in h.reads), "audited": len({e["block"] for e in h.reads if "audit" in e}),
        "proofs": len({json.dumps(e["got"]) for e in h.proofs}), "quick proofs": len({e["block"] for e in h.quick}),
        "definite noes": dict(codes), "disputes": len(all_disputes(h)),
        "stopped by a disk fault": sum(h.troubled(e["at"], e["t"] - 1, e["t"], "disk") for e in h.of["exit"]),
    }
