#!/usr/bin/env python3
"""How often an attacker forges a certificate among 600, if it picks some of its 200 after the draw."""

import random
from math import comb

SIZE, FAULTY, TRIES = 600, 200, 5000


def need(level: int) -> int:
    tail = 0
    for drawn in range(FAULTY, 0, -1):
        tail += comb(FAULTY, drawn) * level**drawn * (100 - level) ** (FAULTY - drawn)
        if tail * 100 * 2**30 > 100**FAULTY:
            return drawn + 1
    return 1


def fewest(tranches: list[int], needs: list[int], early: int) -> int:
    """The first `early` validators are liars already. `needs` ends at the highest level that they see."""
    liars, everybody, best = 0, 0, SIZE
    for level, needed in enumerate(needs, 1):
        liars += tranches[:early].count(level)
        everybody += tranches.count(level)
        if everybody >= needed:
            best = min(best, needed - liars)
    return best


def main() -> None:
    random.seed(1)
    needs = [need(level) for level in range(1, 101)]
    draws = [random.choices(range(1, 101), k=SIZE) for _ in range(TRIES)]
    for late in (20, 30, 40):
        for seen in (22, 36, 100):
            won = sum(fewest(tranches, needs[:seen], FAULTY - late) <= late for tranches in draws)
            print(f"{late} picked late, tickets seen up to level {seen}: {won} of {TRIES}")


if __name__ == "__main__":
    main()
