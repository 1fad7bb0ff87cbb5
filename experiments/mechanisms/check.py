#!/usr/bin/env python3
"""Checks each row of mechanisms.md: its test passes, and fails with the mechanism switched off."""

import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

table = Path(sys.argv[1]).read_text()
rows = re.findall(r"^\| `([\w,]+)` \|.*\| `(\w+)` \|$", table, re.M)
targets = "--lib --test consensus --test machine --test deliveries --test denials --test fuzz --test sim"
build = f"cargo test --workspace --no-run --message-format json {targets}"
tests = {}
for line in subprocess.check_output(build.split(), text=True).splitlines():
    message = json.loads(line)
    if message.get("executable") and message["profile"]["test"]:
        program = message["executable"]
        for name in re.findall(r"^(\S+): test$", subprocess.check_output([program, "--list"], text=True), re.M):
            tests[name.split("::")[-1]] = [program, "--include-ignored", "--exact", name]


def holds(row):
    switch, test = row
    run = lambda off: subprocess.run(tests[test], env={**os.environ, "OFF": off}, capture_output=True, timeout=300)
    return run("").returncode == 0 and run(switch).returncode != 0


with ThreadPoolExecutor(int(os.environ.get("JOBS", 4))) as pool:
    wrong = [switch for (switch, _), ok in zip(rows, pool.map(holds, rows)) if not ok]
print(f"{len(rows) - len(wrong)} of {len(rows)} rows hold.", *wrong)
sys.exit(bool(wrong))
