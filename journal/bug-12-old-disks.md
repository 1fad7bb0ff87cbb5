# Bug 12: a validator on an old disk could contradict its own vote

**Fixed in part.** Two cases are left. Each has a test that is expected to fail, and the reasons are below.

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
- The checker remembers every vote across a rollback, and excuses only the first case below.

## What is left

**1. A forgotten vote to finalize, in a view that no answer shows to be over.** Take four validators: a leader that falls silent,
one that votes for its block, one that times out and votes to skip, and the victim. In one history the victim votes for the block too, alone sees the
notarization, votes to finalize, and is restored from before all this. In another it lost power before it heard anything. Its disk and all
answers are the same in both. In the second, the view can end only if the victim votes to skip it. So it must, and in the first history
that is a contradiction. A fork would also need a
full third that lies or is on old disks, since a finalization and a nullification share a third and one of their signers.

The same can happen in a view that an answer shows to be notarized, since a starting validator still skips that if it cannot get the block.

So the vote itself must wait until any quorum can show that its view is over. [That is built and works](#the-fix-that-was-tried), but one fault test broke its limit with it.

**2. More than `faulty` are lying or on old disks together.** The victim, a third that lies and an honest third go on, while the
other honest third is cut off. The victim is restored, and hears only from the liars, who deny everything, and from those who
were cut off. That looks exactly like an honest network with a third down, in which its votes are needed. No rule can serve both.
So a validator on an old disk still counts among `faulty` until it has passed the views that it forgot.

## The fix that was tried

We had planned to hold the vote back until there is a certificate two views later. Every block would then wait for the next two leaders, and a whole deadline for each
that lies or is down. [The patch](../experiments/intents/README.md) does better, and waits for no leader.

- A validator syncs the notarization and its vote to finalize as before, but sends an *intent* in the vote's place, which contradicts nothing. It takes the vote's road, with its collectors and retries.
  The sum of a quorum's intents lets the vote leave. So does any certificate of a later view. Either way an honest validator in every quorum then shows V at or above that view.
- A starting validator never votes to skip V or an earlier view.
- So a notarized block must not be lost, and a vote to notarize waits until its block is synced. That runs beside the sync of the record.

With it the victim of case 1 contradicts nothing, and the random seeds pass with a checker that excuses no vote. So do all tests of `consensus`, of which the patch changes two.
When a third of 16 skip their views and forge intents, every notarized block is final within half a deadline.

| | without | with |
|---|---|---|
| the gate's mean wait, healthy | 2.53 s | 2.73 s |
| the same, with a quarter down | 3.04 s | 3.31 s |
| the gate's messages, healthy | 54.6 | 60.8 |
| the longest wait in `disputes_one_after_another_do_not_add_up`, whose limit is 40 s | 30.0 s | **43.9 s** |
| the same with `SEED=2` | 38.7 s | 25.8 s |
| the same with `SEED=3` | 34.6 s | 27.1 s |
| the test's own seed, on a later commit | not run | 35.6 s |

The gate's figures without it are the recorded ones, from an earlier commit. In the last test a chain makes a block every second while liars skip their views and dispute its blocks. The chain reached its limit of 16 open blocks, and the slowest block had
waited 16 s before it was taken. Those are all the runs. They suggest that luck decides, and not the extra round: the test is near its limit with or without the patch.
But nothing was mended between the run that failed and the later one that passed, so we did not take that for a pass.
The other 17 long tests in `stalls` passed. `late_scenarios` was not run.

**What is left to try:** shorten the chain's wait for its disputes (see [bug 23](bug-23-late-accusations.md)) until that test has room on every seed, and then apply the patch.

## Tests

`tests/consensus/old_disks.rs` has four tests that failed before the fix, three of them with a contradiction, and the two open cases.
`it_learns_the_newest_genuine_finalization_from_the_answers` now also asserts the two first views.
The planted bug `no-fence-after-a-rollback` now switches off the new rule too, which would hide it. With it planted, the checker
finds a contradiction in the random seeds (seed 24, when we tried).

## Cost

- After any start, a validator helps with no block for two views. If it is needed for a quorum, that costs up to two deadlines.
  After three hours of skipped views, when a deadline is 10 s, the relay chain went on after 21 s instead of 11 s.
  When all start together, as at founding, the leaders give up those views at once.
- While a third or more are fenced or down, a starting validator stays `starting`.
- `Shown` has two more fields, and up to two more certificates.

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
- Both arguments under "What is left" hold. The first shows only that no rule at the start can help.
- The two changed tests are as strict as before. The planted bug now breaks two rules, but `a_rolled_back_validator_is_fenced` and `a_rollback_within_one_stalled_view_is_seen` still assert the fence alone.
- The checker also excused a vote to finalize that was sent *after* the rollback, which the old one did not. It no longer does.
