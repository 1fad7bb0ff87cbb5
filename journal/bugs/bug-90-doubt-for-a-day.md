# Bug 90: one silent liar can keep repair in doubt for a day

**Fixed in part.** Nothing is lost, and the count is true. But the operator may not replace the next disk meanwhile.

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

**What is left.** Backers that lie, or that all crash or are cut off in the middle, still leave a block half spread. `a_silent_liar_and_a_half_spread_block_do_not_keep_repair_from_ending` in `sim/repair` shows it, and is expected to fail.

No rule of repair can end that doubt. Say that `data_chunks` − 1 validators give their chunks, one is silent, and the rest deny the block. Either the silent one lies and the block was never saved, or it is
an honest holder behind a slow link, and `faulty` of the deniers signed and lie. The messages are the same, and in the second case "done" lets the operator destroy a saved block.
What would tell them apart is a second round, in which two thirds store the certificate before any client is told "saved". A block whose certificate none of two thirds can show could then be given up.
That doubles the signatures and syncs of saving, and changes the proof that clients check. It has not been tried, since the bug costs only time.

## With held records

[Only a block with a record can now leave a doubt](../decisions/storage/ticks-and-records.md), and that takes the votes of a third and one.
It counts as missing after every start, since leaving plain restarts out [lost blocks](bug-1009-old-copy-asks-for-lists.md). That has no fix: with the liars silent, a saved block whose holders are slow looks the same.

Such a doubt keeps a restarted validator [from being ready](bug-207-ready-is-not-repaired.md) for 30 s only.

## A second round

The relay chain already is one: two thirds store a block's certificate when they include it. So [the try](../../experiments/doubts-and-outages/tries.patch) stops counting a block that is not included and that too few hold.
Repair then said "done" without a saved block's chunk, in all four tests with a slow or paused holder that were run. It was not kept. No round of new signatures was built.
A block is saved once two thirds have stored its chunk, whatever comes after. So any second round ends the doubt only by weakening that promise.

## Two more ideas

Both fail on paper, and neither was built.

- **To take a disabled validator's silence for a denial.** It may be an honest holder by now (R9), and nobody is disabled for withholding.
- **To ask whether the new disk itself had signed.** Only the backers know. One that says no may lie, and the other may be the silent one.
