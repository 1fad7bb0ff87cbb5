"""How long hostile leaders can make a block wait for its honest views.

It follows crates/policy/src/deadline.rs as of commit 36a5fd6, with each leader hostile one time in
three. The attack has lasted long before the block arrives.
Run it with `python3 experiments/leader-runs.py`.
"""

from collections import defaultdict

SHORTEST_MS, LONGEST_MS = 1700, 10_000
NULLIFY_MS, HONEST_VIEW_MS = 250, 300
LEADERS = [(True, 1 / 3), (False, 2 / 3)]


def view(deadline, timeouts, is_hostile, tolerated):
    """The deadline and the count after one view, and how long the view took."""
    if is_hostile:
        timeouts = min(timeouts, tolerated) + 1
        after = min(deadline * 3 // 2, LONGEST_MS) if timeouts > tolerated else deadline
        took = deadline + NULLIFY_MS
    else:
        timeouts = max(0, timeouts - 2)
        after = max(SHORTEST_MS, deadline - (deadline - HONEST_VIEW_MS * 3 // 2) // 8)
        took = HONEST_VIEW_MS
    # Rounding up keeps the number of states small, and errs on the slow side.
    return -(-after // 50) * 50, timeouts, took


def steady_state(tolerated):
    odds = {(SHORTEST_MS, 0): 1.0}
    for _ in range(80):
        after = defaultdict(float)
        for state, chance in odds.items():
            for is_hostile, share in LEADERS:
                after[view(*state, is_hostile, tolerated)[:2]] += chance * share
        odds = after
    return odds


def chance_of_waiting(limit_ms, honest_views, tolerated):
    waiting = {(state, 0, 0): chance for state, chance in steady_state(tolerated).items()}
    too_long = 0
    while waiting:
        after = defaultdict(float)
        for (state, honest, waited), chance in waiting.items():
            for is_hostile, share in LEADERS:
                deadline, timeouts, took = view(*state, is_hostile, tolerated)
                done = honest + (not is_hostile)
                if waited + took > limit_ms:
                    too_long += chance * share
                elif done < honest_views:
                    after[(deadline, timeouts), done, waited + took] += chance * share
        waiting = after
    return too_long


for tolerated in (4, 8, 12, 16):
    for honest_views in (6, 10):
        odds = [
            f"{limit} s: 1 in {1 / chance_of_waiting(limit * 1000, honest_views, tolerated):,.0f}"
            for limit in (20, 30, 40, 45)
        ]
        print(f"{tolerated} tolerated, {honest_views} honest views:", "; ".join(odds))
