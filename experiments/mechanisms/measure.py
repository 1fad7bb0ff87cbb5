#!/usr/bin/env python3
"""measure.py SWITCH SEEDS SCENARIO [OPTIONS]: the simulated wait with a mechanism and without it."""

import os
import re
import subprocess
import sys
from statistics import mean, stdev

switch, seeds, scenario = sys.argv[1], int(sys.argv[2]), sys.argv[3:]


def play(off, seed):
    command = ["target/release/lattice-sim", "--quick", "--seed", str(seed), "--scenario", *scenario]
    report = subprocess.check_output(command, env={**os.environ, "OFF": off}, text=True)
    wait = re.search(r"the wait, ms(.*)", report)[1].split()
    lanes = re.findall(r"^(?:Engine|Log|Duty|Bulk) +\S+ +(\S+)", report, re.M)
    return float(wait[0]), float(wait[3]), sum(map(float, lanes))


on, off = ([play(which, seed) for seed in range(1, seeds + 1)] for which in ("", switch))
for name, runs in ("with", on), ("without", off):
    print("{}: mean {:.0f} ms, p99 {:.0f} ms, {:.1f} messages/s".format(name, *map(mean, zip(*runs))))
losses = [without[0] - with_it[0] for with_it, without in zip(on, off)]
print(f"without it the mean changes by {mean(losses):+.0f} ± {stdev(losses) / seeds**0.5:.0f} ms")
