"""The odds that a block waits longer than a limit, while a third of the validators attack.

It adds up the steps in docs/protocol/bound.md. Each leader, backer and collector
is hostile one time in three, and wastes all the time that it can. The deadline of a view follows
crates/policy/src/deadline.rs, and the attack has lasted long before the block arrives.
Run it with `python3 experiments/wait-bound.py`.
"""

from collections import defaultdict
from math import comb

HOSTILE = 1 / 3
LIMITS_S = (30, 40, 50, 60)

SHORTEST_MS, LONGEST_MS, TOLERATED_TIMEOUTS, TOLERATED_EXCESS = 1700, 10_000, 12, 15
NULLIFY_MS, HONEST_VIEW_MS = 300, 300
VIEWS_PER_ENTRY = 2

HAND_IN_STEP_MS = 4000
CHECK_MS = 1500
SAVE_MS = 3000
BEACON_MS = 1000
# Gathering assignments, the first checks, and three rounds of replacements.
APPROVE_MS = 3000 + CHECK_MS + 3 * 2 * CHECK_MS
PROOF_MS = 1000
# The third wave brings the share that has checked to 60%, well over half of the honest.
DISPUTE_MS = 6000 + CHECK_MS


def view(deadline, timeouts, excess, is_hostile):
    """The deadline and the counts after one view, and how long the view took."""
    if is_hostile:
        timeouts = min(timeouts, TOLERATED_TIMEOUTS) + 1
        excess = min(excess, TOLERATED_EXCESS) + 1
        grows = timeouts > TOLERATED_TIMEOUTS or excess > TOLERATED_EXCESS
        after = min(deadline * 3 // 2, LONGEST_MS) if grows else deadline
        took = deadline + NULLIFY_MS
    else:
        timeouts, excess = max(0, timeouts - 2), max(0, excess - 1)
        after = max(SHORTEST_MS, deadline - (deadline - HONEST_VIEW_MS * 3 // 2) // 8)
        took = HONEST_VIEW_MS
    # Rounding up keeps the number of states small, and errs on the slow side.
    return (-(-after // 100) * 100, timeouts, excess), took


def leaders():
    return [(True, HOSTILE), (False, 1 - HOSTILE)]


def steady_state():
    odds = {(SHORTEST_MS, 0, 0): 1.0}
    for _ in range(400):
        after = defaultdict(float)
        for state, chance in odds.items():
            for is_hostile, share in leaders():
                after[view(*state, is_hostile)[0]] += chance * share
        odds = after
    return odds


def relay_times(most_views):
    """For each number of honest views, the odds of each time that they take within the last limit."""
    times = defaultdict(lambda: defaultdict(float))
    waiting = {(state, 0, 0): chance for state, chance in steady_state().items()}
    while waiting:
        after = defaultdict(float)
        for (state, honest, waited), chance in waiting.items():
            for is_hostile, share in leaders():
                next_state, took = view(*state, is_hostile)
                done, total = honest + (not is_hostile), waited + took
                if total > LIMITS_S[-1] * 1000 or chance < 1e-11:
                    continue
                if not is_hostile:
                    times[done][total] += chance * share
                if done < most_views:
                    after[next_state, done, total] += chance * share
        waiting = after
    return times


def from_tail(tail, values):
    """The odds of each value, from the odds of exceeding it."""
    tails = [1] + [tail(value) for value in values]
    return {value: tails[place] - tails[place + 1] for place, value in enumerate(values)}


def fewer_than_two_honest(waited_ms):
    asked = 3 + 2 * waited_ms // HAND_IN_STEP_MS
    return sum(comb(asked, k) * (1 - HOSTILE) ** k * HOSTILE ** (asked - k) for k in (0, 1))


def not_called_by(age_s):
    """No team is honest yet, or the ceiling is still too low for the honest to make a certificate."""
    teams = 1 + (age_s >= 2) + age_s // 4
    # The ceiling's first 2 s pass while assignments are gathered and the first checks run.
    return HOSTILE ** (3 * teams) + 10 ** (-3 - age_s / 3)


def chance_of_exceeding(limit_ms, entries, fixed_ms, relay):
    within = 0
    for hand_in_ms, first in from_tail(fewer_than_two_honest, range(0, 60_000, 4000)).items():
        for age_s, second in from_tail(not_called_by, range(21)).items():
            left_ms = limit_ms - fixed_ms - hand_in_ms - age_s * 1000
            times = relay[entries * VIEWS_PER_ENTRY]
            within += first * second * sum(odds for ms, odds in times.items() if ms <= left_ms)
    return 1 - within


def main():
    relay = relay_times(5 * VIEWS_PER_ENTRY)
    plain_ms = SAVE_MS + BEACON_MS + APPROVE_MS + PROOF_MS
    for case, entries, fixed_ms in (("no dispute", 3, plain_ms), ("a dispute", 5, plain_ms + DISPUTE_MS)):
        chances = {s: chance_of_exceeding(s * 1000, entries, fixed_ms, relay) for s in LIMITS_S}
        print(f"{case}:", "; ".join(f"{s} s: 1 in {1 / odds:,.0f}" for s, odds in chances.items()))


main()
