---
round: 3
summary: "Each stall that a review found is a test, and the attacks follow the code that replaced their causes."
---

# The stalls that a review of 53d84b8 found

A review found a dozen ways to keep honest blocks waiting for minutes, with two thirds of the validators honest and connected.
Each is now a test, which fails at a wait of 40 s, or at the review's own limit where that is stricter. `.ci/run` plays them.

    cargo test --release -p lattice-sim --test stalls NAME -- --include-ignored --nocapture
    cargo test --release -p lattice-consensus --test consensus NAME -- --include-ignored --nocapture    # those with *

Each figure is the longest wait in one simulated run, with a third lying wherever liars are needed. "Before" is 53d84b8 with
[this patch](../../experiments/review-of-53d84b8/README.md), and "over" means that the run ended first. For the last column, set
`VALIDATORS`, and `DURATION_S` to the seconds in brackets. Those runs took up to 13 GB and ten minutes each. "After" is a6616fb. The larger runs and the
variants are from just before the simulator ran the real client's logic.

| attack | `NAME` | validators | before | after | larger |
|---|---|---|---|---|---|
| forged certificates | `forged_certificates_do` | 151 | over 149 s | 5 s | 9 s at 600 (60) |
| one burst of them | `a_burst_of` * | 31 | 132 pairings | at most 4 | |
| a validator missed 33 heights | `missed_33` | 301 | 187 s | 2.5 s | 2.3 s at 600 |
| it missed a new order of leaders | `new_order` | 100 | over 240 s | 2.5 s | 3.3 s at 600 |
| a secret notarization | `next_seven` * | 100 | 27 of 35 leaders passed over | none | |
| the same in every hostile turn | `two_entries` * | 151 | 46 s | 7 s | 9 s at 600 |
| a false hint about a block | `false_pieces` | 151 | mean 5.4 s, control 3.2 s | mean 3.7 s, control 3.7 s | |
| a pull behind liars' requests | `a_pull_does` * | 200 | 1.9 s | 0.01 s | |
| junk against ticket commitments | `no_commitment` | 151 | 129 s | 13 s | 13 s at 301 (70) |
| junk against one dispute | `leaders_keeps_no` | 151 | over 148 s | 11 s | 25 s at 600 (60) |
| the same with every block accused | `junk_and_censors` | 151 | over 61 s | 11 s | |
| the same with disputes in series | `junk_and_disputes` | 151 | over 229 s | 11 s | |
| disputes in series alone | `::disputes_one` | 151 | 86 s | 13 s | 16 s at 600 (60) |
| a certificate for the next period | `next_period` | 13 | over 40 s | 2.3 s | 1.3 s at 600 |
| forty slow chains | `slow_chains_leave` | 13 | 94 s | 22 s | |
| liars hold half of the tickets | `fewest_tickets` | 100 | 89 s | 21 s | 15 s at 301 (60) |
| chunks that come ever later | `ever_later` | 40 | 84 s | 8 s | |
| repeated hand-ins | `repeated_hand` | 4 | 13 s | 0.8 s | |
| checks that fail every time | `::checks_that_fail` | 10 | over 40 s | 0.8 s | 1.9 s at 600 |

## At full size, on ea42361

Each is one simulated run with 60 or 70 s of load, and the longest wait.

| validators | attacks |
|---|---|
| 600 | `forged_certificates_do` 8 s; `missed_33` and `new_order` 1.8 s; `leaders_keeps_no` 21 s; `junk_and_censors` 19 s; `junk_and_disputes` 21 s; `::disputes_one` 19 s; `entries_that_fill` 21 s; `slow_approvals` 27 s; `next_period` 1.3 s; `repeated_hand` 1.4 s; `::checks_that_fail` and `checks_that_never` 1.9 s |
| 301, since 600 needs over 15 GB | `no_commitment` 9 s; `ever_later` 6 s; `false_pieces` 10 s in the first of its two runs |
| no figure | `fewest_tickets` needs over 15 GB at 301 too, and gives 14 s at 100. `slow_chains_leave` did not end in 13 minutes at 600, and gives 10 s at 13. |

## What the attacks became

Names of entries and `Coming` no longer exist. In their place, liars send each coming leader votes and commitments in the names of
those who still owe them, and send everybody false pieces that name an honest block. One more test also fills each leader's budget with junk
(19 s), and one has checks that never end. Those two pass on 53d84b8, so we saw them fail by planting bugs: entries that are not repeated, and no chain counting as slow.

[Six variants](../../experiments/review-of-53d84b8/README.md) stalled nothing: chunks that are only just in time (6 s), every block of a 1 s chain accused (17 s),
slow chains together with liars (12 s), chains that are nearly slow (11 s, but 1.5 s before), thousands of blocks without parents (0.7 s), and disputes that never end (1.4 s).

## What still stalled

- **Many checks that always fail.** With 96 such blocks of 5 MiB, in place of nine, an honest block waited for over 40 s. They are the oldest, so they
  came first, and one was always awake. Checks that have failed [now come last](../decisions/availability/fetching.md), and `many_checks` tests that.
- **Slow approvals shrank a window that had no queue behind it.** Under liars, with over 128 chains registered, a chain of 3 s blocks got a window of one and fell
  behind its producer by 52 to 62 s, where 53d84b8 gave 18 s. A backer [now applies the window only under overload](../decisions/capacity/admission-window.md), and `slow_approvals` tests that.
- **One slow clock at a bare quorum** stalled 53d84b8 for 26 s if it was 3 s behind, and for 273 s if 15 s. Nothing was changed for that, so such a validator counts as faulty.

## Wrong guesses

- At 600, forged certificates seemed to stop the new code too, but so did merely silent liars. The simulator's inbox lost the 513th message, which the real mesh holds back. It now grows with the network.
- On simulated 500 Mbit/s links forged certificates did no harm even before, as the one event loop caught a forger by its first packet. That test has links fast enough to bring a burst at once.
- The junk against commitments works only if some fall due before two hostile leaders. Seed 1 passed on 53d84b8, and seeds 2 and 3 failed, so the test uses seed 2.
