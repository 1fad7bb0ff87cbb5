#!/usr/bin/env python3
"""Draws new tickets for a burst of `full-reference`, and ends each validator's checks when a real one's ended."""

import json
import lzma
import random
import sys
from collections import defaultdict
from collections.abc import Callable
from itertools import accumulate
from math import comb

SIZE, BLOCKS, FAULTY, BURSTS = 500, 60, 166, 24
# When a validator began a burst's first check, and when each ended.
Record = tuple[int, list[int]]


def need(level: int) -> int:
    chance, odds = level / 100, 0.0
    for count in range(FAULTY, 0, -1):
        odds += comb(FAULTY, count) * chance**count * (1 - chance) ** (FAULTY - count)
        if odds > 2**-30 / 100:
            return count + 1
    return 1


NEEDS = {level: need(level) for level in range(1, 31)}
FIRST = next(level for level, count in NEEDS.items() if SIZE * level >= 100 * count)


def read(paths: list[str]) -> dict[tuple[int, int], Record]:
    """By burst and validator."""
    due, steps = {}, {}
    for path in paths:
        with lzma.open(path) as file:
            host = json.load(file)
        due.update({int(block["id"][:8], 16): block["due_ms"] for block in host["sent"]})
        blocks = host["timeline"]["validators"][0]["blocks"]
        steps[host["place"]] = [
            dict(zip(blocks[step]["subjects"], accumulate(blocks[step]["later_ms"]), strict=True))
            for step in ("check begun", "run")
        ]
    checks = defaultdict(list)
    for place, (begun, run) in steps.items():
        for block in begun.keys() & due.keys():
            checks[due[block], place].append((begun[block] - due[block], run.get(block, 0) - due[block]))
    return {
        key: (min(own)[0], sorted(end for start, end in own if start < 2400 and end > 0)) for key, own in checks.items()
    }


def ends(record: Record, checks_ahead: bool) -> Callable[[int], float]:
    """When the check at each place in its queue ends."""
    began, times = record
    times = [time - (600 if checks_ahead and began > 1500 else 0) for time in times]
    times = times if len(times) > 1 else [3200, 3400]
    step = max(60, (times[-1] - times[0]) / (len(times) - 1))
    return lambda place: times[min(place, len(times) - 1)] + step * max(0, place + 1 - len(times))


def certified(approvals: list[tuple[int, float]]) -> float:
    each = [(sorted(time for own, time in approvals if own <= level), count) for level, count in NEEDS.items()]
    return min(times[count - 1] for times, count in each if len(times) >= count)


def play(records: dict[tuple[int, int], Record], checks_ahead: bool, moves_up: bool, spare: int) -> str:
    waits, checks = [], 0
    for seed in range(BURSTS):
        lots = random.Random(seed)
        tickets: list[list[tuple[int, int]]] = [[] for _ in range(BLOCKS)]
        for validator in range(SIZE):
            offset, order = lots.random(), list(range(BLOCKS))
            lots.shuffle(order)
            for block in range(BLOCKS):
                tickets[block].append((1 + int((offset + order[block] / BLOCKS) % 1 * 100), validator))
        queues: list[list[tuple[float, int, int]]] = [[] for _ in range(SIZE)]
        for block, drawn in enumerate(map(sorted, tickets)):
            for count, (tranche, validator) in enumerate(drawn):
                if tranche > FIRST and count >= NEEDS[drawn[count - 1][0]] + spare:
                    break
                rank = FIRST / 2 + (tranche - FIRST) / 10 if moves_up and tranche > FIRST else tranche
                queues[validator].append((rank, block, tranche))
        checks += sum(map(len, queues))
        delay = (sum(map(len, queues)) / SIZE - 6.7) * 75
        approvals: list[list[tuple[int, float]]] = [[] for _ in range(BLOCKS)]
        for validator, queue in enumerate(queues):
            end = ends(records[6000 * (seed % 8), validator], checks_ahead)
            for place, (_, block, tranche) in enumerate(sorted(queue)):
                approvals[block].append((tranche, end(place) + delay))
        waits += [certified(own) + 260 for own in approvals]
    p50, p90, p99 = (sorted(waits)[int(share * len(waits))] for share in (0.5, 0.9, 0.99))
    return f"p50 {p50:.0f}, p90 {p90:.0f}, p99 {p99:.0f} ms, {checks / len(waits):.1f} checks"


if __name__ == "__main__":
    real = read(sys.argv[1:])
    for options in [(False, False, 2), (True, False, 2), (True, False, 5), (True, True, 2), (True, True, 5)]:
        print("checks ahead {}, called tickets move up {}, {} to spare:".format(*options), play(real, *options))
