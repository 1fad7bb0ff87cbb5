"""The programs of version 2. Run as a script, it builds them and prints their folder."""

import os
import subprocess
from pathlib import Path

COMMIT = "17f47d9e"
ROOT = Path(__file__).resolve().parents[2]
BUILD = """mkdir -p "$2" && git archive "$1" | tar -x -C "$2" && cd "$2" &&
    cargo build --locked -p lattice-cli -p lattice-payments --target-dir target"""


def programs() -> Path:
    """They are built from their commit, unless $LATTICE_RELEASE_2 names a folder that has them."""
    if given := os.environ.get("LATTICE_RELEASE_2"):
        return Path(given).resolve()
    source = ROOT / "target/tmp" / COMMIT
    subprocess.run(["sh", "-c", BUILD, "sh", COMMIT, source], cwd=ROOT, check=True)
    return source / "target/debug"


if __name__ == "__main__":
    print(programs())
