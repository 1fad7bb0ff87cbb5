# Bug 50: documents said what was false, or promised less after a failure

**Fixed in part.** The false statements are corrected. Each promise that was weakened is restored or listed as open, and two of those stay open under this number.

**Who found it.** The review of commit 5a09828. A reader who wrote none of the code went through its list again on db2bcde.

## Promises that had been weakened

| the promise | now |
|---|---|
| Any pending block can be accused. | Restored by [bug 23](bug-23-late-accusations.md). |
| No clock deletes a chunk early. | Restored by [bug 1](bug-01-clocks-ahead-at-a-start.md). |
| A chunk stays for 24 hours past its last ruling. | Restored by [bug 10](bug-10-a-day-past-the-ruling.md). |
| A validator with a slow clock still votes. | Restored by [bug 43](bug-43-corrected-clocks.md). The guide had gone on calling it faulty. |
| Under overload chains get equal service. | Restored by [bug 42](bug-42-full-queues.md) for chains whose blocks take equally long. The rest is [bug 45](bug-45-too-little-cpu.md). |
| Zeros or a cut in both files of the record of votes are noticed. | Restored. Other damage is [bug 11](bug-11-record-of-votes.md). |
| The 60 s need nothing but a quorum. | Open: bugs [41](bug-41-costly-blocks.md), [45](bug-45-too-little-cpu.md) and [46](bug-46-the-odds.md). |
| The odds said who can choose the leaders. | The protocol says so again, and it is open as [bug 46](bug-46-the-odds.md). |
| Repair ends. | Open: [bug 90](bug-90-doubt-for-a-day.md). |
| The default fuel needs few checkers. | Open: [bug 41](bug-41-costly-blocks.md). |
| Every dispute ends without a quorum too, and the 60 s hold for a block that an overloaded network refuses. | [No design can promise these.](../../docs/protocol.md#what-no-design-can-avoid) |
| `/readyz` fails when blocks have waited for 30 s. | Withdrawn, since a few chains and liars could then make every validator unready. `waiting_s` gives the figure. |
| Each try at an invalid block costs two backers. | It was false, since tries can share backers. The odds of a try do not rest on it. |
| Lying backers gain a chain nothing. | **Open,** see below. |
| A refusal costs a producer only the first bytes of its bundle. | **Open,** see below. |

## Statements that were false

Fixes made these true: that a gateway never forks (bug 13), that no answer is stale (19 and 62), and that no clock or wiping in turn loses a block (1 to 5).
The protocol now says that a chain's queued blocks wait in turn (39), and that failed views can lengthen the deadline (46). That costly rules delay only their own chain is open as bug 41.
The record of the 60 s now includes the attacks on real processes, and its figures name their commits. The README has the one list of [known issues](../../docs/known-issues.md).

## The switches

The patch that switches each mechanism off no longer applied, so nobody could check [the table](../../experiments/mechanisms/mechanisms.md). It is ported, and 15 rows have a new switch. The replay found that four tests no longer missed their mechanism.

- The test of `parents_first` passed without it. The row has a new test, which tries several orders of senders.
- Three mechanisms for clocks are now covered for by a newer one. Their rows switch both off.

All 350 rows with a switch then held. Another 46 have none. `the_switches_of_the_mechanisms_still_find_their_lines` in `sim/experiments` keeps the patch from going stale again.

## What is left

- Since [the shortage rule](../decisions/capacity/shortage.md), the relay chain enforces the same turns as honest backers. But a chain with two lying backers can first use up its credit, once.
  `under_overload_lying_backers_gain_a_chain_nothing` in `relay/admission` is expected to fail: such a chain may bring four blocks where an honest one may bring none.
- A warm connection sends its bundle unasked, so a refusal there can cost 5 MiB. The connection then stays cold for 15 s, but only until that backer saves one of the chain's blocks. It costs only the producer's upload, and no test is marked for it.

No fix was tried for either. Neither loses data or gives a wrong answer.
