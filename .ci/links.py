#!/usr/bin/env python3
"""Fails on a dead link or anchor in Markdown, and on a missing file that the manual or the code names."""

import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path


def files(*patterns: str) -> list[Path]:
    names = subprocess.check_output(["git", "ls-files", "-co", "--exclude-standard", *patterns], text=True)
    return [path for path in map(Path, names.splitlines()) if path.is_file()]


def prose(page: Path) -> str:
    return re.sub(r"^ *```.*?^ *```", "", page.read_text("utf-8"), flags=re.DOTALL | re.MULTILINE)


def anchors(page: Path) -> set[str]:
    """As GitHub makes them of headings. It numbers a heading that comes again."""
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    names = [re.sub(r"\]\(.*?\)|[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]
    return {f"{name}-{nth}" if nth else name for name in names for nth in range(names.count(name))}


def dead() -> Iterator[tuple[Path, str]]:
    for page in files("*.md"):
        for link in re.findall(r"\]\(([^):\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page))):
            name, _, anchor = link.partition("#")
            target = page.parent / name if name else page
            if not target.exists() or (anchor and target.suffix == ".md" and anchor not in anchors(target)):
                yield page, link
    for page in files("docs/*.md"):
        for name in re.findall(r"`([\w/-]+/(?:src|tests)/[\w/.-]+)`", prose(page)):
            if not Path(name).exists() and not Path("crates", name).exists():
                yield page, name
    for source in files("*.rs", "*.py", "*.js", "*.mjs", "*.toml", "deploy"):
        for name in re.findall(r"\bdocs/[\w/-]+\.md", source.read_text("utf-8")):
            if not Path(name).exists():
                yield source, name


if __name__ == "__main__":
    sys.exit("\n".join(f"{path}: there is no {name}" for path, name in dead()) or None)
