# Bug 87: a stranger who writes a choice slowly splits the ceremony

**Open.** No wrong genesis results, and nothing is lost. The founders must begin again, in a folder that the stranger cannot write to.

**How it shows.** A tester found it on real processes, while trying to break [bug 61](bug-61-ceremony-strangers.md). The stranger makes two sound choices from the public logs, and writes the last byte of the first 50 ms late.
Two founders of four endorsed each, in four runs of eight.

**The cause.** A founder endorses the first sound choice that it reads, and only ever one. That relies on the folder showing everybody the same files, but a file's owner decides when it is whole.

**What was considered.** No fix was built. Reading a choice again helps only those who have not endorsed yet. Waiting for an unfinished choice lets the stranger stall for ever.
Signed choices shut out strangers, but not a founder who cheats. The cure is rounds of voting among the founders, which [the design](ceremony.md) left out.

**Why today's letters cannot cure it.** A founder signs nothing about a choice until it endorses one, for good. With a third against them, all honest founders must endorse the same.
One of them is the first, and goes by files that a cheater may have made, and can change afterwards. The cheater shows it one sound choice, and before its endorsement appears shows a second founder another.
Neither can wait for the other, who may be absent. If founders take turns to go first, the cheater endorses both choices in its own turn. So a cure needs votes that can be superseded, which are new kinds of letter.

Three cheaper ways were worked through on paper, and each can still be split:

| way | what beats it |
|---|---|
| A founder signs its choice and that choice's number | The stranger reads it while it is being written, takes the number with a copy, and shows the copy only to some. |
| Each founder takes the first quorum of sound logs by the plan's order, and there are no choices | A late log, with no attacker at all. |
| The choices' names come from a secret that the plan gives only to founders | A founder who cheats. It shuts out only those whom the folder's permissions can shut out already. |

**What is left to try.** Rounds as in Simplex, before the endorsement: a leader's signed choice, votes for it, votes to skip or to finalize, and a copy of each certificate from whoever relies on it, since a cheater can withdraw its votes.
The single endorsement would stay, so a mistake there could not make a second genesis. The test below would have to give way to one on whole founders.

**The test.** `a_choice_that_is_written_slowly_is_the_same_for_all` in `cli/tests/ceremony.rs` is expected to fail.
