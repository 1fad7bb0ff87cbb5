#!/usr/bin/env python3
"""Writes journal/README.md from the journal's files. With --check, it only fails if that is stale.

A file's row is its title. A bug's title reads "Bug 7: what happened", and its text begins with
**Fixed.**, **Fixed in part.** or **Open.** Front matter can say more, with values in JSON:

    ---
    summary: "One sentence, to show in place of the title."
    since: "**Replaced** by [admission](admission.md)."
    ---

A page is listed under its folder's name.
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
[one page](older-words.md) translates them. [The bugs](bugs/README.md) have an index of their own.

[`journal/index.py`](index.py) writes this page from the files, so edit those and run it."""

BUGS = """\
# The bugs

The fourth round only fixed bugs. Those up to 50 were found in commit 5a09828, and are numbered worst first.
Testers found most of the later ones, on real processes, and their numbers say nothing about their weight.
A bug that is fixed only in part is still open, and is among the [known issues](../../docs/known-issues.md).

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
    return page


def decisions(pages: list[Page]) -> list[str]:
    lines = []
    pages = sorted(pages, key=lambda page: (page.path.parent, bool(page.since), page.path.stem))
    for folder, of_folder in groupby(pages, lambda page: page.path.parent.relative_to(INDEX.parent)):
        title = folder.name.replace("-", " ").capitalize()
        lines += [f"## {title}", "", "| file | what it says | since then |", "|---|---|---|"]
        for page in of_folder:
            row = f"| [{page.path.stem}]({page.path.name}) | {page.summary or page.title} | {page.since} |"
            lines.append(row.replace("](", f"]({folder}/"))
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
    pages = [read(path) for path in INDEX.parent.glob("*/**/*.md") if path.name != INDEX.name]
    bugs = sorted(bug(page) for page in pages if page.path.match("bug-*"))
    others = [page for page in pages if not page.path.match("bug-*")]
    indexes = {
        INDEX: [HEAD, "", *decisions(others)],
        INDEX.parent / "bugs/README.md": [BUGS, *(row for _, row in bugs), ""],
    }
    for path, lines in indexes.items():
        if not check:
            path.write_text("\n".join(lines), "utf-8")
        elif "\n".join(lines) != path.read_text("utf-8"):
            sys.exit(f"{path} is stale: run journal/index.py")


if __name__ == "__main__":
    main()
