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
from judge_answers import answer_figures
from judge_limits import limit_figures


def arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    # These choose another form than the full one, so they are off. `--short` saves four minutes and plays less: use it in CI.
    # `--wide` reaches the draws and admission (journal/outside-second-round.md), and `--answers` servers that know little
    # (journal/outside-third-round.md). They take about three and four minutes: use them, or `--all`, before a release.
    # What more they find was not measured.
    parser.add_argument("--short", action="store_true", help="a minute, in place of five")
    parser.add_argument("--wide", action="store_true", help="40 validators, bursts beyond a credit and a hostile owner")
    parser.add_argument("--answers", action="store_true", help="rival blocks, lost disks, and many questions")
    parser.add_argument("--all", action="store_true", help="the full form, the wide one and that for answers, in turn")
    parser.add_argument("--bin", type=pathlib.Path, default="target/release", help="holds lattice and lattice-rogue")
    parser.add_argument("--dir", type=pathlib.Path, help="a new folder for the record and the logs, which is kept")
    parser.add_argument("--judge", type=pathlib.Path, metavar="RECORD", help="only judge this record")
    parser.add_argument("--record-only", action="store_true", help="do not judge")
    return parser.parse_args()


def passes(path, lattice):
    events = record.load(path)
    verify = Verifier(lattice, events[0]["genesis"])
    violations = judge(events, verify)
    h = History(events)
    for name, value in {**figures(events), **limit_figures(h), **answer_figures(h)}.items():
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


def play(plan, options, kept):
    """Whether it passed. `kept` is a new folder, or None for one that is kept only after a failure."""
    binaries = options.bin.resolve()
    folder = (kept or pathlib.Path(tempfile.mkdtemp(prefix="lattice-outside-"))).resolve()
    folder.mkdir(parents=True, exist_ok=not kept)
    print(f"the record and the logs are in {folder}", flush=True)
    signal.alarm(900)
    drive(binaries, folder, plan)
    signal.alarm(0)
    if options.record_only:
        return True
    passed = report(passes(folder / "record.jsonl", str(binaries / "lattice")))
    if passed and not kept:
        shutil.rmtree(folder)
    return passed


def report(passed):
    print("passed" if passed else "FAILED", flush=True)
    return passed


def main():
    options = arguments()
    if options.judge:
        return report(passes(options.judge, str(options.bin.resolve() / "lattice")))
    for number in (signal.SIGTERM, signal.SIGHUP, signal.SIGALRM):
        signal.signal(number, lambda number, _: sys.exit(f"stopped by {signal.Signals(number).name}"))
    if options.all:
        forms = dict(full=plans.FULL, wide=plans.WIDE, answers=plans.ANSWERS)
        results = {name: play(plan, options, options.dir and options.dir / name) for name, plan in forms.items()}
        print("forms that failed:", ", ".join(name for name in forms if not results[name]) or "none")
        return all(results.values())
    forms = [(options.short, plans.SHORT), (options.wide, plans.WIDE), (options.answers, plans.ANSWERS)]
    return play(next((plan for chosen, plan in forms if chosen), plans.FULL), options, options.dir)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
