---
round: 3
summary: "Each hint, defence and retry has a test that fails without it, and three speed-ups that gained nothing are deleted."
---

# Switching each mechanism off

A review found that half of 55 mechanisms could be switched off with no test failing. Nobody dares to delete such code,
and nobody notices when it breaks. So we gave a switch to about 340 hints, defences and retries, and ran the tests of their
crates with each one off. Over a third had no test there. [The table](../../../experiments/mechanisms/mechanisms.md) has the result.

## The options

| option | outcome |
|---|---|
| Count on the simulator's tests. | We tried those that take under 4 s on eight of the untested, and they noticed none. They judge outcomes, and nearly every mechanism has another behind it. |
| Give each a short test. | Chosen for defences. Most need no network, and take milliseconds. |
| Give speed-ups such a test too. | Only after a scenario has shown the gain. A test shows that code acts, and not that it is worth having. |

## What the speed-ups gain

These are mean waits in ms over four seeds, unless the row says otherwise. They were measured on the core of 8f478fd, before
uploads were kept warm. Each row has the scenario in which the mechanism did best, of those that we tried.
[`experiments/mechanisms`](../../../experiments/mechanisms/README.md) has the scenarios and the commands.

| switch | scenario | with | without | |
|---|---|---|---|---|
| `entry_leaders` | `small-blocks` | 1,703 | 2,434 | |
| `all_to_all` | `quiet` with 10 validators, ten seeds | 858 | 1,103 | |
| `store_early` | one entry, with syncs of 40 ms, in its test | 150 | 190 | |
| `heard_beacon` | `small-blocks` | 1,703 | 2,148 | |
| `more_assignments` | `small-blocks` | 1,703 | 2,014 | |
| `call_as_they_come` | the gate's `quarter-down` | 3,754 | 4,169 | |
| `reaggregate` | `short-of-cpu` | 19,949 | 21,778 | |
| `direct_blocks` | `quiet` | 1,317 | 1,435 | |
| `near_whole` | `short-of-cpu` | 19,949 | 21,520 | |
| `rotate_members` | `small-blocks` at 10 Mbit/s, with one queue | 3,083 | 3,282 | |
| `batch_saved` | `many-chains` | 1,721 | 1,823 | |
| `answer_margin` | `absent` | 2,611 | 2,763 | The p99 goes from 3.7 s to 6.9 s. |
| `whole_stretch` | `short-of-cpu` | 19,949 | 20,862 | The relay chain's bytes rise by 70%. |
| `vote_gap` | `accusers` | 2,507 | 2,588 | Weak: the error is 28. |
| `inform_late_backers` | `thin-links`, twelve seeds | 7,011 | 7,156 | Weak: the error is 69. |
| `slower_teams` | `slow-checks`, three seeds | 61,919 | 62,253 | The wait is the same, but messages rise by 8%. |
| `submit_spare` | `small-blocks` at 10 Mbit/s | 3,122 | 3,152 | No gain worth having. Elsewhere it loses as much. |
| `batch_votes` | `accusers`, ten seeds | 2,589 | 2,607 | No gain: the error is 18. |
| `collector_timer` | `quiet` | 1,317 | 1,326 | No gain worth having. |
| `offer_beacon` | `censors` | 5,040 | 5,100 | No gain: the error is 85. |
| `nullified_head` | `no-shows` | 10,213 | 10,219 | No gain. |

We deleted `submit_spare`, `collector_timer` and `offer_beacon`, so the patch no longer has their switches. The other two without a gain
have tests for as long as they stay. With those three, `nullified_head` and `slower_teams` off at once, two seeds of `full-reference`
at 600 validators gave 3,618 against 3,624. Picking each mechanism's best scenario flatters it, so the two weak rows may be chance.
Speed-ups that already had a test were not measured, unless the review had named them. Nor were those that act only after a fault or
under attack, such as `repair_window`, `outage_reset`, `cover_turns` and `hopeless`. We counted them as defences.

## Wrong guesses

- The review would have deleted `reaggregate` and `near_whole`. They gain 8% where CPU is short, which the gate does not play.
- Several speed-ups gained nothing in the first scenario that we tried, and something in a later one.
- Two defences had a test in name only. The attack with an old relay time never gets as far as `lag_guard`, and
  the test that serves a caught producer last passed by the order of two hashes.
- We took any failing test as proof. Three speed-ups failed only tests of other things, so each got its own.
