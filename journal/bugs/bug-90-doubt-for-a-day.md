# Bug 90: one silent liar can keep repair in doubt for a day

**Fixed where it can be.** A restart [now remembers](#waivers) what it never signed for. On a new disk or an old copy the doubt [cannot be ended](#why-the-rest-has-no-fix). Nothing is lost, and the count is never too low.

**How it shows.** A tester found it with `testing/promises/check.py storm --seed 1` on f3f20d8, once. One of seven validators withheld its chunks. A wiped validator stayed at `chunks_missing` 1 or 2 for the last six minutes of the run.
After a plain restart of everybody, so did validators that had lost nothing.

It also failed a run of CI on 125200a. In the short form of `testing/outside`, a wiped validator and then four restarted ones stayed in doubt. The wiped one could deny nothing, so a gateway among liars could not either.

**The cause** is a block that was spread only in part, and that can be neither rebuilt nor denied while a liar is silent. Such a block looks like a saved one whose other holders are slow.

Honest backers made such blocks. They split the holders between them, and give out their shares while the rules run. One that found the block invalid dropped it at once, and so never covered for a backer that was slow or
cut off. In that check a producer hands in invalid blocks while validators are paused and cut off. CI kept no record, so this cause is inferred: five of the eight honest validators were in doubt, as they are if three hold such a block.
It did not come again in 35 runs on the old code. With the first backer paused by hand, six of ten real processes held an invalid block, and a wiped one was still in doubt after 90 s. With the fix nine held it, and the repair took 13 s.

**The fix.** A backer that gives up a block, or sees a rival become final, first sends the chunks that nobody has voted for. And a holder that serves a wrong chunk counts as denying the block, which a liar could have done anyway.

**The tests.** Both in `sim/tests/durability/half_spread.rs` fail without the fix.

**What it cost.** Each backer of a refused block may send all of its chunks, and not only its share. A producer could already make it do so, by naming no other backer.

**What is left.** Backers that lie, or that all crash or are cut off in the middle, still leave a block half spread. `a_silent_holder_keeps_an_old_copy_and_a_new_disk_in_doubt_until_it_answers` in `sim/repair` shows it.

No rule of repair can end that doubt. Say that `data_chunks` − 1 validators give their chunks, one is silent, and the rest deny the block. Either the silent one lies and the block was never saved, or it is
an honest holder behind a slow link, and `faulty` of the deniers signed and lie. The messages are the same, and in the second case "done" lets the operator destroy a saved block.
What would tell them apart is a second round, in which two thirds store the certificate before any client is told "saved". A block whose certificate none of two thirds can show could then be given up.
That doubles the signatures and syncs of saving, and changes the proof that clients check. It has not been tried, since the bug costs only time.

## With held records

[Only a block with a record can now leave a doubt](../decisions/storage/ticks-and-records.md), and that takes the votes of a third and one.
It then counted as missing after every start, since leaving plain restarts out [lost blocks](bug-1009-old-copy-asks-for-lists.md).

Such a doubt keeps a restarted validator [from being ready](bug-207-ready-is-not-repaired.md) for 30 s only.

## A second round

The relay chain already is one: two thirds store a block's certificate when they include it. So [the try](../../experiments/doubts-and-outages/tries.patch) stops counting a block that is not included and that too few hold.
Repair then said "done" without a saved block's chunk, in all four tests with a slow or paused holder that were run. It was not kept. No round of new signatures was built.
A block is saved once two thirds have stored its chunk, whatever comes after. So any second round ends the doubt only by weakening that promise.

## Two more ideas

Both fail on paper, and neither was built.

- **To take a disabled validator's silence for a denial.** It may be an honest holder by now (R9), and nobody is disabled for withholding.
- **To ask whether the new disk itself had signed.** Only the backers know. One that says no may lie, and the other may be the silent one.

## Waivers

A running validator knew that it had not signed for such a block, and said `chunks_missing` 0. A restart threw that knowledge away, and so gave a wrong answer for up to a day.
It now writes a *waiver* for each held record that is later than its start, has lapsed, and whose chunk its intact disk lacks. The next start still tries to restore the block, but does not count it.

A mark that says "all was checked up to this tick" had been rejected, because it vouches for files that may since have been replaced. A waiver vouches for no file. It states one fact about the validator's past, which stays true on any disk.
A copy from before the block has no waiver, and stays in doubt. A later saving of the same block gets another record, or is listed. The key names the validator, so a peer's folder waives nothing.

`a_restart_forgets_no_half_spread_block_that_the_validator_never_signed_for` failed before. The cost is one empty entry for each such record, beside the pages, which goes with them.
A block whose record came while the validator was down, or in the minute before or after, has no waiver.

## Why the rest has no fix

Let n be the size, f `faulty`, and k the chunks that rebuild a bundle. With f silent, n − f answer. The block can be rebuilt if k of them give chunks, and is disproved if more than 2f deny it.
One of the two always holds only if k ≤ n − 3f, which is 1: every validator would store whole bundles. For any larger k, a lying backer can give chunks to just k − 1 honest validators.
The asker then hears exactly what it would of a saved block with one slow holder, where "done" would let the operator destroy the last margin.

Peers could keep a validator's signed waivers for its next disk. We did not build that, since the backer can make the victim one of its k − 1, and a holder has nothing to waive.
So `chunks_missing` counts what the validator *may* owe, `inventories_in_doubt` says how much of it is doubt, and `lattice doctor` no longer promises that it will be restored.
