"""The checks on definite answers: each "no" is held against what was saved, and what is final."""

import collections
import math
import re

import rules
from history import block_of
from judge import LAG_S, brief, promise, validity
from record import is_stored

DEAD = ("refused", "invalid", "orphaned")
LOST_DISK = ("wipe", "rollback")
UNDELIVERED = re.compile(r"block (\w{64}) got no proof: (.*)")
# The failures of `lattice submit` that claim nothing.
NO_CLAIM = re.compile(r"too few validators answered alike")


def lacks(h, **wanted):
    """The form for answers must really have provoked each of these."""
    if h.plan.get("answers"):
        yield from (f"the record lacks {what.replace('_', ' ')}" for what, seen in wanted.items() if not seen)


def saved_since(h):
    """When a client was first told that each block is stored, or has come further."""
    since = h.first_proofs()
    for e, status in h.statuses:
        if is_stored(status):
            since[status["id"]] = min(e["t"], since.get(status["id"], math.inf))
    return since


def has_cause(h, block, headers, valid):
    """Whether it can never be final: it, or an ancestor, is invalid or has a final rival."""
    numbers = {(header["chain"], header["number"]) for header in h.finals.values()}
    while block not in h.finals and block != rules.ZERO:
        header = headers.get(block)
        if not header or not valid.get(block) or (header["chain"], header["number"]) in numbers:
            return True
        block = header["parent"]
    return False


@promise(50)
def no_server_says_a_false_no(h, verify):
    since, valid = saved_since(h), validity(h)
    parents = {header["parent"] for header in h.finals.values()}
    for e in h.http:
        code = e["got"].get("code") if e["status"] >= 400 and e["got"] else None
        if code in ("expired", "unknown-chain"):
            yield f"nothing is old or unregistered: {brief(e)}"
        if code == "stale" and e["path"].partition("parent=")[2][:64] not in parents:
            yield f"it names no parent that has a final child: {brief(e)}"
        if code == "unknown-block" and since.get(block_of(e), math.inf) < e["t0"]:
            yield f"saved since {since[block_of(e)]} s, but unknown: {brief(e)}"
        # These producers send valid blocks in order, and have no rivals.
        if "number" in e and e["status"] not in (0, 200, 202, 429, 503):
            yield f"an honest block is turned away: {brief(e)}"
        if code == "invalid-block" and e["post"] and rules.head(rules.ZERO, tuple(e["recipe"])):
            yield f"a valid bundle is called invalid: {brief(e)}"
    headers = {status["id"]: status["header"] for _, status in h.statuses}
    ended = {(e["at"], s["id"], s["stage"]) for e, s in h.statuses if s["stage"] in (*DEAD, "expired")}
    for at, block, stage in sorted(ended):
        if stage == "expired" or block in h.finals:
            yield f"{at} calls {block} {stage}, which is new or final"
        elif h.of["finished"] and not has_cause(h, block, headers, valid):
            yield f"{at} calls {block} {stage}, but nothing kept it from being final"
    yield from lacks(h, a_gateways_block_that_lost=any(at == "g-rivals" for at, *_ in ended))


def deliveries(h):
    return [e for e in h.of["cli"] if e.get("delivery")]


@promise(51)
def the_command_says_no_false_no(h, verify):
    lost = 0
    for e in deliveries(h):
        ending = UNDELIVERED.search(e["err"])
        if h.healthy_s(e["t0"], e["t"]) >= LAG_S:
            yield f"no end in time: {e}"
        elif ending:
            # Its bundle is valid and its parent was included, so only a final sibling can end it.
            rival = re.fullmatch(r"refused: it lost to its sibling (\w{64})", ending[2])
            lost += 1
            if ending[1] in h.finals or not rival or (h.of["finished"] and rival[1] not in h.finals):
                yield f"a false end: {e}"
        elif e["code"] and not NO_CLAIM.search(e["err"]):
            yield f"a valid block is turned away: {e}"
    yield from lacks(h, a_delivery_that_lost=lost, one_that_won=any(e["code"] == 0 for e in deliveries(h)))


def returns(h):
    """(validator, when it lost its disk)."""
    faults = [fault for fault in h.of["fault"] if fault["action"] in LOST_DISK]
    return [(name, fault["t"]) for fault in faults for name in fault["victims"] if name in h.honest]


@promise(52)
def the_forgetful_catch_up_before_they_answer(h, verify):
    first = h.first_proofs()
    finals = collections.defaultdict(list)
    for block, header in h.finals.items():
        finals[header["chain"]].append((first[block], header["number"]))

    for e in h.answers(r"/v1/chains/\w+"):
        until = e["t0"]
        known = max((number for t, number in finals[e["got"]["name"]] if t < until), default=0)
        if e["got"]["final"]["number"] < known:
            yield f"#{known} was final by {until} s, but it gives #{e['got']['final']['number']}: {brief(e)}"
    for e in h.asked(r"/v1/blocks/\w+/(proof|ruling)"):
        if e["status"] == 404 and block_of(e) in h.finals and first[block_of(e)] < e["t0"]:
            yield f"final since {first[block_of(e)]} s, but denied: {brief(e)}"
    yield from lacks(h, an_answer_while_catching_up=early_answers(h))


def early_answers(h):
    """What validators said between losing their disks and being whole again."""
    spans = [span for span in h.outages if span[:2] in returns(h)]
    return [e for name, a, b in spans for e in h.http if e["at"] == name and a < e["t0"] < b and e["status"]]


def answer_figures(h):
    count = collections.Counter
    errors = [e["got"]["code"] for e in h.http if e["status"] in (404, 409, 410, 422) and e["got"]]
    ends = {(status["id"], status["stage"]) for _, status in h.statuses if status["stage"] in DEAD}
    return {
        "definite errors": count(errors),
        "blocks said to have failed": count(stage for _, stage in ends),
        "deliveries by the command": count(
            "final" if e["code"] == 0 else "lost" if UNDELIVERED.search(e["err"]) else "no claim" for e in deliveries(h)
        ),
        "answers while catching up": count(e["status"] for e in early_answers(h)),
    }
