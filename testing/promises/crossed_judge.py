"""Judges the records of crossed_acts.py: by judge.py's rules, in all epochs, and by those of work and messages."""

import collections
import copy
import hashlib
import itertools
import math
import struct
from collections.abc import Callable, Iterator
from typing import Any

import judge
from ethereum_acts import CHAIN, finalized, paid
from teams import MAIL, body, messages

Found = Iterator[str]


class Epochs(judge.History):
    def find_troubles(self) -> None:
        """Chains need a quorum of each epoch that holds some of them."""
        super().find_troubles()
        epochs, faults = [self.honest | self.liars], collections.Counter(self.liars)
        self.outages = []
        for e in self.events:
            if e["kind"] == "seats":
                epochs = [set(names) for names in e["epochs"]]
            elif e["kind"] in ("fail", "mend"):
                faults[e["at"]] += 1 if e["kind"] == "fail" else -1
            else:
                continue
            lacking = any(sum(faults[at] > 0 for at in names) > (len(names) - 1) // 3 for names in epochs)
            if self.outages and self.outages[-1][1] == math.inf:
                self.outages[-1][1] = math.inf if lacking else e["t"]
            elif lacking:
                self.outages.append([e["t"], math.inf])

    def find_blocks(self) -> None:
        super().find_blocks()
        self.due = {e["work"]: e for e in self.of["due"]}
        for e in self.of["beaten"]:  # Nobody promises that a team wins against its rival, so its waits begin anew.
            for work in e["works"]:
                self.due[work]["t"] = e["t"]
        for e in self.of["done"]:
            self.recipes[e["block"]] = tuple(self.due[e["work"]]["body"])
            self.sent.setdefault(e["block"], self.due[e["work"]]["t"])
        # `delivered` checks the heads of these, whose bundles begin with an envelope.
        self.recipes = {block: it for block, it in self.recipes.items() if self.headers[block]["chain"] not in MAIL}
        self.saved_twins()

    def saved_twins(self) -> None:
        """A post can get several ids: from two gateways, in two epochs, or under two sets of rules."""
        lines = {(header["chain"], header.get("line")): it for it, header in self.headers.items() if it in self.final}
        for block, header in self.headers.items():
            if "line" in header:
                self.restated[block] = lines.setdefault((header["chain"], header["line"]), block)


def once(h: Epochs) -> Found:
    """Each piece of work is final exactly once, where its team was told, and nothing else is final."""
    told = collections.Counter((e["chain"], e["number"]) for e in h.of["done"])
    yield from (f"{chain} #{n} is two pieces of work" for (chain, n), count in told.items() if count > 1)
    untold = h.by_number.keys() - told.keys()
    yield from (f"{chain} #{n} is final, and no team was told" for chain, n in untold if chain != CHAIN)
    ended = {e["work"] for e in h.of["done"]}
    yield from (f"{e['chain']}: work {work} never ended" for work, e in h.due.items() if work not in ended)
    for e in h.of["done"]:
        if e["block"] not in h.called_final[None]:
            yield f"{e['chain']} #{e['number']} has no ruling in the end"
        if h.by_number.get((e["chain"], e["number"])) != e["block"]:
            yield f"{e['chain']} #{e['number']} is not the block that its team was told of"


def takes(head: str, waiting: list[list[bytes]], content: bytes, goal: str) -> list[int] | None:
    """How many of each sender's next messages lead the postman's head to `goal`."""
    absorb: Callable[[str, bytes], str] = lambda it, part: hashlib.sha256(bytes.fromhex(it) + part).hexdigest()  # noqa: E731
    if not waiting:
        return [] if absorb(head, hashlib.sha256(content).digest()) == goal else None
    for count, after in enumerate(itertools.accumulate(waiting[0], absorb, initial=head)):
        if (others := takes(after, waiting[1:], content, goal)) is not None:
            return [count, *others]
    return None


def delivered(h: Epochs) -> Found:
    """Each head shows that its block took the next messages of final blocks, and in the end all are taken."""
    done = sorted((e for e in h.of["done"] if e["chain"] in MAIL), key=lambda e: e["number"])
    works = [(e, h.due[e["work"]]["body"], h.due[e["work"]]["receivers"]) for e in done]
    for receiver in MAIL:
        waiting = []
        for sender in MAIL:
            sent = [it for e, *work in works if e["chain"] == sender for it in messages(*work) if it[0] == receiver]
            name = sender.encode().ljust(40, b"\0")
            waiting.append([name + struct.pack("<Q", n) + payload for n, (_, payload) in enumerate(sent)])
        for e, *work in (it for it in works if it[0]["chain"] == receiver):
            header = h.headers[e["block"]]
            if (counts := takes(header["parent_head"], waiting, body(*work), header["head"])) is None:
                yield f"{receiver} #{e['number']} has another body, or took other messages than were next"
                break
            waiting = [some[count:] for some, count in zip(waiting, counts, strict=True)]
        else:
            yield from (f"{receiver} never took {len(some)} messages" for some in waiting if some)


def alike(h: Epochs) -> Found:
    """All servers give the same bytes for one block. `bytes` knows only bundles without an envelope."""
    seen: dict[str, str] = {}
    for e in h.reads:
        if e["part"] == "bundle" and e["status"] == 200 and seen.setdefault(e["block"], e["sha256"]) != e["sha256"]:
            yield f"other bytes than before: {judge.show(e)}"


def prepared(h: Epochs) -> Found:
    """A sound body on a chain with one team is never refused for good."""
    for e in h.of["prepare"]:
        if e["status"] in (400, 403, 413) or (e["got"] or {}).get("code") in ("wrong-parent", "invalid-block"):
            yield f"false refusal: {judge.show(e)}"


def relay(h: Epochs) -> Found:
    """As judge.py's, but each epoch has heights of its own."""
    headers: dict[tuple[str, int], Any] = {}
    for e in h.proofs:
        for header in e["got"].get("seal", {}).get("headers", ()):
            if headers.setdefault((e["got"]["genesis"], header["height"]), header) != header:
                yield f"two relay blocks at height {header['height']}"


def revived(h: Epochs) -> Found:
    """A revival keeps every block that any client was shown to be final (P98)."""
    for e in h.of["revival"]:
        for block, t in h.final.items():
            header = h.headers[block]
            if t < e["t"] and header["number"] > e["account"]["tips"][header["chain"]][0]:
                yield f"{header['chain']} #{header['number']} was final at {t:.1f} s, and the revival left it out"


def but_for_revivals(check: Callable[[Epochs], Found]) -> Callable[[Epochs], Found]:
    """A revival keeps a block's place only if it was final (docs/upgrading.md). The others are handed in again."""

    def narrowed(h: Epochs) -> Found:
        def is_undone(e: Any, status: Any) -> bool:
            heard = e["t0"] - judge.SETTLED_S * bool(status.get("at_least"))  # It had not found the successor.
            tips = [it["account"]["tips"].get(status["chain"], [0]) for it in h.of["revival"] if heard < it["t"]]
            return status["stage"] != "final" and bool(tips) and status["number"] > tips[0][0]

        new = copy.copy(h)
        new.statuses = [it for it in h.statuses if not is_undone(*it)]
        return check(new)

    return narrowed


def of_this_release(check: Callable[[Epochs], Found]) -> Callable[[Epochs], Found]:
    """For the rules that read members which version 3 does not have."""

    def narrowed(h: Epochs) -> Found:
        new = copy.copy(h)
        for upgrade in h.of["upgraded"]:
            for name in ("http", "infos"):
                kept = [e for e in getattr(h, name) if e["t0"] > upgrade["t"] and e["at"] not in upgrade["old"]]
                setattr(new, name, kept)
        return check(new)

    return narrowed


RULES = judge.RULES | {it.__name__: it for it in (once, delivered, alike, prepared, relay, revived, finalized, paid)}
RULES |= {name: but_for_revivals(RULES[name]) for name in ("included", "unbeaten")}
RULES |= {name: of_this_release(RULES[name]) for name in ("valid", "schema")}


def is_crossed(record: list[Any]) -> bool:
    return any(e["kind"] == "due" and "body" in e for e in record)


def verdict(record: list[Any], only: str | None = None) -> Any:
    """Any act's record, by the rules that fit it."""
    return judge.judge(record, only, Epochs, RULES) if is_crossed(record) else judge.judge(record, only)
