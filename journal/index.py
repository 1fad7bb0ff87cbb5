#!/usr/bin/env python3
"""Writes journal/README.md from the journal's files. With --check, it only fails if that is stale.

A file's row is its title. A bug's title reads "Bug 7: what happened", and its text begins with
**Fixed.**, **Fixed in part.** or **Open.** Front matter can say more, with values in JSON:

    ---
    round: 2
    topic: "Load"
    summary: "One sentence, to show in place of the title."
    since: "**Replaced** by [admission](admission.md)."
    ---

A decision that names no round is listed first, among the latest.
"""

import argparse
import json
import re
import sys
from dataclasses import dataclass
from itertools import groupby
from pathlib import Path

INDEX = Path(__file__).with_name("README.md")

HEAD = """\
# The journal

Each file records one decision: the problem, the options with their figures, and our wrong guesses. A file
describes the code as it was then, and we do not rewrite it when the code moves on. [The documents](../docs) describe
the present. Older files use older words, such as *the log*, *receipt* and *claim*, and
[one page](older-words.md) translates them.

[`journal/index.py`](index.py) writes this page from the files, so edit those and run it."""

ROUNDS = {
    0: "The latest decisions",
    1: "The first round, up to commit f62fe12\n\nIt built the whole system, and ran it with 600 validators.",
    2: "The second round\n\n"
    "It began with a review of f62fe12, closed the holes that this found, and rebuilt the parts that did not scale.",
    3: "The third round",
}

BUGS = """\
## The bugs

The fourth round only fixed bugs. Those up to 50 were found in commit 5a09828, and are numbered worst first.
Testers found most of the later ones, on real processes, and their numbers say nothing about their weight.
A bug that is fixed only in part is still open, and is among the [known issues](../docs/known-issues.md).

| bug | what happened | now |
|---|---|---|"""


@dataclass
class Page:
    path: Path
    title: str
    text: str
    round: int = 0
    topic: str = ""
    summary: str = ""
    since: str = ""


def read(path: Path) -> Page:
    parts = re.fullmatch(r"(?:---\n(.*?)\n---\n)?\s*# (.*?)\n\s*(.*)", path.read_text("utf-8-sig"), re.DOTALL)
    if not parts:
        sys.exit(f"{path} must begin with a title, or with front matter and then a title")
    fields = (line.partition(":") for line in (parts[1] or "").splitlines())
    try:
        page = Page(path, parts[2], parts[3], **{key: json.loads(value) for key, _, value in fields})
    except (TypeError, ValueError) as error:
        sys.exit(f"{path} has bad front matter: {error}")
    if page.round not in ROUNDS:
        sys.exit(f"{path} names a round that is not among the ROUNDS of {__file__}")
    return page


def decisions(pages: list[Page]) -> list[str]:
    lines = []
    pages = sorted(pages, key=lambda page: (page.round, page.topic, page.path.stem))
    for number, of_round in groupby(pages, lambda page: page.round):
        lines += [f"## {ROUNDS[number]}", "", "| file | the decision | since then |", "|---|---|---|"]
        for topic, of_topic in groupby(of_round, lambda page: page.topic):
            if topic:
                lines.append(f"| **{topic}** | | |")
            lines += [f"| [{p.path.stem}]({p.path.name}) | {p.summary or p.title} | {p.since} |" for p in of_topic]
        lines.append("")
    return lines


def bug(page: Page) -> tuple[list[int], str]:
    """Returns the bug's numbers and its row."""
    name, _, what = page.title.partition(": ")
    numbers = re.findall(r"\d+", name)
    state = re.match(r"\*\*(Fixed in part|Fixed|Open)", page.text)
    if not (numbers and what and state):
        sys.exit(f'{page.path} must begin "# Bug N: ...", and go on with **Fixed.**, **Fixed in part.** or **Open.**')
    now = "fixed" if state[1] == "Fixed" else f"**{state[1].lower()}**"
    what = page.summary or f"{what[0].upper()}{what[1:]}."
    return list(map(int, numbers)), f"| [{', '.join(numbers)}]({page.path.name}) | {what} | {now} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--check", action="store_true")
    check = parser.parse_args().check
    pages = [read(path) for path in INDEX.parent.glob("*.md") if path != INDEX]
    bugs = sorted(bug(page) for page in pages if page.path.match("bug-*"))
    others = [page for page in pages if not page.path.match("bug-*")]
    index = "\n".join([HEAD, "", *decisions(others), BUGS, *(row for _, row in bugs), ""])
    if not check:
        INDEX.write_text(index, "utf-8")
    elif index != INDEX.read_text("utf-8"):
        sys.exit("journal/README.md is stale: run journal/index.py")


if __name__ == "__main__":
    main()
