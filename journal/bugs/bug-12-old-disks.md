# Bug 12: a validator on an old disk could contradict its own vote

**Fixed in part.** An old disk contradicts no vote while it and the liars are at most a third. Beyond that no rule can help, which a test that is expected to fail shows.

## How it showed, and why

It was found by reading. A restored validator was fenced only if a peer could show it a vote that it had
forgotten. Peers keep single votes in memory, and a vote may have reached nobody. The validator then
proposed a second block, or voted both to skip and to finalize one view. No random seed could notice,
since the simulator's checker forgot all of a validator's votes at a rollback.

## The fix

A vote in view v follows a certificate of v − 1, and each signer of that had recorded a certificate of v − 2.
One such signer is in any quorum. So if a quorum shows no certificate above V, the last vote was in V + 2 at the latest.

- The answers at a start now carry each peer's newest certificate of every kind (`engine/restart.rs`). V is
  fixed once, from genuine ones, so liars cannot keep a validator out.
- A fenced peer says so. Its answer does not count, and it is asked again.
- Up to V + 2 the validator neither proposes nor votes to notarize or finalize. It votes to skip only in views
  that are not known to be over. It does so at every start, since no disk shows that it is the newest.
- The checker remembers every vote across a rollback, and excuses none.

## The vote to finalize

**A forgotten vote to finalize, in a view that no answer shows to be over.** Take four validators: a leader that falls silent,
one that votes for its block, one that times out and votes to skip, and the victim. In one history the victim votes for the block too, alone sees the
notarization, votes to finalize, and is restored from before all this. In another it lost power before it heard anything. Its disk and all
answers are the same in both. In the second, the view can end only if the victim votes to skip it. So it must, and in the first history
that is a contradiction. A fork would also need a
full third that lies or is on old disks, since a finalization and a nullification share a third and one of their signers.

So no rule at the start can help, and the vote itself must wait until any quorum can show that its view is over. **That is done.**

- A validator syncs the notarization and its vote to finalize as before, but sends an *intent* in the vote's place (`engine/intents.rs`). An intent contradicts nothing. It takes
  the vote's road, with its collectors and retries. The sum of a quorum's intents lets the vote leave. So does any certificate of a later view, whose signers had recorded one of this view or a later one.
  Either way an honest validator in every quorum shows V at or above that view.
- A starting validator never votes to skip V or an earlier view. It used to skip a notarized V, in case a power cut had lost the block everywhere. That was a second road to the same contradiction.
- So a notarized block must not be lost. A vote to notarize now waits until its block is synced, which runs beside the sync of the record.

Liars gain nothing new. A quorum of honest validators makes the sum by itself, and whoever could withhold an intent could withhold a vote to finalize. A false intent or sum gets its sender banned, like a false vote.

We had planned to hold the vote back until there is a certificate two views later. We did not build that, since every block would then wait for the next two leaders, and a whole deadline for each
that lies or is down. An intent waits for no leader.

## What is left

**More than `faulty` are lying or on old disks together.** The victim, a third that lies and an honest third go on, while the
other honest third is cut off. The victim is restored, and hears only from the liars, who deny everything, and from those who
were cut off. That looks exactly like an honest network with a third down, in which its votes are needed. No rule can serve both.
So a validator on an old disk still counts among `faulty` until it has passed the views that it forgot.

## Tests

`tests/consensus/old_disks.rs` has four tests that failed before the fix, three of them with a contradiction, and the open case.
Three more there fail without the intents and the two rules beside them. `liars_who_skip_their_views_and_forge_intents_hold_up_no_block_that_is_notarized` has a third of 16 do that.

Two tests had to change. `a_validator_that_alone_saw_a_notarization_and_forgot_it_does_not_skip_the_view` waited for the vote to finalize, which no longer leaves. It now waits until the victim has certified the block,
and still fails on the old code. `a_vote_that_was_set_aside_is_used_without_being_sent_again` lets the first sending of an intent through, as it does that of a vote.
`it_learns_the_newest_genuine_finalization_from_the_answers` now also asserts the two first views.
The planted bug `no-fence-after-a-rollback` now switches off the new rule too, which would hide it. With it planted, the checker
finds a contradiction in the random seeds (seed 24, when we tried).

## Cost

- After any start, a validator helps with no block for two views. If it is needed for a quorum, that costs up to two deadlines.
  After three hours of skipped views, when a deadline is 10 s, the relay chain went on after 21 s instead of 11 s.
  A test in `consensus/leaders` demands one deadline although the next leaders are up, and is expected to fail.
  When all start together, as at founding, the leaders give up those views at once.
- While a third or more are fenced or down, a starting validator stays `starting`.
- Finality takes one more round through the collectors, and no more syncs. Each validator signs once more and checks one more sum in each view. In the gate, a block's mean wait
  rose from 2.53 to 2.73 s when healthy, and from 3.04 to 3.31 s with a quarter down. Messages rose by 11% and 9%. There are two new ones, `Intent` and `Intents`.
- `Shown` has two more fields, and up to two more certificates.

## Why the intents were held back at first

With them, `disputes_one_after_another_do_not_add_up` once waited for 43.9 s, against its limit of 40 s. Other runs gave 26 to 36 s with them, and 30 to 39 s without.
The cause was [in the disputes](bug-23-late-accusations.md#the-joined-disputes-still-ended-one-after-another). Once that was mended, the test's own seed and the next two gave 16.5, 19.0 and 19.3 s with the intents.

With the intents `fixed_seeds_keep_every_promise` failed too, though no promise was broken. It demands that its seeds bring a false dispute, and only seed 7 had brought one.
The simulated liars gave turns at accusing to allies who never accuse. So the one accuser in that seed had every sixth block, in a run of five blocks. Now only accusers take turns, which is harsher
for mixed liars and the same where all accuse. The test and its seeds are unchanged. Adding seeds would have passed too, but is weaker.

## What the seeds found on the way

Seed 157 halted for good, through an older fault. A power cut had kept a finalization in one validator's archive
and in nobody's record. Only the engine spreads finalizations, so the others never learned of it, nor of the new
seed of leaders in its block. The two sides then disagreed on every leader. The importer now hands such a finalization to the engine.
`a_finalization_that_survives_only_in_one_archive_reaches_everybody` fails without that.

## The second reading

**The fix could halt the relay chain for good. That is mended.** A starting validator casts no vote in a view that an answer shows to be over.
But it gave that certificate to its engine only once, and a renewal of the engine or a full inlet lost it. After 256 skipped views the renewal came at once.
A liar who showed a nullification to that validator alone, and then fell silent, left the others one vote short for ever. The bridge now passes such a certificate
in again until the engine has it, and does the same for the archive's finalization. `a_nullification_that_a_liar_shows_only_to_a_starting_validator_reaches_everybody` fails without that.

- Forty restarts in a bare quorum of seven do not add up: blocks are final within 2 s of the last pause. A blackout with one of four fenced ends by itself. Both are tests in `restarts.rs`.
- A liar gains nothing by claiming to be fenced. Whenever that keeps a validator `starting`, the liar could stop the relay chain by not voting.
- Both arguments above hold. The first shows only that no rule at the start can help.
- The two changed tests are as strict as before. The planted bug now breaks two rules, but `a_rolled_back_validator_is_fenced` and `a_rollback_within_one_stalled_view_is_seen` still assert the fence alone.
- The checker also excused a vote to finalize that was sent *after* the rollback, which the old one did not. It no longer does.

**Who found it.** The review of commit 5a09828.

## Two more ideas, neither built

- **Notice a restored file by its inode and birth time, and fence.** That would catch `cp` and `tar`, but no snapshot of a volume. And those numbers change at a remount on some file systems, so one blackout could fence everybody and stop the network for good.
- **Wait some seconds for a quorum that does not count the validator itself.** The attack already needs the two honest thirds to be cut off from each other, and lasts as long as that cut. So this would only slow every restart in an outage.

Among 600, two quorums share 202 validators, so 199 liars and two old disks together still contradict nothing that is final.
