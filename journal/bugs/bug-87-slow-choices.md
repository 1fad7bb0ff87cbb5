# Bug 87: a stranger who writes a choice slowly splits the ceremony

**Fixed.** No wrong genesis resulted, and nothing was lost. But the founders had to begin again, in a folder that the stranger could not write to.

**How it showed.** A tester found it on real processes, while trying to break [bug 61](bug-61-ceremony-strangers.md). The stranger makes two sound choices from the public logs, and writes the last byte of the first 50 ms late.
Two founders of four endorsed each, in four runs of eight.

**The cause.** A founder endorsed the first sound choice that it read, and only ever one. That relies on the folder showing everybody the same files, but a file's owner decides when it is whole, and can change or delete it later.

## The fix

A founder now relies only on files that honest founders have written.

- **They vote before they endorse** (`node/src/ceremony/agreement.rs`). This is Simplex consensus on one value. A round's leader proposes a choice, and the founders vote to notarize it, and then to finalize it, or to skip the round.
  A founder endorses only a finalized choice. It still endorses once at most, so a mistake in the voting could stall a ceremony, but not make a second genesis.
- **Each posts its own copy of every certificate,** since a cheater can show its votes to some and then delete them. That includes the endorsements, so a latecomer and `verify` need none of a cheater's files.
- **Each voter posts one chunk of the choice,** in the erasure code that bundles use, since a leader can delete its choice once it has won. The chunks are read only then.
- **Every file gets a random ending.** The fix of bug 61 took a stranger's true copy of a letter for its delivery, and the stranger could delete that afterwards. This was found by reading.

The numbered choices are gone. Leaders take turns in an order that the plan's fingerprint draws. One who has written nothing is skipped at once.
Otherwise the first round may take 3 s and a millisecond for each pair of founders, the second twice that, and so on. A founder's timer starts once it has a quorum of sound logs itself.

## What failed on the way

A founder signed nothing about a choice until it endorsed one, for good. With a third against them, all honest founders must endorse the same, and the first of them goes by files that a cheater can change afterwards.
So a cure needs votes that can be superseded. These cheaper ways were worked through on paper:

| way | what beats it |
|---|---|
| Reading a choice again, or waiting for an unfinished one | The first helps only those who have not endorsed. The second lets the stranger stall for ever. |
| A founder signs its choice and that choice's number | The stranger reads it while it is being written, takes the number with a copy, and shows the copy only to some. |
| Each founder takes the first quorum of sound logs by the plan's order, and there are no choices | A late log, with no attacker at all. |
| The choices' names come from a secret that the plan gives only to founders | A founder who cheats. It shuts out only those whom the folder's permissions can shut out already. |
| Voting, with a whole copy of the choice from each voter | Nothing, but it takes 23 GB at 600 founders. |

## The tests

`a_stranger_who_writes_a_choice_slowly_does_not_split_the_founders` in `cli/tests/ceremony.rs` is the tester's case on real processes. Before the fix it ended with two endorsements of each choice.
In `node/src/ceremony`, `agreement_tests.rs` plays 450 seeded games with restarts against cheaters who sign anything and choose who sees it, and `cheater_tests.rs` has whole founders and a leader who deletes its files.
Ten rules were switched off in turn, and a test failed for each. The games missed two of them, which therefore have tests of their own.

A tester then attacked 107 ceremonies of 4 to 10 founders, and in each the founders agreed. The tester also found that the test on real processes still wrote files under the old names, which nobody reads any more.
It and two others [were mended](../reviews/changed-tests.md#with-the-fix-of-bug-87).

## The cost

The ceremony's format has version 2, so cards and plans must be made anew. Otherwise a founder could overlook the endorsement in an older notebook. The commands are as they were.

One run each, with everybody present, on eight cores that other work kept busy, in the test profile:

| founders | all told, before and after | CPU for each | folder |
|---|---|---|---|
| 4 | 0.5 s, 0.8 s | 0.04 s, 0.05 s | 0.02 MB, 0.04 MB |
| 16 | 1.5 s, 2.3 s | 0.17 s, 0.20 s | 0.17 MB, 0.31 MB |
| 64 | 37 s, 40 s | 1.4 s, 1.6 s | 2.1 MB, 4.3 MB |

600 founders were not run. The folder should hold 120 MB of chunks and 50 to 80 MB of certificates more. A leader who came and then cheats or stops costs its round, which at 600 founders is six minutes for the first.
Whoever makes the plan can try fingerprints until some twenty cheaters lead first. Their rounds would take about a day at that size, so `attend` may have to be run again.

Whoever can delete or rewrite *honest* founders' files can still stall the ceremony, and [filling the folder](bug-61-ceremony-strangers.md) still slows it.
