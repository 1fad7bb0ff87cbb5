# Bug 1320: Backers that ignore the pace break the 60 s

**Fixed in part.** No answer is wrong. The review of the 60 s at 17f47d9e found it. The behaviour `ignore-pace` now plays it.

**The cause.** Only backers apply the pace, and a refused producer asks others. That does two kinds of harm.

1. Two liars get a block saved and included, so every block's queue grows.
2. One liar accepts a block that the honest backers then refuse. It waits for its turn as it would have with its producer, but it counts as accepted.

Each cell is one simulated run of [these scenarios](../experiments/lax-backers/README.md), with a third ignoring the pace. It has the longest waits from acceptance and from the saved certificate in seconds, and the final blocks.

| | `first-burst-lax` | `shorter-links-lax` | `shorter-workers-lax` | `shorter-links`, no liar |
|---|---|---|---|---|
| before | 141, 92, 112 | 151, 99, 118 | 54, 23, 281 | 75, 59, 141 |
| **[less waste](surplus-checks-and-a-slow-lead.md),** as in all rows below | 85, 31, 260 | 104, 63, 156 | 63, 15, 373 | 52, 37, 179 |
| holders apply the pace | 85, 38, 210 ‡ | | | |
| but not to a chain's first pending block | 86, 29, 266 ‡ | 195, 181, 38 | 60, 15, 371 | 191, 175, 35 |
| nor to its second | | 196, 176, 28 | 66, 17, 373 | 77, 54, 144 |
| the producer holds a child back while its parent is 4 s late for its certificate | 129, 35, 255 | 65, 35, 168 | 38, 14, 373 | |
| the last two together | | 65, 35, 168 | 39, 15, 377 | |

‡ These put off only the tickets above the first level. That alone gave 82, 29 and 268.
The first cell of the second row is of the code as it landed. The trial's slow lead, which the producer's row has, gave 113, 34 and 248.

Less waste ends more blocks, but it took `shorter-workers-lax` over the 60 s from acceptance.

**The holders' rule failed.** It needs no new rule of the relay chain, and liars cannot bypass it, since a certificate takes two thirds. But on short links it made the network collapse, even without a liar.
We take the cause to be that a vote which is put off looks like a lost chunk, so backers repeat the chunks and the producer uploads to more of them. A holder would have to say "later", which changes the wire.

**No rule of the validators can cure the second harm.** A liar can accept any block as soon as it is offered. So either the producer must offer less, or a liar's word must not start the clock.
The producer's rule gained most, but it was left out. As tried, it stops a chain that is 4 s behind from having two blocks on their way, so a fast chain might never catch up.
Holding a child back after four refusals, with the holders' rule, gave 100 s in `first-burst-lax`.

**The review's `short-links` with lax backers is outside the promise:** nine liars and seven dead are more than a third of 28. It repeated, with 81 s.

**The tests** are in `sim/late_scenarios`. `saved_blocks_end_within_a_minute_although_a_third_ignore_the_pace` must pass.
`accepted_blocks_end_within_a_minute_although_a_third_ignore_the_pace` is expected to fail.

On real processes, `scenarios/attacks/lax-backers.toml` passed once on five cores, with a longest wait of 13.5 s. It is too mild to show the bug.
