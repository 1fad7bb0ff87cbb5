"""The programs of earlier releases. Run as a script with a version, it builds them and prints their folder."""

import os
import subprocess
import sys
from pathlib import Path

COMMITS = {1: "d7b9d78", 2: "17f47d9e"}
ROOT = Path(__file__).resolve().parents[2]
BUILD = """mkdir -p "$2" && git archive "$1" | tar -x -C "$2" && cd "$2" &&
    cargo build --locked -p lattice-cli -p lattice-payments --target-dir target"""


def programs(version: int) -> Path:
    """They are built from their commit, unless $LATTICE_RELEASE_1 or $LATTICE_RELEASE_2 names their folder."""
    if given := os.environ.get(f"LATTICE_RELEASE_{version}"):
        return Path(given).resolve()
    source = ROOT / "target/tmp" / COMMITS[version]
    subprocess.run(["sh", "-c", BUILD, "sh", COMMITS[version], source], cwd=ROOT, check=True)
    return source / "target/debug"


if __name__ == "__main__":
    print(programs(int(sys.argv[1])))
