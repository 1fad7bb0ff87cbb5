# Bug 23: an approved block could not be accused

**Fixed.**

**How it showed.** By reading. A block that had its certificate, and waited only for its parent, was closed to accusations. So an honest checker could hold
proof that it was invalid, and had to watch it become final. The odds of 2⁻³⁰ were the only defence, although any bad verdict is meant to become a dispute.

**The cause.** The rule was the cure for a stall. Liars accused each block of a chain just as its parent's dispute ended, so the disputes' waits added up to 86 s.

**The fix.** Any block that is not yet final can be accused again. An accusation of an *approved* block disputes all of its chain's approved blocks at once, and no block is
disputed twice. So a block waits for the disputes that are open when it is approved, and then for one more round. The ancestors are included, or liars would accuse from the top down.
Only the accused block carries the accuser's vote, so an honest accuser is not punished for the others.

**The tests.** All three failed before the fix.

- `relay/disputes`: `an_approved_block_that_is_accused_in_time_is_never_final`, and `approved_blocks_cannot_be_disputed_one_after_another`.
- `validator/src/disputes/voting.rs`: `a_block_is_accused_although_it_was_approved_before_the_verdict_came`.

The second replaces `a_block_that_waits_only_for_its_parent_cannot_be_accused`, which required the bug. It holds what that test was for: disputes cannot be put in series.

**What it cost.** It changes the protocol. One false accusation can now have up to 16 blocks of one chain checked again, and not one. In `stalls/disputes`, whose limit of 40 s is unchanged,
the longest wait of `disputes_one_after_another_do_not_add_up` rose from the recorded 13 s to 25.4 s, and 23 liars caused 80 disputes. That chain makes a block every second. With a block every 6 s, and junk at the leaders, it is 10.3 s, as before.

**What was rejected.** A fixed time in which an approved block may be accused is the same weakening, only smaller. Disputing the others only once the accused block has waited 10 s would
save some checks, but adds those 10 s to the worst wait.

## The second reading

It held. A joined dispute starts with no vote, and only a signed vote is punished: `an_honest_accuser_is_not_punished_for_the_blocks_that_its_accusation_joins` now shows that.
Validators take part in any open dispute, with or without votes, so a joined one ends as others do. Only a block without a certificate can still be accused alone, and that time is bounded by its approval, as before.
An accuser may not accuse again until the joined disputes have ended too.

The replaced test forbade what the fix must allow. Its successor is as strict about the stall: five blocks are final after one more round, whichever is accused. `stalls/disputes` is unchanged.

## The joined disputes still ended one after another

With later commits the longest wait in that test was 30 to 39 s, by seed, and once 43.9 s with [the fix of bug 12](bug-12-old-disks.md).

**The cause.** A validator checked a chain's next disputed block only once it had a verdict on all before it. But each block draws its own waves, and only 44% check at once.
So 44% began the first block, 19% went on to the second, and 9% to the third. The others waited for the relay chain to prove each verdict, or for their wave, which can take 16 s.
The disputes were opened together, but ended in turn. Meanwhile the chain reached its limit of 16 open blocks, and new blocks waited to be taken.

**The fix.** A validator passes over a disputed block for which its wave has not begun (`validator/src/approval/priority.rs`). It still stops at a block that it found invalid, and at one that has no certificate and
most votes against it, since those may make the later ones moot. No rule of the relay chain changed.
`a_dispute_that_others_are_to_check_holds_up_none_of_its_chains_later_ones` fails without it.

| the longest wait | its own seed | `SEED=2` | `SEED=3` |
|---|---|---|---|
| before, on an earlier commit | 30.0 s | 38.7 s | 34.6 s |
| after | 18.0 s | 16.0 s | 19.4 s |

**What it cost.** If an approved block is invalid after all, validators may have checked later blocks of its chain in vain.

**Who found it.** The review of commit 5a09828.
