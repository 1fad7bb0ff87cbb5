#!/usr/bin/env python3
"""Holds a ceremony of founders who come one by one, each in its own process, and prints what it cost."""

import argparse
import os
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("target/release/lattice"))
    parser.add_argument("--founders", type=int, default=200)
    parser.add_argument("--gap-s", type=float, default=0.5, help="between two arrivals")
    options = parser.parse_args()
    program, names = str(options.program.resolve()), [str(it) for it in range(options.founders)]
    with tempfile.TemporaryDirectory() as folder:
        room = Path(folder)

        def run(*words: str) -> str:
            return subprocess.run([program, *words], cwd=room, check=True, capture_output=True, text=True).stdout

        def make_card(name: str) -> None:
            card = run("keygen", f"{name}/seed.key", "--validator", f"v{name}.test:7400", "--api", "http://v.test")
            (room / f"{name}.card").write_text(card)

        list(ThreadPoolExecutor(8).map(make_card, names))
        terms = ["--registrar", run("keygen", "registrar.key").strip(), *(f"{it}.card" for it in names)]
        plan = run("ceremony", "plan", "--folder", "shared", *terms).strip()
        attend = [program, "ceremony", "attend", "--folder", "shared", "--plan", plan, "--timeout-s", "1800"]
        founders, began = [], time.monotonic()
        try:
            for name in names:
                with (room / f"{name}.log").open("w") as log:
                    words = [*attend, "--key", f"{name}/seed.key"]
                    founders.append(subprocess.Popen(words, cwd=room, stdout=subprocess.PIPE, stderr=log))
                time.sleep(options.gap_s)
            came = time.monotonic()
            usages = [os.wait4(it.pid, 0)[2] for it in founders]
        finally:
            for it in founders:
                it.kill()
        hashes = Counter(it.stdout.read() for it in founders if it.stdout)
        assert len(hashes) == 1 and b"" not in hashes, hashes
        assert not any("missed it" in (room / f"{it}.log").read_text() for it in names), "a share is public"
        sizes = [it.stat().st_size for it in (room / "shared" / plan).iterdir()]
        cpu_s = sum(it.ru_utime + it.ru_stime for it in usages) / len(usages)
        print(f"{len(names)} founders came in {came - began:.0f} s, and ended {time.monotonic() - came:.0f} s later")
        print(f"{len(sizes)} files of {sum(sizes) / 1e6:.1f} MB")
        print(f"each took {cpu_s:.1f} CPU-seconds, and up to {max(it.ru_maxrss for it in usages) / 1e3:.0f} MB")


if __name__ == "__main__":
    main()
