#!/usr/bin/env python3
"""Sums the output of `perf script -F comm,ip,sym,dso` by thread, by system call and by our own functions."""

import re
import sys
from collections import Counter

CURVE = re.compile(r"mulx?_|sqrx?_|_mont|_384|_mod_|blst|POINTon|_fp\d*$|_fp\d+_|miller|final_exp|line_")
CALL = re.compile(r"(?:_sys|ksys)_(\w+)|asm_(exc_page_fault)|asm_sysvec_(\w+)|(exit_to_user|ret_from_fork)")


def short(symbol: str) -> str:
    words = re.findall(r"[A-Za-z_]\w+", re.sub(r" as [\w:]+|\{\{closure\}\}|::h[0-9a-f]{16}|\$\w+\$", " ", symbol))
    return ".".join(words[-2:])[:30]


def main() -> None:
    tables: dict[str, Counter[str]] = {name: Counter() for name in ("thread", "kernel", "ours", "leaf")}
    samples = [one.splitlines() for one in sys.stdin.read().split("\n\n") if one.strip()]
    for head, *lines in samples:
        thread = re.sub(r"[-/:\d].*", "", head.strip().replace("lattice-", ""))[:7]
        frames = [found for line in lines if (found := re.match(r"\s*\w+ (.*) \((.*)\)$", line))]
        names = [frame[1] for frame in frames] or ["?"]
        tables["thread"][thread] += 1
        if thread == "swapper":
            continue
        if frames and "kernel" in frames[0][2]:
            calls = [found[found.lastindex or 0] for name in names if (found := CALL.search(name))]
            tables["kernel"][f"{thread}:{(calls or ['?'])[-1][:14]}"] += 1
        elif CURVE.search(names[0]):
            tables["leaf"][f"{thread}:BLS"] += 1
        else:
            tables["leaf"][f"{thread}:{short(names[0])}"] += 1
            ours = [short(name) for name in names if "lattice_" in name]
            tables["ours"][">".join(reversed(ours[:2]))] += 1
    print(len(samples), "samples; in thousandths")
    for name, table in tables.items():
        print(name.upper(), *(f"{key}={round(1000 * n / len(samples))}" for key, n in table.most_common(45)))


main()
