"""Shows that each check can fail: tampers with a real record, and expects to be caught."""

import json
import re

from judge import CHECKS, judge
from record import SAVED

OTHER = "ab" * 32


def answers(events, pattern, at="v0|v1|g-.*"):
    return [
        e for e in events
        if e["kind"] == "http" and e["status"] == 200 and re.fullmatch(at, e["at"]) and re.search(pattern, e["path"])
    ]


def last(events, pattern, **where):
    """The last such answer, of the final sweep if it has one."""
    found = answers(events, pattern, **where)
    return ([e for e in found if e.get("last")] or found)[-1]


def of(events, kind):
    return [event for event in events if event["kind"] == kind]


def timelines(events):
    statuses = [e["got"] for e in answers(events, r"/blocks/\w+$")]
    return [s["timeline"] for s in statuses if s["timeline"] and s["stage"] == "final"]


def invalid_made_final(events):
    next(e for e in answers(events, r"/blocks/\w+$") if e["got"]["stage"] == "invalid")["got"]["stage"] = "final"


def late_proof(events):
    """All that follows is late too, or the wait would run into the faults of the final sweep."""
    proof = [e for e in answers(events, "/proof") if e.get("producer")][-1]
    for event in events[events.index(proof) :]:
        event["t"] += 61


def slow_when_calm(events):
    of(events, "setup")[0]["plan"].update(timed=True, calm_s=15)
    of(events, "due")[0]["t"] -= 6


def lost_by_gateway(events):
    last(events, r"/blocks\?parent", at="g-upgraded")["got"]["id"] = OTHER


def all_at_once(events):
    for e in answers(events, r"/blocks/\w+$", at=".*"):
        if e["got"]["timeline"]:
            e["got"]["timeline"]["included_ms"] = 1


def final_without_quorum(events):
    due = of(events, "due")[0]
    everybody = [f"v{i}" for i in range(of(events, "setup")[0]["plan"]["validators"])]
    events.insert(0, dict(kind="fault", action="kill", victims=everybody, t=due["t"] - 2))
    events.insert(1, dict(kind="undone", victims=everybody, t=events[-1]["t"]))


def chunks_stay_missing(events):
    for e in answers(events, "/v1/status", at="v0"):
        e["got"]["validator"]["chunks_missing"] = 1


def marked(events, note):
    return [e for e in of(events, "http") if e.get(note)]


def disabled_backer(events):
    statuses = [e["got"] for e in answers(events, r"/blocks/\w+$", at=".*") if e["got"]["timeline"]]
    guilty = next(s for s in statuses if s["stage"] == "invalid")["timeline"]["backers"]
    for status in statuses:
        status["timeline"]["backers"] = guilty


def denied_while_failing(status):
    """To a reader, with the network too broken for check 1 to demand an answer."""

    def tamper(events):
        asked = marked(events, "starved")[-1]
        asked.update(status=status, starved=False)

    return tamper


def told_saved_and_never_fetched(events):
    post = next(e for e in answers(events, r"/blocks\?", at="g-mixed") if e["post"])
    events.insert(events.index(post), {**post, "got": {**post["got"], "id": OTHER, "stage": "saved"}})


def old_block_denied(events):
    block = answers(events, "/proof")[0]
    events.append({**block, "status": 404, "t0": events[-1]["t"], "t": events[-1]["t"]})


def hostile_chain(events):
    return last(events, "/chains/hostile$", at=r"v\d")["got"]


def busy(events):
    return next(e["got"] for e in of(events, "refusal") if e["got"]["code"] == "busy" and int(e["at"][1:]) < 30)


def all_refusals(**changes):
    return lambda events: [e.update(changes) for e in of(events, "refusal")]


def refused_yet_saved(events):
    post = next(e for e in answers(events, r"/blocks\?", at="g-cheat|g-flood") if not e.get("bad"))
    post.update(status=403, got={"code": "suspended"})


def taken_while_suspended(events):
    for e in of(events, "http"):
        if e["status"] == 403:
            e.update(status=202, got=last(events, r"/blocks\?", at="g-paused")["got"])


def included_while_suspended(events):
    resumed = next(e for e in of(events, "update") if e["action"] == "resume" and not e.get("bad"))
    tip = [e for e in answers(events, "/chains/paused$", at=r"v\d") if e["t"] < resumed["t0"]][-1]["got"]
    tip["included"]["number"] = tip["final"]["number"] + 17


def always_ready(events):
    for e in of(events, "http"):
        if e["path"] == "/readyz":
            e["status"] = 200


def unknown_when_just_saved(events):
    told = next(e for e in answers(events, r"/blocks\?", at="g-mixed") if e["got"]["stage"] in SAVED)
    denial = dict(path="/v1/blocks/" + told["got"]["id"], post=False, status=404, got={"code": "unknown-block"})
    events.append({**events[-1], "kind": "http", "at": "v0", "t0": told["t"] + 0.001, **denial})


def ends_as(stage, **changes):
    return lambda events: last(events, r"/blocks\?parent", at="g-upgraded")["got"].update(stage=stage, **changes)


def refused_without_cause(events):
    status = last(events, r"/blocks\?parent", at="g-upgraded")["got"]
    status.update(stage="refused", id=OTHER, header={**status["header"], "number": 10**6})


def final_block_lost(events):
    block = answers(events, "/proof")[0]["got"]["ruling"]["block"]
    err = f"error: block {block} got no proof: refused: it lost to its sibling {block}"
    events.append({**of(events, "cli")[0], "delivery": True, "code": 1, "err": err})


def answers_from_an_old_disk(events):
    fault = next(e for e in of(events, "fault") if e["action"] == "rollback")
    proof = [e for e in answers(events, "/proof", at="g-.*") if e.get("producer") and e["t"] < fault["t"]][-1]
    tip = {"name": proof["got"]["header"]["chain"], "final": {"number": proof["got"]["header"]["number"] - 1}}
    events.append({**proof, "at": fault["victims"][0], "t0": fault["t"] + 0.001, "path": "/v1/chains/x", "got": tip})


def just_after_a_proof(events, **changes):
    """Adds an answer by a server that nothing has disturbed, to a question just after the last proof."""
    proof = [e for e in answers(events, "/proof", at="g-.*") if e.get("producer")][-1]
    events.append({**proof, "at": "another", "t0": proof["t"] + 0.001, **changes})
    return proof["got"]["header"]


def tip_just_passed(events):
    tip = {}
    header = just_after_a_proof(events, path="/v1/chains/x", got=tip)
    tip.update(name=header["chain"], final={"number": header["number"] - 1})


TAMPERINGS = [
    (0, "the run stops early", lambda r: r.remove(of(r, "finished")[0])),
    (1, "other bytes", lambda r: last(r, "/bundle").update(sha256=OTHER)),
    (1, "a lost bundle", lambda r: last(r, "/bundle").update(status=404)),
    (1, "a saved block is passed over", told_saved_and_never_fetched),
    (2, "too few receipts", lambda r: timelines(r)[-1].update(receipts=1)),
    (2, "too few approvals", lambda r: timelines(r)[-1].update(approvals=2, votes_valid=0)),
    (3, "the invalid block is final", invalid_made_final),
    (4, "two blocks with one number", lambda r: last(r, "/chains/mixed$")["got"]["final"].update(id=OTHER)),
    (5, "another outcome", lambda r: last(r, "/disputes")["got"][0].update(outcome="moot")),
    (5, "an open dispute", lambda r: last(r, "/disputes")["got"][0].update(outcome="open")),
    (6, "an honest one is disabled", lambda r: last(r, "/status")["got"]["disabled"].append(0)),
    (7, "another log", lambda r: last(r, r"/headers.*to=")["got"][-1].update(digest=OTHER)),
    (8, "a proof after 61 s", late_proof),
    (9, "slow in calm times", slow_when_calm),
    (10, "a forged proof", lambda r: last(r, "/final/")["got"]["header"].update(head=OTHER)),
    (11, "a taken block is lost", lost_by_gateway),
    (12, "a gap in a stream", lambda r: max(of(r, "stream"), key=lambda e: len(e["events"]))["events"].pop(0)),
    (13, "a tip goes back", lambda r: last(r, r"/chains/\w+$", at="g-upgraded")["got"]["final"].update(number=0)),
    (14, "a lost proof", lambda r: last(r, "/final/").update(status=404)),
    (15, "a bad block is accepted", lambda r: next(e for e in of(r, "http") if e.get("bad")).update(status=200)),
    (16, "no rate limit", all_at_once),
    (17, "no Retry-After", lambda r: last(r, "/status").update(status=503)),
    (17, "a post's 500 without Retry-After", lambda r: last(r, r"/blocks\?.*parent=").update(status=500, type="problem+json", got={"code": "internal"}, retry_after=None)),
    (18, "a validator dies", lambda r: r.append(dict(kind="died", at="v0", code=70, t=r[-1]["t"]))),
    (18, "chunks stay missing", chunks_stay_missing),
    (19, "final without a quorum", final_without_quorum),
    (30, "a gateway believes a third", lambda r: marked(r, "lied_to")[-1].update(status=404)),
    (30, "a third silences a gateway", lambda r: marked(r, "honest")[0].update(status=503)),
    (30, "expired early", lambda r: answers(r, "/bundle")[0].update(status=410)),
    (30, "a saved bundle is unknown", denied_while_failing(404)),
    (30, "a saved bundle has expired", denied_while_failing(410)),
    (31, "a restored chunk is not there", lambda r: marked(r, "fewest")[-1].update(status=503)),
    (32, "a disabled validator backs", disabled_backer),
    (38, "a failed rebuild passes for gone", lambda r: marked(r, "starved")[-1].update(status=404)),
    (39, "an old final block is denied", old_block_denied),
    (39, "a block that is just final is denied", lambda r: just_after_a_proof(r, status=404)),
    (41, "too few approvals for the level", lambda r: timelines(r)[-1].update(level=100, approvals=3, votes_valid=0)),
    (42, "a refused block is saved", refused_yet_saved),
    (43, "suspended by nobody", refused_yet_saved),
    (44, "over the quota", lambda r: last(r, r"/chains/\w+$", at="v0|v1")["got"].update(module_bytes=1 << 30)),
    (45, "not ready at the end", lambda r: last(r, "/readyz").update(status=503)),
    (50, "unknown just after it was saved", unknown_when_just_saved),
    (50, "a final block is refused", ends_as("refused")),
    (50, "a new block has expired", ends_as("expired", id=OTHER)),
    (50, "refused without a cause", refused_without_cause),
    (51, "the command says that a final block lost", final_block_lost),
    (52, "an answer from an old disk", answers_from_an_old_disk),
    (52, "a tip that has just been passed", tip_just_passed),
]
# These need what only the wide form is sure to provoke.
WIDE_TAMPERINGS = [
    (42, "no time to retry", lambda r: busy(r).pop("retry_after_ms")),
    (42, "a limit without its value", lambda r: busy(r).update(detail="too many")),
    (42, "refused only after the bundle was sent", all_refusals(sent=1 << 20)),
    (42, "refused only after the bundle was asked for", all_refusals(agreed=True)),
    (43, "taken while suspended", taken_while_suspended),
    (43, "17 blocks in a suspension", included_while_suspended),
    (43, "lost in a suspension", lambda r: last(r, r"/blocks\?", at="g-paused")["got"].update(id=OTHER)),
    (44, "an owner raises its limits", lambda r: hostile_chain(r)["limits"].update(fuel=1 << 40)),
    (44, "a forbidden update is taken", lambda r: next(e for e in of(r, "update") if e.get("bad")).update(code=0)),
    (45, "ready while cut off", always_ready),
]


def tamperings(events):
    return TAMPERINGS + (WIDE_TAMPERINGS if events[0]["plan"].get("wide") else [])


def unnoticed(events, verify, violations):
    """The tamperings that add no violation to those which the record already has."""
    assert {number for number, *_ in TAMPERINGS} == CHECKS.keys()
    text = json.dumps(events)
    for number, name, tamper in tamperings(events):
        tampered = json.loads(text)
        tamper(tampered)
        if not set(judge(tampered, verify, number).get(number, ())) - set(violations.get(number, ())):
            yield name
