# Bug 1320: Backers that ignore the pace break the 60 s

**Fixed.** [The shortage rule](../decisions/capacity/shortage.md) has replaced the pace and the questions for room, and no backer's word counts in it. What follows is the earlier work. No answer was wrong. The review of the 60 s at 17f47d9e found it. The behaviour `ignore-pace` now plays it.

**The cause.** Only backers apply the pace, and a refused producer asks others. That does two kinds of harm.

1. Two liars get a block saved and included, so every block's queue grows.
2. One liar accepts a block that the honest backers then refuse. It waits for its turn as it would have with its producer, but it counts as accepted.

Each cell is one simulated run of [these scenarios](../../experiments/lax-backers/README.md), with a third ignoring the pace. It has the longest waits from acceptance and from the saved certificate in seconds, and the final blocks.

| | `first-burst-lax` | `shorter-links-lax` | `shorter-workers-lax` | `shorter-links`, no liar |
|---|---|---|---|---|
| before | 141, 92, 112 | 151, 99, 118 | 54, 23, 281 | 75, 59, 141 |
| **[less waste](../decisions/capacity/surplus-checks-and-a-slow-lead.md),** as in all rows below | 85, 31, 260 | 104, 63, 156 | 63, 15, 373 | 52, 37, 179 |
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
The producer's rule gained most, but it was left out at first. As tried, it stops a chain that is 4 s behind from having two blocks on their way, so a fast chain might never catch up.
Holding a child back after four refusals, with the holders' rule, gave 100 s in `first-burst-lax`.

**The review's `short-links` with lax backers is outside the promise:** nine liars and seven dead are more than a third of 28. It repeated, with 81 s.

## The producer asks for room

A trace showed two ways to a long wait. Liars took several queued blocks at once, which then waited for each other. And one liar took a chain's next block as soon as its parent was saved, and was too busy to spread it for a minute.
A round of all sixty chains takes 35 s there, so no chain may have two accepted blocks.

So the producer now has two rules. Neither changes the wire: `step=ask` is in the API of 17f47d9e.

- A child is held while its parent has had no certificate for 4 s since a backer *took* it. The parent's age does not count, so a chain that is behind can catch up. [Convoys](bug-1680-a-fast-chain-never-catches-up.md) do the rest.
- Behind an ancestor that is 5 s old and not final, a block is shown to the group and its spares, and given to none while most are busy (`client/src/deliver/room.rs`).

The cells are as above, on a2351c27. Every row but the first has the first rule.

| | `first-burst-lax` | `shorter-links-lax` | `shorter-workers-lax` | `first-burst`, no liar |
|---|---|---|---|---|
| before | 86, 31, 260 | 91, 60, 158 | 57, 17, 367 | 37, 27, 288 |
| no questions | | 58, 36, 163 | | |
| it stays while six of ten are busy, for up to 30 s | 65, 27, 250 | 40, 27, 162 | 48, 24, 366 | |
| seven of ten | 54, 26, 254 | 45, 32, 170 | | |
| over half of the group and spares, until its parent is final | 49, 25, 254 | | | |
| over three fifths | 59.9, 27, 239 | 49, 31, 163 | 34, 17, 363 | 39, 26, 270 |
| the same, and for 30 s after that | 42, 30, 273 | | | |

The last row lets the backers' rests work. But liars have over three fifths of one group in 270, and could then hold each block of a healthy network for 30 s.
So **as it landed,** those 30 s need `faulty` + 1 busy backers, or sixteen, which liars have in one group of 40,000. Over half was not kept, since liars have that in one group of 27.

**The cost.** Behind a slow ancestor, a convoy takes one more round trip and up to twenty small requests, and a second if many backers are silent. The gate's figures moved by under 1%.
In one group of 270, liars can hold a chain to one convoy at a time. If blocks also take over 6 s to become final, it falls behind until its groups change.

**Holders that say "later" were not built.** They would stop two liars from saving a block, but that block would already be accepted, and so would wait longer still.

**What is left.** With a lax third in a large network, a third of the groups have too few honest members to hold a block, and only one in seven has sixteen. No large network was played.
A lower threshold gives liars the same power over a healthy chain, since the producer sees the same answers. A hostile producer asks nobody ([bug 50](bug-50-documents.md)).

**The tests** are in `sim/late_scenarios`. `saved_blocks_end_within_a_minute_although_a_third_ignore_the_pace` and
`accepted_blocks_end_within_a_minute_although_a_third_ignore_the_pace` must pass. `client/tests/deliveries/room.rs` has the real client.
`a_block_stays_while_all_honest_backers_are_busy_although_half_of_its_group_are_lax`, in `producer/src/deliver/tests/holding.rs`, is expected to fail.

On real processes, `scenarios/attacks/lax-backers.toml` passed once on five cores, with a longest wait of 13.5 s. It is too mild to show the bug.

## A lower threshold on evidence, which was left out

In [this trial](../../experiments/lax-backers/README.md), over a quarter of busy backers hold a block, for 30 s after an ancestor was seen to be saved for 10 s and not final. Each figure is one simulated run on 57e10ceb.
Among 61 validators with a lax third, the longest wait from acceptance fell from 35 to 28 s. In `first-burst-lax` it went from 40 to 39 s.

Neither run broke the 60 s without it. And liars have over a quarter of most groups, and can make blocks take 20 s with a flood of disputes. They could then hold those chains to one block in 20 s, on true machines.

The expected failure also conflicts with `a_block_leaves_once_enough_have_room…`, which demands that the block leaves on the very same answers.
A rule could pass both only because the three backers that are asked first happen to be honest there.
