# Bug 197: a gateway on an old disk handed in a sibling of its own saved block

**Fixed,** by [the last section](#saved-at-inclusion). The others describe the code of their time. It was found by a tester of the clients, on real processes. It is one more road of [bug 13](bug-13-gateway-lost-disk.md).

**How it showed.** A block got 200, and the gateway crashed before the upload. It was started on an empty disk, and had another block saved in that place.
Started again on its first disk, it handed the old block in at once, and never offered the saved one. After a restart of the validators the old block became final, and the saved one lost.

**The cause.** A start resumed its deliveries before it had read the lists of held blocks. And it looked in those only for children of its newest block, never for siblings of a queued one.

**The fix,** in `gateway/src/recover/rivals.rs`. Nothing is handed in until the lists are in. A queued block that is not included is then compared with its listed siblings.
Lists are counted as for a retired key's block, since a liar that has seen a header can list it. A sibling counts if it may be saved by that count, the chain's rules allow it, and this disk does not know it as dead.

| the queued block | what the gateway does |
|---|---|
| has no such sibling, or more list it than can be liars | It hands the block in, as before. |
| is listed by so few that they may be liars, or its only holders | It waits for more lists. |
| is listed by too few to be saved | It rebuilds and runs the siblings. If one is valid, the queued block and its descendants end as `dropped`, and the sibling is taken up like any block that the disk lacks. If all are unsaved or invalid, it hands the block in. In doubt it waits. |

`dropped` claims nothing, which is all that is known: a backer may still have the block. Dropping it at the mere sight of a sibling would be simpler, but then a failed post from long ago could cost an intact disk its queue.

**The tests.** `gateway/tests/gateway/rivals.rs`, with scripted validators. Four fail without the fix, and the fifth guards against dropping too much. One test of bug 13 [was replaced](../reviews/changed-tests.md#with-bug-197).

**What it cost.**

- After a restart, queued blocks wait for four relay blocks and for the lists of a quorum with whole disks. Whatever [holds up a start](../../docs/running-a-gateway.md#a-gateway-that-waits) now holds them up too.
- A sibling in doubt is a new reason for that wait. It ends with the silent validators' return, or with `--force-block`. Posting the sibling again does not end it.
- An intact disk looks like an old one. So it too drops a block that had not been spread, if a valid sibling that it had dropped or forced its way past is still held.

**What is left.** If both siblings are widely held, the lists cannot tell which was called saved, and the queued one goes on. That takes `--force-block`, a second gateway, a dropped block that was replaced,
or a queued block whose holders were all missing from the lists of the run on the other disk, or lied in them. Waiting there would stop a gateway at each restart after a forced block.
`a_widely_held_queued_block_gives_way_to_its_saved_sibling` shows it, and is expected to fail. Both blocks stay fetchable, and one of them must lose whatever the gateway does.

## Holes in that fix

A second tester showed the first on five real processes, and found the others by reading. Each test failed before its fix.

- **Among 3k + 2 validators, more listers than can be liars are still too few to rebuild a block.** So a half-spread block passed for widely held, and beat its saved sibling. It now takes `data_chunks` listers too (`a_queued_block_with_too_few_chunks_does_not_pass_for_widely_held`).
- **The wait for a sibling went by the terms from before it.** If that number became final meanwhile, its rules were gone and the start hung, or a queued block that was final could be dropped.
  Each try now asks for the terms again (`the_wait_for_a_sibling_ends_when_its_number_is_final`).

## Saved at inclusion

**The guess that it needs a liar or a forced block was wrong.** A tester had X saved, dropped by a change of key that was undone, and replaced by Y, which was saved too. After a restart X became final, on an old disk (2 of 2) and on an empty one (3 of 4).
Once in seven runs, kills and two alternating disks sufficed. In that record a backer had a block stored on top of a branch that then lost, so `saved` was false even of a block without a sibling.

**The cause** is the word. Holders sign for any block that is backed, so a certificate says that the bytes last, and nothing about the block's place. No rule at a gateway can choose between two certificates.

| option | |
|---|---|
| Count the lists more finely | Three tries above. The lists are the same whichever sibling was called saved. |
| Holders sign for one child of a parent | Two siblings could each get half the votes, and stop the chain. A failed block would take the place too. |
| The relay chain queues one child, and calls it saved | A queued block can outlive its backers' standing while it bars its siblings. |
| **Say `saved` at inclusion** | Chosen. The relay chain takes one child already. |

Validators, gateways and `submit --backers` now call a stored block `backed`, and the library reports `Progress::Stored`. A child is still handed in on its parent's certificate, so finality comes no later.
`wait=saved` takes longer by the wait for inclusion, and by all of the wait for the chain's rate.

**Deleted:** the contests between queued blocks and their siblings, the counting of lists for a retired key's block and the wait for it, and the choice between two queued siblings by what is held. A queue is handed in from the first moment of a start again.

**Kept:** a start still takes up stored blocks of a present producer. Deleting that too would remove 250 more lines, `--force-block` and the validators' lists, and no saved block could lose.
But validators give a half-spread block's status for a day. A producer that polls such a block after its gateway lost the disk would never learn that it must post it again.

**The tests.** `a_stored_block_is_called_saved_only_once_it_is_included` and `a_backer_calls_no_block_saved_before_it_is_included` fail without the fix. So do the cases `sibling_old_disk` and `sibling_empty_disk` of `testing/promises`, on real processes.
The tests of the deleted rules [were replaced](../reviews/changed-tests.md#saved-at-inclusion).
