# Bug 13: a wiped or rolled-back gateway signed a sibling of its own saved block

**Fixed,** in several steps. The last two are [lists that forget nothing](#the-lists-forget-nothing) and [the wait for a dropped block](#a-dropped-block-is-waited-for-after-all). Earlier sections describe the code of their time.

**How it showed.** By reading, and then in the tests below. A gateway that had reported a block as saved lost its disk before the
block was included. It started from the included tip, and signed another child of it. Only one of the two can be final.

**Cause.** A saved block that is not included is in no state, and validators gave it only by its id.

**Fix.** A validator remembers the last 64 headers of each chain whose chunks it took (`validator/src/held.rs`), and lists them at
`/v1/chains/{name}/held`. After a restart it reads them back from its newest chunks. A gateway cannot tell an old disk from a
good one, so at every start it asks a quorum. Two thirds signed for a saved block, so an honest one of them is in that quorum. Headers carry a
producer's signature, so liars can add only what a producer signed. While one of them is a child of its newest block, the gateway is not ready
(`gateway/src/recover.rs`). It has the bundle rebuilt, runs the rules, and puts the block back in its queue. A block that is proven unsaved, or is invalid, is passed over.
This also covers a final block that the third and one who gave the tip had not seen yet.

**In doubt, it waits.** Take four validators. A holds a chunk, B lacks it, C says that it lacks it, and D is silent. Either C lies and D is slow, and A, C and D saved the block.
Or D lies, and only A ever had it. The gateway sees the same in both cases. At first it went on after 30 s. But a fault may cost time and never a right answer, so now it waits
until the block is rebuilt, denied or posted again. Its 503 names the block. [An operator](../../docs/running-a-gateway.md#a-gateway-that-waits) can take the risk for one number, with `--force-block`.

**A list must leave out no saved block.** Three roads to that were closed last.

- A restarted validator read back only 4,096 chunks of blocks that are not final, and hostile chains can have that many stored in minutes. Now it reads them all.
  An index on disk would be quicker, but needs a second synced write before every availability vote.
- A validator on a new disk gave its list before repair had ended. Now a disk that is not whole gives none.
- Repair writes old blocks after new ones, so after a restart 64 old blocks of the same chain hid the saved one. Now headers whose numbers are final make room first.

**What cannot be fixed.**

- *A block that a retired key signed first.* Key A has a block spread, A is retired, and the gateway has the same block saved under key B. Availability votes name only the id, so with two lying backers
  no honest validator ever sees B's signature. After the loss of its disk the gateway then sees just what it would see if a thief of A had made the block. It must not adopt a thief's block.
  So it [waits](#the-retired-key-once-more), and cannot go on by itself.
- *A block that got 200 and had not left the machine.* The lost disk had its only trace. It was never called saved.

In both cases only one sibling becomes final, and a saved one can be fetched for its 24 hours.

**Tests.** `gateway/tests/gateway/lost_disks.rs`. The first has 600 validators, of whom 399 list nothing, and failed before the fix. The last four are about the retired key.
The test with holders out of reach was replaced, since it demanded an answer while they never came back. It now demands 503 for 50 s, and then the saved block as the parent.
`cli/tests/lost_gateway.rs` has real processes: a block is saved and cannot be included, and the gateway and every validator are killed. The lists are tested in `validator/src/held/tests.rs` and `sim/repair`.

**Cost.** A new route, and about 30 kB of each validator's memory for each chain. A gateway starts only once a quorum with whole disks has answered, where any third and one sufficed.
So validators in repair count with those that are down. If a block was half spread when the disk was lost, silent validators can hold the gateway up until its chunks expire, or an operator acts.
A validator's first list after a start waits for the reading of its chunks that are not final. That is next to nothing as a rule, and at most about 22 GB if 59 chains of the brief's load have filled a day with them.

## The second reading

Three roads to a sibling needed no liar. Each has a test that failed first.

- **An outage used up the patience.** The 30 s ran while the network was stalled or the gateway cut off, so it gave up a block that everybody held. Now there is
  no such limit (`an_outage_does_not_make_a_wiped_gateway_give_up_a_saved_block`).
- **Other chains' final blocks hid a saved one** from a restarted validator: among four validators, a hundred large blocks sufficed. Final blocks now have a budget of their own, and the whole index is walked.
  That costs up to 256 MiB more of reading, once after a start. The test is in `validator/src/held/tests.rs`.
- **A chunk that repair restored was not listed.** Every chunk of a block that is not final is now noted where it is stored. So a replayed final block displaces nothing either.

These held, by reading. A replayed header is passed over unless it is a child of the newest block, and valid. A loser that is alive on an old disk ends first, and the saved block is then rebuilt. That was wrong of one that has not lost yet: see [bug 197](bug-197-a-queued-sibling.md).
A stranger can cause the reading of old chunks only once, and later answers come from memory. A gateway starts whenever a quorum answers, so liars can hold it up only if they could stop the relay chain too.
But with 199 of them silent, it needs the API of every honest validator. The three scripted validators only gained an answer for the new route, and assert what they did.

## A race that a tester found

A wiped gateway's saved block was included while a post was being encoded, and the post was then signed on the old parent. Looks at the chain take no lock, so the parent
is now checked once more before the block is written down or given out. `it_gives_out_no_sibling_of_a_block_that_was_included_during_the_post` failed before. Such a post gets 503.

## Failed blocks pushed a saved one out of the lists

A tester found it on real processes, with no liar. Block 65 was saved and waited for its chain's rate. Then 120 posts on top of it failed for a wrong head, but their chunks had been spread.
If no number was final, a full list dropped its oldest header. That was the saved one, so a wiped gateway signed its sibling.

Now the number with the most headers makes room. At most 16 numbers are open, so each keeps four headers at least. The middle one goes: a gateway's good try at a number is its last,
but repair may write it first. The reading after a restart goes by the same rule. The three tests with `Step::Failed` in `validator/src/held/tests.rs` failed before, and the tester's case now gives 409.

A list is still bounded. A saved header can be lost if at least two failed siblings of its own number reach a holder before it and two after it, while the list is full of open numbers.
A gateway signs none after it, so that takes chunks that are delayed or replayed, and more than 64 blocks that are not final. No test shows this.

## The retired key, once more

The proof above shows that the gateway may not *adopt* such a block. It can still *wait* for it, which is right whoever made it, and now does (`gateway/src/recover/retired.rs`).

A first design on paper needed the chain's former keys from the validators, and a budget for each lister, since a liar can sign any number of headers with a key of its own. But the key need not be known.
A saved block has at least `data_chunks` honest holders, and each lists it. So the gateway counts the lists that name a block under any key that is no producer's:

- Once too few validators are left to make up that number, the block is not saved. A liar's inventions end here, with no signature checked and no bundle fetched.
- Once more list it than the relay chain tolerates liars, it is rebuilt and run. If it is unsaved or invalid, it is passed over. Otherwise the gateway is not ready, and its 503 names the block.
- In between, the gateway waits for more lists than a quorum.

Posting the same bundle ends the wait. The gateway then makes the block anew under its own key, and takes it only if the id is the same.

**Tests.** `a_wiped_gateway_signs_no_sibling_of_a_block_that_a_retired_key_signed_first` and `one_list_with_a_retired_keys_block_makes_a_gateway_wait_for_more` failed before. Two more show that inventions and invalid blocks hold nobody up.
Their validators are scripted. A tester then played the case on real processes. Commit d751eaf signed a sibling. With the fix the answer was 503, and posting the bundle again gave the same id.

**Cost.** Retiring a key no longer always frees a chain by itself. If that key left a valid child of the tip saved and not included, a gateway that starts without a record of that block waits.
It needs the same bundle or `--force-block`, once, or the expiry of the chunks. If there are two such valid children, only the last two help. A liar who lists an invention makes a start wait for two thirds of the validators to omit it, as its silence would.
A block that the retired key left half spread can make it wait for validators that are down.

The cure without a wait is to have the block's id, or the availability vote, name the signer. That changes the protocol, and the rule that one bundle on one parent is one block.

## The wait stopped a gateway with an intact disk

The same tester found this new bug. After an ordinary change of key, a gateway with an intact disk was not ready for 25 s and more. It had ended a block of the old key as `dropped`, and so told its client that the parent was free.
But a dropped block may still become final, so it does not count as dead, and the next start waited for it like any other.

Now a block that the gateway's own disk records as dropped is not waited for, unless it is listed under a producer's key. In that case somebody has posted it again, and it is taken up as before.

The tester had three more leads from reading:

| lead | what was found |
|---|---|
| A valid block of a retired key cannot be posted again if an invalid sibling is held too. | True. The invalid one was forgotten only when all rebuilds had ended, and the valid one's never does. Each is now forgotten at once. |
| Such a post skips the checks for suspension and size. | True. What the gateway signs anew now passes the same checks as any post. A held block that is larger than its rules allow can never be final, and is not waited for. A repeat of a block that has a producer's signature is still taken on a suspended chain, since the gateway would take that block up unasked. |
| An old disk that remembers a block as `refused` ignores it, although it was posted again and saved. | By reading, that does no harm. Such a block breaks the rules that its header names, or has lost to a final block, so it can never be final. But the same is now true of `dropped`, and does harm: see below. |

**Tests.** `gateway/tests/gateway/key_changes.rs`, with scripted validators. Before the fix one failed, and two got no answer but 503 until they were stopped after five minutes. One guards the block that is listed under a producer's key. This fix was not played on real processes.

**What it cost, and what is left.** One case is back as it was before the wait. A block is dropped with its key, and the disk is backed up. The block is posted again and saved under the new key, and that backup is restored before the block is included.
The disk is then the same as an intact one. So are the lists, since a holder keeps the first signature. The gateway can sign a sibling, and only one of the two becomes final.
No rule at the gateway can both go on with the intact disk and wait with the old one. Holders could list later signatures too, which would help if the backers are honest. That was not built.
`an_old_disk_signs_no_sibling_of_a_dropped_block_that_was_posted_again` shows it, and is expected to fail.

## The lists forget nothing

A holder cannot tell a saved block from its failed siblings. It sees no certificate, and runs no rules. So any rule that chooses 64 of them can leave out the saved one.

| option | why not |
|---|---|
| Refuse chunks while the list is full. | 64 failed posts would stop a chain for a day. |
| Let a list say that it is incomplete, and wait. | The same, at every restart of the gateway. |
| Keep only ids, and read each header from its chunk. | Among few validators, a stranger's request would cost 160 MB of reading. |
| **Keep every header whose number is open, and give the list in pages.** | Chosen. |

A header now goes only when its number is final or its chunk is pruned. The list is sorted by number and then by id, and `past=ID` asks for the next page.
A gateway reads each list until a page brings nothing new (`gateway/src/recover/lists.rs`), and rebuilds 16 siblings at a time.

A liar's list need not end. But only lists that have ended count towards the quorum, or for a retired key's block. What a producer has signed is kept once for all lists.
A list with too many headers by other keys counts as silence, and is read again. Among 600 that is 512, and among fewer it is more in proportion.

**Tests.** `failed_siblings_on_both_sides_do_not_displace_a_saved_block` was expected to fail, and passes. Two more in `validator/src/held/tests.rs` show that all are listed, and when they go.
In `gateway/tests/gateway/long_lists.rs`, two failed before, and the third has endless lists. The case was also played once on real processes, as `cli/tests/lost_gateway.rs` with 70 failed siblings before the saved block and 70 after it.
The old program signed a sibling, and the new one said 409.

**Cost.**

- A chain whose blocks all fail costs each validator some 500 bytes of memory for each, until its chunk expires. By computation that is 8 MB at one block in 6 s, and 480 MB if sixty chains do so for a day. Others cost what they did.
- A gateway that starts asks once more for each list that is not empty. It runs each failed child of its tip that its disk does not remember, which is slow if there are thousands. That was not measured.
- If a retired key has left more open blocks than that with a third of the validators, a start waits for their expiry, or for `--force-block`. One valid block of that key could already cause such a wait.

## A dropped block is waited for after all

As shown above, an intact disk and the old one look the same, and so do the validators' lists. A gateway must treat both alike. Going on can lose a block that it had called saved, and waiting costs only time.
So it waits, and the exception for `dropped` is gone. A dropped block is now treated as any other that a retired key signed.

Two ways to avoid the wait were weighed. Holders could list later signatures, but two lying backers can collect votes without showing them any.
Or the gateway could sign its dropped block anew, unasked. But its client was told that the block is no longer offered, and may send the same contents on top of it.

**Tests.** `an_old_disk_signs_no_sibling_of_a_dropped_block_that_was_posted_again` was expected to fail, and passes. The test that demanded the opposite, of the same disk and lists, [was replaced](../reviews/changed-tests.md#with-the-rest-of-bug-13).
The validators are scripted, and this was not played on real processes.

**Cost.** The wait of two sections ago is back, on purpose. It needs a valid block that was spread under the old key and not included, and a gateway that starts before the chain has passed it.
That gateway says 503 and names the block, until the same bundle is posted again, `--force-block` is given, or the chunks expire. Blocks that were dropped before they were spread hold nobody up.

## Two holes in those fixes

A tester broke both on four real processes.

- **A backup from before the drop still signed a sibling,** in 2 of 15 starts. The block was alive on that disk when the lists came, so its header was thrown away, and nothing held its place when it was dropped a moment later.
  Such headers are now kept. `an_old_disk_signs_no_sibling_of_a_held_block_that_it_drops_after_its_start` fails without that. A gateway that restarts just before a change of key now waits as one that restarts just after.
  Another tester then had the block dropped *while* the lists came, with one holder paused and one lying. The doubt about it was passed over. It now counts if the block was alive when the reading began
  (`an_old_disk_signs_no_sibling_of_a_block_that_it_drops_while_the_lists_come`, replaced with [bug 197](bug-197-a-queued-sibling.md)).
- **After 800 failed posts and a change of key, a gateway hung until it was restarted.** Every list was over the limit, then 512 at any size, and none was read again.
  `many_blocks_of_a_retired_key_hold_a_gateway_up_only_while_they_are_too_many` fails without either change.

**Who found the bug.** The review of commit 5a09828.
