"""Readers of history and of stages, and the rules for what they get."""

import hashlib
import math
import random
from typing import Any, Callable, Iterator

import judge
from acts import bring_back
from check import load
from net import Net, Server, rules  # type: ignore[attr-defined]  # One is testing/outside's.
from postman import until


def keep_archive(gateway: Server) -> None:
    gateway.kill()
    gateway.command += ["--archive", str(gateway.home / "archive")]
    bring_back([gateway])


def page(net: Net, server: Server, chain: str, after: int, count: int) -> Any:
    path = f"/v1/chains/{chain}/history?after={after}&count={count}&bundles=true"
    return net.ask(server, path, chain=chain, page=after, archived="--archive" in server.command)


def read_pages(net: Net) -> None:
    rng = random.Random(net.seed)
    while not net.over.wait(0.25):
        if net.saved:
            chain, number, _ = rng.choice(rng.choice([net.saved, net.saved[-3:]]))
            server = rng.choice(net.honest + [it for it in net.gateways if it.chain == chain] * 4)
            net.thread(page, net, server, chain, number - rng.randrange(2), rng.choice([1, 3, 12]))


def read_archive(gateway: Server) -> None:
    """From the first block to the last."""
    after = 0

    def attempt() -> Any:
        answer = page(gateway.net, gateway, gateway.chain, after, 256)
        return answer["status"] not in (0, 429, 503) and answer["got"]

    while after is not None:
        after = until(f"{gateway.name} gives the page after {after}", attempt, 30).get("next")


def pages(h: Any) -> Iterator[str]:
    """A page has the final blocks in order, is empty only at the tip, and an archive lacks none (P115, P116)."""
    for e in (e for e in h.http if "page" in e):
        first = h.by_number.get((e["chain"], e["page"] + 1))
        if e["status"] in (404, 410) and (e["archived"] or h.young(first, e["t"])):
            yield f"denied: {judge.show(e)}"
        if e["status"] != 200:
            continue
        blocks = e["got"]["blocks"]
        if e["got"]["next"] != (e["page"] + len(blocks) if blocks else None):
            yield f"a wrong next: {judge.show(e)}"
        if not blocks and h.final.get(first, math.inf) < e["t0"]:
            yield f"ends early: {judge.show(e)}"
        for number, block in enumerate(blocks, e["page"] + 1):
            if block["header"]["number"] != number or h.by_number.get((e["chain"], number), block["id"]) != block["id"]:
                yield f"another block as #{number}: {judge.show(e)}"
            recipe = h.recipes.get(block["id"])
            if recipe and hashlib.sha256(bytes.fromhex(block["bundle"])).hexdigest() != rules.sha256(recipe):
                yield f"other bytes as #{number}: {judge.show(e)}"
            if block["proof"] and block["proof"]["ruling"]["kind"] == "final":  # The rule `proofs` verifies it.
                h.proofs.append({**e, "got": block["proof"], "of": e["chain"], "number": number})
            elif block["proof"] or not e["archived"] or h.young(block["id"], e["t"], 2):
                yield f"no proof of #{number}: {judge.show(e)}"


def onward(h: Any) -> Iterator[str]:
    """No stage is behind one that anybody had before the request, and a final block has one timeline (P117)."""
    rank = dict(received=0, backed=0, saved=1, included=1, disputed=1, approved=1, final=2, invalid=2)
    undone = {status["id"] for _, status in h.statuses if status["stage"] == "orphaned"}
    known: dict[tuple[str, int], float] = {}
    lines: dict[str, Any] = {}
    for e, status in sorted(h.statuses, key=lambda pair: pair[0]["t"]):
        if (block := status["id"]) in undone or (own := rank.get(status["stage"])) is None:
            continue
        known.setdefault((block, own), e["t"])
        is_read = e.get("part") == "status" and "hint" not in e["path"] or "status" in e.get("arguments", ())
        if is_read and any(known.get((block, later), math.inf) < e["t0"] for later in range(own + 1, 3)):
            yield f"it went back: {judge.show(e)}"
        if status["stage"] == "final" and (line := status.get("timeline")) and lines.setdefault(block, line) != line:
            yield f"another timeline: {judge.show(e)} {line}, after {lines[block]}"


def history(net: Net) -> Any:
    net.stop()
    return judge.History(load(net.folder / "record.jsonl"))


def verdict(h: Any, **own: Callable[[Any], Iterator[str]]) -> bool:
    """By the rules above, all of the judge's, and a case's own, which replace those of the same name."""
    checks = dict(pages=pages, onward=onward, **judge.RULES) | own
    found = {name: list(dict.fromkeys(check(h))) for name, check in checks.items()}
    print(judge.figures(h), "pages:", sum("page" in e and e["status"] == 200 for e in h.http))
    for name, lines in found.items():
        print(*(f"  {name}, {len(lines)} times: {line}\n" for line in lines[:6]), end="")
    return not any(found.values())
