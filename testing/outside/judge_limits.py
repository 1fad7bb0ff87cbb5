"""The checks on certificates, refusals, suspension, owners and readiness. They add themselves to judge.CHECKS."""

import collections
import json
import math
import re

import rules
from judge import STALE_S, WINDOW, brief, is_in_doubt, need, promise
from owners import FORBIDDEN
from taps import AHEAD

LIMITS = ("busy", "too-slow", "timed-out")
# The library sends 16 KiB of a bundle unasked, after the request's head.
UNASKED_BYTES = 20 << 10
# The limits that docs/api.md says are met before the bundle is read.
EARLY = re.compile(r"newest relay block|not final|of its credit|backing to do|that it is backing")
# However small the network is, this many are expected to check without a call.
FIRST_CHECKERS = 12


def lacks(h, **wanted):
    """The wide form must really have provoked each of these."""
    if h.plan.get("wide"):
        yield from (f"the record lacks {what.replace('_', ' ')}" for what, seen in wanted.items() if not seen)


def certificates(h):
    """The timelines of blocks that became final without a dispute's votes."""
    lines = [(s["id"], s["timeline"]) for _, s in h.statuses if s["stage"] == "final" and s.get("timeline")]
    return [(block, line) for block, line in lines if line["votes_valid"] < h.two_thirds]


def first_level(h):
    """The highest that it can be, which is when no liar has a ticket. Above it, honest validators wait for a call."""
    wanted = {level: max(FIRST_CHECKERS, need(h.faulty, level)) for level in range(1, 101)}
    return next((level for level in wanted if len(h.honest) * level >= 100 * wanted[level]), 100)


@promise(41)
def a_certificate_has_its_need(h, verify):
    for block, line in certificates(h):
        if not 1 <= line["level"] <= 100 or line["approvals"] < need(h.faulty, line["level"]):
            yield f"{block} is final with too few approvals for its level: {line}"
    first = first_level(h)
    called = [line for _, line in certificates(h) if line["level"] > first]
    yield from lacks(h, a_certificate_from_called_checkers=called)


def refusals(h):
    """What honest backers said to hand-ins, and gateways to posts, when a limit was met."""
    said = [e for e in h.of["refusal"] if e["at"] in h.honest] + [e for e in h.posts if e["status"] == 429]
    return [e for e in said if e["got"]["code"] in (*LIMITS, "not-synced")]


@promise(42)
def a_refusal_names_its_limit(h, verify):
    for e in refusals(h):
        problem = e["got"]
        if not problem.get("retry_after_ms"):
            yield f"no time to retry: {e['at']} at {e['t']} s, {problem}"
        if problem["code"] in LIMITS and not re.search(r"\d", problem["detail"]):
            yield f"no value of the limit: {e['at']} at {e['t']} s, {problem}"
        # On a warm connection, padding and then the whole bundle come unasked.
        if e.get("sent", 0) > UNASKED_BYTES and not e["agreed"] and e["path"] != AHEAD:
            yield f"refused only after {e['sent']} bytes: {e['at']} at {e['t']} s, {problem}"
    # A limit can also come to be met while a bundle is on its way, but that is rare.
    late = [e["agreed"] for e in refusals(h) if "agreed" in e and EARLY.search(e["got"]["detail"])]
    if sum(late) > 2 + len(late) / 10:
        yield f"{sum(late)} of {len(late)} refusals came only after the backer had asked for the bundle"
    # "Not taken": these producers never send the same bytes again.
    given = {e["sha256"] for e in h.answers(r"/v1/blocks/\w+/bundle")}
    for e in h.posts:
        is_new = "number" not in e and not e.get("bad")
        if is_new and e["status"] in (403, 429) and rules.sha256(tuple(e["recipe"])) in given:
            yield f"turned away, yet saved: {brief(e)}"
    yield from lacks(h, a_refusal_by_admission=any("the chain's credit" in e["got"]["detail"] for e in refusals(h)))


def suspensions(h):
    """(first asked for, confirmed, end first asked for, end confirmed)."""
    times, asked = [], None
    for e in h.of["update"]:
        if e["chain"] == "paused" and not e.get("bad"):
            asked = asked or e["t0"]
            if e["code"] == 0:
                times, asked = times + [asked, e["t"]], None
    times += [asked] if asked else []
    times += [math.inf] * (-len(times) % 4)
    return [times[i : i + 4] for i in range(0, len(times), 4)]


@promise(43)
def a_suspension_stops_a_chain_and_loses_nothing(h, verify):
    spans, posts = suspensions(h), [e for e in h.posts if e["at"] == "g-paused"]

    def surely(e, after_s=0):
        return any(since + after_s < e["t0"] and e["t"] < until for _, since, until, _ in spans)

    def perhaps(e):
        return any(since < e["t"] and e["t0"] < until for since, _, _, until in spans)

    for e in h.posts:
        if e["status"] == 403 and e["got"]["code"] == "suspended" and not (e["at"] == "g-paused" and perhaps(e)):
            yield f"it is not suspended: {brief(e)}"
    for e in posts:
        # A post may repeat one that was taken just before.
        if surely(e, STALE_S) and e["status"] not in (0, 403, 503) and not is_in_doubt(h, e):
            yield f"it is suspended: {brief(e)}"
        if e["status"] in (200, 202) and h.of["finished"] and e["got"]["id"] not in h.finals:
            yield f"taken, but never final: {brief(e)}"
    tips = [e for e in h.answers("/v1/chains/paused") if e["at"] in h.honest]
    yield from (f"it is suspended: {brief(e)}" for e in tips if surely(e) and not e["got"]["suspended"])
    for _, since, until, _ in spans:
        during = [e["got"] for e in tips if since < e["t0"] and e["t"] < until and e["got"]["suspended"]]
        # A validator may be 12 s behind, and so still show the suspension before this one.
        passed = max((e["got"]["final"]["number"] for e in tips if e["t"] < until and not e["got"]["suspended"]), default=0)
        during = [tip for tip in during if tip["final"]["number"] >= passed]
        if during and max(t["included"]["number"] for t in during) > min(t["final"]["number"] for t in during) + WINDOW:
            yield f"more than {WINDOW} blocks were included in the suspension from {since} s"
    yield from lacks(h, a_post_to_a_suspended_chain=any(surely(e, STALE_S) and e["status"] == 403 for e in posts))


@promise(44)
def an_owner_stays_within_its_allowance(h, verify):
    for e in h.of["update"]:
        if e.get("bad") and e["code"] == 0:
            yield f"{e['bad']} was accepted: {e}"
    first = {}
    for e in h.answers(r"/v1/chains/\w+"):
        if e["at"] not in h.honest:
            continue
        chain, allowed = e["got"], e["got"]["allowance"]
        # The registrar changes no allowance in any plan.
        if first.setdefault(chain["name"], allowed) != allowed or (chain["suspended"] and chain["name"] != "paused"):
            yield f"somebody did what only the registrar may: {e['at']} at {e['t']} s, {json.dumps(chain)}"
        limits = [chain["limits"], *(rules["limits"] for rules in chain["schedule"])]
        if (
            any(each[name] > most for each in limits for name, most in allowed["limits"].items())
            or chain["interval_ms"] < allowed["interval_ms"]
            or chain["module_bytes"] > allowed["module_quota"]
        ):
            yield f"over its allowance: {e['at']} at {e['t']} s, {json.dumps(chain)}"
    upgrades = [e for e in h.of["update"] if e["chain"] == "hostile" and e["code"] == 0]
    refused = {e.get("bad") for e in h.of["update"] if e["code"] == 1}
    yield from lacks(h, an_upgrade_by_the_hostile_owner=upgrades, every_forbidden_update=refused >= FORBIDDEN.keys())


@promise(45)
def the_cut_off_are_not_ready(h, verify):
    cuts = {fault["t"] for fault in h.of["fault"] if fault["action"] == "isolate"}
    asked = [
        e for e in h.asked("/readyz") for name, since, until in h.outages
        if since in cuts and name == e["at"] and since + STALE_S < e["t0"] and e["t"] < until
    ]
    yield from (f"ready while cut off: {brief(e)}" for e in asked if e["status"] == 200)
    yield from (f"not ready at the end: {brief(e)}" for e in h.asked("/readyz") if e.get("last") and e["status"] != 200)
    yield from lacks(h, a_question_to_one_that_was_cut_off=asked)


def limit_figures(h):
    levels = {block: line["level"] for block, line in certificates(h)}
    count, first = collections.Counter, first_level(h)
    return {
        "certificates, those above the first level": [len(levels), sum(l > first for l in levels.values())],
        "refusals": count(re.sub(r"\d+", "N", e["got"]["detail"]) for e in refusals(h)),
        "warm hand-ins, taken and refused": [len(h.of["warm"]), sum(e["path"] == AHEAD for e in refusals(h) if "path" in e)],
        "suspensions, posts refused in them": [len(suspensions(h)), sum(e["status"] == 403 for e in h.posts)],
        "the hostile owner's updates": count(
            f"{'forbidden' if e.get('bad') else 'allowed'}, {'taken' if e['code'] == 0 else 'refused'}"
            for e in h.of["update"]
            if "stranger.key" in e["arguments"]
        ),
    }
