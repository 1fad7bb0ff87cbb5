#!/usr/bin/env python3
"""Checks Lattice Relay's promises from outside. See PROMISES.md.

Drives a network on loopback under load, faults and attacks, and records what clients see. Then
judges the record, and tampers with it to show that every check can fail.
"""

import argparse
import json
import pathlib
import shutil
import signal
import sys
import tempfile

import plans
import record
import selftest
from drive import drive
from history import History, Verifier
from judge import CHECKS, figures, judge
from judge_limits import limit_figures


def arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--short", action="store_true", help="a minute, in place of five")
    parser.add_argument("--wide", action="store_true", help="40 validators, a small budget and a hostile owner")
    parser.add_argument("--bin", type=pathlib.Path, default="target/release", help="holds lattice and lattice-rogue")
    parser.add_argument("--dir", type=pathlib.Path, help="a new folder for the record and the logs, which is kept")
    parser.add_argument("--judge", type=pathlib.Path, metavar="RECORD", help="only judge this record")
    parser.add_argument("--record-only", action="store_true", help="do not judge")
    return parser.parse_args()


def passes(path, lattice):
    events = record.load(path)
    verify = Verifier(lattice, events[0]["genesis"])
    violations = judge(events, verify)
    for name, value in {**figures(events), **limit_figures(History(events))}.items():
        print(f"{name}: {json.dumps(value)}")
    for number, found in violations.items():
        print(f"VIOLATION of promise {number}, {CHECKS[number].__name__}, {len(found)} times:")
        print(*(f"    {violation}" for violation in found[:5]), sep="\n")
    if 0 in violations:
        return False
    missed = list(selftest.unnoticed(events, verify, violations))
    total = len(selftest.tamperings(events))
    print(f"self-test: {total - len(missed)} of {total} tamperings were caught", *missed, sep="; missed: ")
    return not violations and not missed


def main():
    options = arguments()
    binaries, path, folder = options.bin.resolve(), options.judge, None
    if not path:
        for number in (signal.SIGTERM, signal.SIGHUP, signal.SIGALRM):
            signal.signal(number, lambda number, _: sys.exit(f"stopped by {signal.Signals(number).name}"))
        signal.alarm(900)
        folder = (options.dir or pathlib.Path(tempfile.mkdtemp(prefix="lattice-outside-"))).resolve()
        folder.mkdir(parents=True, exist_ok=not options.dir)
        print(f"the record and the logs are in {folder}", flush=True)
        drive(binaries, folder, plans.SHORT if options.short else plans.WIDE if options.wide else plans.FULL)
        signal.alarm(0)
        path = folder / "record.jsonl"
    if options.record_only:
        return 0
    passed = passes(path, str(binaries / "lattice"))
    if passed and folder and not options.dir:
        shutil.rmtree(folder)
    print("passed" if passed else "FAILED")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
