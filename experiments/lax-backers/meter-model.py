#!/usr/bin/env python3
"""A model of a shortage: one queue of a given speed, with fixed delays before and after it.

Each argument is a list of options, such as `reset,deep`. See journal/decisions/capacity/a-shortage-measures-anew.md.
Work is in seconds of all floors. Validators are always busy from 5 s on, and never have room.
"""

import heapq
import math
import sys
from dataclasses import dataclass, field

STEP, LOAD_S, HORIZON, HEARD_S = 0.5, 70, 12, 1.5
Kind = tuple[str, int, float, float, bool]  # name, count, interval, share of all floors, aligned


@dataclass
class Chain:
    kind: str
    interval: float
    share: float
    phase: float
    depth: int
    left: int = 0
    included: int = 0
    final: int = 0
    through: int | None = None
    turn: float = 0
    newest: int = 0
    awaited_until: float = 0
    told: list[int | None] = field(default_factory=list)

    def blocks_in(self, seconds: float) -> int:
        return math.ceil(seconds / self.interval)

    def pending(self) -> int:
        return self.included - self.final

    def work(self, blocks: int) -> float:
        return blocks * self.interval * self.share

    def unused(self) -> int:
        return max(0, (self.through or 0) - self.included)

    def wanted(self) -> int:
        return min(max(0, self.blocks_in(1) + self.depth * self.pending() - self.unused()), self.blocks_in(1))

    def awaited(self, now: float) -> float:
        likely = self.newest + self.pending() if now < self.awaited_until else 0
        return self.work(self.pending() + min(self.unused(), likely))


def grant(chains: list[Chain], options: list[str], now: float, last: float, room: float) -> tuple[float, bool]:
    """Gives the last turn, and whether all were served."""

    def length(chain: Chain) -> float:
        return chain.wanted() * chain.interval if "finish" in options else 0

    taken = sum(it.awaited(now) for it in chains)
    heap = sorted((it.turn + length(it), at) for at, it in enumerate(chains) if it.wanted())
    while heap and taken < room:
        turn, at = heapq.heappop(heap)
        chain, last = chains[at], max(last, turn)
        blocks = chain.wanted()
        chain.turn = max(chain.turn, last - length(chain) - HORIZON * ("save" in options)) + blocks * chain.interval
        chain.through, chain.newest, chain.awaited_until = (chain.through or 0) + blocks, blocks, now + 15
        taken += chain.work(blocks)
        if chain.wanted():
            heapq.heappush(heap, (chain.turn + length(chain), at))
    return last, not heap


def play(kinds: list[Kind], speed: float, delivery: float, latency: float, options: list[str]) -> str:
    chains = [
        Chain(name, interval, share / count, 0 if aligned else interval * nth / count, 1 + ("deep" in options))
        for name, count, interval, share, aligned in kinds
        for nth in range(count)
    ]
    # Each block is when it left its producer or the queue, its chain, and when it was due.
    sent: list[tuple[float, Chain, float]] = []
    queue: list[tuple[float, Chain, float]] = []
    done: list[tuple[float, Chain, float]] = []
    ended, memory, credit, busy = 0.0, 10.0, 0.0, -99.0
    last: float | None = None
    waits: dict[str, float] = {}
    for now in (nth * STEP for nth in range(1, int((LOAD_S + 250) / STEP))):
        for it in chains:
            it.told = [*it.told, it.through][-1 - int(HEARD_S / STEP) :]
            most = min(it.final + it.blocks_in(30), math.inf if it.told[0] is None else it.told[0])
            while (due := it.phase + it.left * it.interval) <= min(now, LOAD_S) and it.left < most:
                it.left += 1
                sent.append((now, it, due))
        while sent and sent[0][0] + delivery - HEARD_S <= now:
            queue.append(sent.pop(0))
            it = queue[-1][1]
            it.included += 1
            if it.through is not None and it.included > it.through:
                it.through, it.turn = it.included, it.turn + it.interval
        credit = credit + speed * STEP if queue else 0
        while queue and credit >= queue[0][1].work(1):
            credit -= queue[0][1].work(1)
            done.append((now, *queue.pop(0)[1:]))
        while done and done[0][0] + latency <= now:
            _, it, due = done.pop(0)
            it.final, ended = it.final + 1, ended + it.work(1)
            waits[it.kind] = max(waits.get(it.kind, 0), now - due)
        ended, memory = ended * 10 / (10 + STEP), (memory + STEP) * 10 / (10 + STEP)
        rate, pending = ended / memory, sum(it.work(it.pending()) for it in chains)
        is_long = rate < 1 and pending >= max(9 * rate, 1)
        if now >= 5 and (is_long or last is not None and "unlatch" not in options) and "off" not in options:
            busy = now // 4
            if last is None:
                last = 0
                ended, memory = (ended / 5, 2) if "reset" in options else (ended, memory)
                for it in chains:
                    first = 0 if it.pending() else it.blocks_in(1)
                    it.through, it.turn, it.awaited_until = it.included + first, (it.pending() + first) * it.interval, 0
        if last is not None:
            calm = max(0, now - (busy + 3) * 4)
            last, are_all_served = grant(chains, options, now, last, max(ended / memory * (HORIZON + calm), 1))
            if calm > 0 and are_all_served or calm >= 30 or ended >= 15:
                last = None
                for it in chains:
                    it.through = None
    return ", ".join(f"{kind} {wait:.0f}" for kind, wait in sorted(waits.items()))


LIGHT: list[Kind] = [
    ("fast", 10, 0.25, 0.36, False),
    ("heavy", 8, 2, 0.2, False),
    ("standard", 42, 6, 0.32, True),
    ("quiet", 240, 12, 0.12, False),
]
CASES: list[tuple[str, list[Kind], float, float, float]] = [
    ("light", LIGHT, 1.15, 3.5, 3),
    ("light, with longer steps", LIGHT, 1.15, 4.5, 4),
    ("light, on 80% of what it needs", LIGHT, 0.8, 3.5, 3),
    ("the knee", [("all", 300, 2, 1, False)], 1.05, 3.5, 3),
]

if __name__ == "__main__":
    for title, kinds, speed, delivery, latency in CASES:
        print(f"{title}: the longest waits from when due")
        for argument in sys.argv[1:]:
            print(f"  {argument:24}", play(kinds, speed, delivery, latency, argument.split(",")))
