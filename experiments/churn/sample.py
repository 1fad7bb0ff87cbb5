#!/usr/bin/env python3
"""sample.py DIR SECONDS: what each validator under DIR holds, as CSV, every 10 s. Needs Linux."""

import os
import sys
import time
from pathlib import Path


def reading(process, under):
    config = Path((process / "cmdline").read_text().split("--config\0")[1].split("\0")[0])
    config.relative_to(under)
    status = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
    files = [file for file in (config.parent / "data").rglob("*") if file.is_file()]
    return (
        config.parent.name,
        process.name,
        status["VmRSS"].split()[0],
        len(os.listdir(process / "fd")),
        status["Threads"].strip(),
        sum(file.stat().st_blocks for file in files) // 2,
    )


under, began = Path(sys.argv[1]).resolve(), time.time()
print("second,validator,pid,rss_kb,handles,threads,disk_kb")
while (second := time.time() - began) < float(sys.argv[2]):
    for process in Path("/proc").glob("[0-9]*"):
        try:
            print(round(second), *reading(process, under), sep=",", flush=True)
        except (OSError, IndexError, KeyError, ValueError):
            pass  # Not one of these validators, or it has just been killed.
    time.sleep(10 - (time.time() - began) % 10)
