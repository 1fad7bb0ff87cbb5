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
