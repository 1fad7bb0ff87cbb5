# Bug 85: data outlives its retention after an outage or a new disk

**Open,** and fixed in part. It is a cost of the fix of [bug 1](bug-01-clocks-ahead-at-a-start.md), which lost data and so was worse.

**How it shows.** Promise P41 says that once its retention is over, a bundle gets 410 and its space is freed. No data is lost, and every bundle that is served is the right one, but the promise broke in five ways, and still does in the first, second and fourth.

- Time switched off ages nothing. After 52 hours with everything off, a bundle gets 200, and will for another day.
- A restored chunk gets a whole life, so it stays for up to 25 hours after the others.
- A new disk takes every ruling for new. So a bundle lived for as long as all disks went on being replaced: with a retention of 24 s, one was served after 327 s. **The answer is [fixed](#ages-that-peers-vouch-for),** but the space is not freed.
- While the last holder of a block that was only saved has yet to prune, and a third are silent, the answer is "try again". It used to be "expired" or "unknown".
- A pruned chunk stayed in the 6 MB cache of `availability/serving.rs` until newer ones pushed it out. So an idle network could still rebuild a block that has no final ruling. **Fixed:** a cached chunk is served only while it is on the disk or being written.
  `a_pruned_chunk_is_not_served_from_the_cache` fails without that. Whole bundles stay in their own cache, but only checkers of pending blocks ask for those.

**Who found it.** A tester of the promises, and a second reader who saw that the tests which had demanded these things had been rewritten to demand less.

**The cause.** Ages went by each disk's running time, and by nothing else.

**Why an outage cannot be told from clocks that are ahead.** Take two runs that are the same until all validators stop. In the first they start two days later, with right clocks. In the second they start
a minute later, with clocks that are two days ahead. The monotonic clock does not outlive a restart of the machine, and relay time follows the wall clocks. So every validator has the same disk, reads the same
clocks and gets the same messages in both runs, and must do the same. P41 demands that it deletes in the first, and P2 and P63 that it does not in the second. Only a source of time that is trusted more than
the wall clocks can separate them. The argument holds when most validators were off. It does not cover a single holder that was off, or new disks.

**Why a restored chunk of a block that was only saved cannot always go with the others.** Take 3f + 1 validators: one that restores, and three groups of f, called A, B and C. All hold a block that was saved at hour 0.

- In the first run A lie. The block is saved again at hour 12, by A, B and the one, and C miss that. B are then cut off. At hour 13 the one gets a new disk and restores its chunk, while A act as if they knew only the first saving.
  At hour 26 C have pruned and A withhold theirs. The f chunks of B are one too few, so P2 and P60 demand that the restored chunk stays.
- In the second run B are the liars, and are silent. There was no second saving, so P41 demands that the chunk is gone at hour 26.

The new disk gets the same messages in both, whatever the protocol lets it ask. It must keep the chunk, and for a whole life, since the second saving may have been just before the loss. The same holds for an orphan.
Only putting every saving on the relay chain would change that. The three tests of this have no silent validators, so a rule that shortens the life when *all* peers vouch for it could pass them. It would not keep the promise.

**Why final blocks on new disks need a new message.** Replace all disks after 20 hours in one run, and after a minute in which all clocks jumped by 20 hours in another. Only the old disks' monotonic clocks tell the two apart.
Nothing that they sent gave an age, except "this proof has had its life", which takes 48 hours on one disk. So without a new message a new disk must do the same in both, and P63 forbids counting the 20 hours.

## Ages that peers vouch for

**The fix.** After each start a validator asks every peer, for each half hour of age, for a height that has been final at least so long (`AskAges` and `Ages`, in `validator/src/ages/hearsay.rs`).
It believes what a third and one reach, and passes that on with the time that has gone by. It calls a final block's bundle expired if its ruling is a retention time old by that word, *and* by relay time.
So neither a new disk nor one that was switched off serves a bundle for longer than its peers do. Nothing else uses that word: not pruning, not repair, and not the life of a proof.

**Why it ends no day early.** A false "expired" would be far worse than this bug, so these attacks were examined.

| attack | why it fails | the test |
|---|---|---|
| A third lie, the wall clocks are ahead, and disks are replaced in any order | Of a third and one who reach a height, one is honest. Each peer counts once. A new disk says zero until it has heard better. | `liars_wrong_clocks_and_new_disks_end_no_day_early`, `a_third_is_not_believed_however_often_it_speaks` |
| Ages go round in circles | Each validator adds only the time since it heard an age, and rounds down. So an honest age is a sum of spans that do not overlap, each measured by an honest monotonic clock. A late answer only loses time. | `no_age_grows_by_being_passed_on` |
| An old copy of a disk | Its milestones and its running time come from one record, so its ages are too small. What it heard is not saved. | that one, and `old_copies_of_the_disks_vouch_for_no_more_than_the_truth` |
| A block is included long after it was saved | The age counts from its ruling. | `a_block_that_is_included_late_lasts_a_day_from_then_on_new_disks` |
| A block is saved again | Only final blocks are refused, and a validator that has run all along refuses those by the same rule. | `an_orphan_that_is_saved_again_lasts_a_day_from_then` |
| A monotonic clock stops in a suspended machine, or catches up afterwards | Neither makes it faster than true time. | |
| A monotonic clock runs fast | Up to 1% is within the margin, and the gains of several clocks do not multiply. Beyond that its validator deletes early, and is one of the faulty. If it is one too many, relay time still has to agree. | `one_false_age_too_many_ends_no_day_while_relay_time_is_right` |
| All of that at once: more than a third false, and relay time ahead | The answer is then wrong, as that third and one could already make it for a client. But every chunk is restored and kept, and a restart of all validators forgets the lie. | `false_ages_that_are_believed_keep_no_chunk_from_being_restored` |
| Floods | A question costs its sender a second of its budget for lookups, and a peer's answers after the first are dropped. | `a_peer_has_a_budget_of_questions_about_ages` |

**What was wrong in the first trial.** It was meant to change only the answer, but a second reader found three faults.

- Repair asked the same function, so peers' word decided whether a new disk restored a chunk. A false age would have lost data.
- Nothing had to agree with that word. The liars and one runaway clock, or another [bug 129](bug-129-running-time-jumps.md), would have misled every validator that started, and those would have passed it on.
- Each new answer dated all earlier ones anew. A liar that answered after 23 hours took those hours off every age (`a_liars_late_answer_makes_nothing_younger`).

**What it cost.** Two new messages. A start at 600 validators sends 599 of one byte, and gets and keeps 240 kB. Silent peers are asked again, some 40 times in the first day. A start at genesis asks nothing.

**What it does not cure.** `replacing_the_disks_again_and_again_keeps_no_bundle_alive` now passes, and so does `a_holder_that_was_switched_off_calls_a_bundle_expired_with_the_others`. But:

- Space is freed no sooner. While all disks go on being replaced within a day, their chunks are restored, and within two days their proofs.
- An age loses up to half an hour each time that it is passed on. If all validators restart at once, they know only what their own disks have seen.
- Relay time that got ahead runs slow until the clocks have caught up, which makes that answer later.

**Left to try.**

- Restore and prune by vouched ages too. That would free a final block's chunks on time, but turns a false age from a wrong answer into lost data.
- Let the operator vouch for the length of an outage, or take it from a signed time service.

**The tests** are in `sim/tests/retention/kept_too_long.rs`. They keep the old demands, and all but one are expected to fail. So is the case `expiry_after_an_outage` of `testing/promises/cases.py`, on real processes.

## With the relay chain's clock

[Chunks now go by the floor](../decisions/storage/ticks-and-records.md), which also replaced the ages that peers vouched for. A restored chunk goes with the others, and so does one on a disk that was switched off.
Three of the tests that were expected to fail now hold as part of `retention.rs`, and a fourth in a new form.

What is left has no fix: a time in which nearly all are switched off looks exactly like clocks that jumped. Restored proofs now go with the others too (`replacing_disks_in_turn_keeps_the_proofs_that_outlive_their_chunks_and_no_older_one`).

## Going by those that ran on

That argument needs nearly all to be off. If a third and one run on, one honest monotonic clock has seen the outage. [The try](../../experiments/doubts-and-outages/tries.patch) lets so many move the relay chain's clock.
`one_false_age_too_many_ends_no_day…` then failed, and passed without it. The liars and one runaway clock could end every day, where it now takes a quorum, so it was not kept.
Its gain was not shown either: a simulated outage of half for 26 hours did not end in three minutes.

## The kernel's clock

The argument also needs the machines to restart, since the monotonic clock outlives a process. In [the try](../../experiments/doubts-and-outages/boot-clock-and-connections.patch), a validator notes the boot's id and the uptime at which it first saw the relay chain's clock, and counts from there after a restart.

Four real validators with a retention of 80 s were killed for 100 s, just after a block became final. Its bundle expired 109 s after their start in two runs, and 89 s after it without the patch.
The likely reason is that a step covers only the votes that had lapsed before it, so the last blocks before a stop get a whole life after it. Older blocks should gain, which we did not measure.
`start_ahead` and `jump_then_wipe` held, and `expiry_after_an_outage` still failed. It was not kept: it cannot help after a loss of power, and a mistake in it would delete data.
