---
round: 1
topic: "Tests and reviews"
summary: "Newcomers read the code, and we list what they found and [what was open then](review.md#what-was-open-then)."
since: "The README has the [known issues](../../docs/known-issues.md)."
---

# A newcomer's reading

After 12,000 simulated seeds, fuzzing, drills and the outside check, someone who had written none of
the code read the validator, the relay, the protocol and the API, and most of the log, the store, the
mesh, the executor, the client and the node. The rest had
[a second reader](#the-second-reading).

Nothing was found that finalizes an invalid block, punishes an honest validator or panics one. What
was found all has one shape: a queue or a budget that is bounded, but that the wrong party can fill.
Random faults never do that, and the liars had not been taught to.

## Found and fixed

Each has a test. All but the two marked † were seen to fail without their fix.

| bug | fix | test |
|---|---|---|
| **One producer could stop other chains.** Its valid blocks with missing parents were saved, and then filled their backers' 64 places in every leader's pool. In a network of up to ten, that is every backer. | A full room drops the highest block of the chain that has most. | `sim/tests/hand_ins.rs` |
| † A producer or an owner could post endless variants of one candidate or order to any validator, and push its claims and votes out of its outbox. | One waits for each block, and one for each chain. | `consensus/src/import/outbox.rs` |
| Anyone who had seen one invalid block of an honest producer could replay it, and keep that chain's token bucket empty. | Backers remember it. | `sim/tests/hand_ins.rs` |
| An empty body under a replayed header took the room of the whole bundle, so the real one was turned away. | The length is compared first. | `sim/tests/hand_ins.rs` |
| Asking for a receipt gave any chunk another day, so one liar could fill every disk. | Only a chunk that is sent again is prolonged, and its chain pays a token. | `sim/tests/retention.rs` |
| Repair said "done" with saved blocks missing, in four ways: lost chunks, lost inventories, a liar who listed a real block first, and a spot check that did. | See [changed-tests.md](changed-tests.md). | `sim/tests/repair.rs` |
| Once a producer's key was replaced, its saved but unincluded blocks were "unknown" to any validator without a chunk, and were not repaired. | Such a header is believed when over a third of those asked give it. | `sim/tests/repair.rs` |
| A final block whose proof had expired answered 503 for ever, not 410. A new event stream on a chain idle for two days never started. | It is "expired". | `sim/tests/retention.rs` |
| † A gateway's delivery that began while its ancestor was being buried lived on, and could later end the block that replaced it. | Burying stops it. | `gateway/src/ledger.rs` |

A wrong guess: two of the repair tests at first passed without their fixes. A wiped validator had
replayed the short log and found the block there. They now use blocks that only inventories name.

Two more of the same shape were then found by reading, and fixed. `sim/tests/floods.rs` now holds both.
Requests for old chunks could take every disk read and flush the cache, by calling themselves
approvals; now the log's state says what is urgent. And asking for receipts of old blocks could fill
the queue for new chunks and cost a signature each; asks now get a quarter of it, at ten times the price.

## Fixed later

That reading left five weaknesses open. Each fix has a test that was seen to fail without it.

| weakness | fix | test |
|---|---|---|
| Repair could give up a saved block that liars denied while its holders were slow. | [Its listers are read again for a day.](../decisions/storage/repair.md) | `sim/tests/repair.rs` |
| One liar's inventory could hold up "done" for hours. | Each peer is read by itself, and stragglers are not awaited. | `sim/tests/repair.rs` |
| A block that was only saved got a new day at each repair. | It gets its holders' deadline. | `sim/tests/retention.rs` |
| One client could keep all of a validator's places for rebuilding. | When they are full, the address with most loses its newest rebuild. A fixed quota would have slowed a lone client. | `sim/tests/floods.rs` |
| A client took "unknown" and "expired" from twelve validators, and "no such chain" from four. | It then asks on, until one disproves that or `faulty` + 1 agree. | `client/tests/denials.rs` |

At 600 a true denial now costs about 215 requests, not 12 (a count, not a measurement). So "not final
yet", which only means "ask again", is still taken from twelve, and deliveries and polls, which act
only on what they find, do not confirm.

## What was open then

This list is of its time, and is no longer kept up. It was not complete, and later reviews did find wrong answers within the fault bound. The README has the [known issues](../../docs/known-issues.md).

Six items of this list could give a wrong answer, lose data or fill a disk. [answers.md](../decisions/reads/answers.md) tells
how each was reproduced and fixed. A seventh, that no-shows could put off more checkers for 28 s, concerned
escalation, which collectors have replaced. These remain, and none of them gives a wrong answer within the fault bound.

- After a lost disk, silent validators can keep repair from saying "done" while a block is held by a few
  and was perhaps never saved. [No rule can be both prompt and safe there.](../decisions/reads/answers.md#repairs-done)
- While a third are silent, a block that was never included answers 503 until the last honest holder's
  deadline. That is 49 hours at most after the holder was last sent it.
- A client with many addresses gets many shares of the places for rebuilding, and all clients share one
  budget for lookups.
- Damage that zeroes or cuts off the last votes in *both* of their files, straight after a power cut,
  [cannot be seen](../decisions/storage/store.md#what-one-sync-cannot-tell). R11 then finds it if a peer saw the vote.
- If most validators *start* with clocks that are ahead, they delete chunks early by that much.
  [A jump while they run deletes nothing,](../decisions/storage/retention.md) but repair then skips blocks that relay time calls too old.

These are resources that [the table](../decisions/code/who-pays.md) does not yet share fairly, or does not bound.

- Arriving bundles share 256 MiB at a backer. Over 50 hostile chains at one backer that renew their uploads every
  10 s can [keep out bundles that are larger than an equal share](../decisions/capacity/tenants.md#arriving-bundles). This is a calculation.
- Slow chains that each need all the memory that a chain may have take turns in [their pool](../bugs/bug-29-evicted-for-ever.md).
  A slow and honest chain may wait for one run of each hostile chain whose checks are about as long as its own.
- Each chain that looked quick until now can take 500 ms of one worker before an honest check.
- With two lying backers, an owner can hide what its checks cost, and two such chains on an idle network can still
  raise `waiting_s`. One lying backer can keep a chain's wait out of that figure.
- Someone who replays a chain's headers from the producer's own address, as behind one proxy, competes with the
  producer for that chain's 32 places.

## The second reading

Another newcomer read the drill, the explorer, the liars, the commands, the payments producer and
most of the simulator, and asked of each checker: can it pass a run that broke a promise?

It could. The wait itself is scored fairly: from when a block is due, over every block that was due.
The holes were all things that nobody was waiting for.

| the checker passed | now | test |
|---|---|---|
| A malicious producer's block that stayed pending for ever, if nobody accused it. Only honest blocks had a wait. | Any block still pending after 60 s with a quorum fails the drill. | `drill/audit` |
| A client's fetch that never ended, if the audit's own fetch worked afterwards. | The same 60 s. | `drill/audit` |
| A silent or slow *attacker* who was disabled, although R9 spares silence. | Whoever is disabled must have signed on a losing side. | `drill/audit` |
| A dispute upheld by too few votes, since backings and approvals were counted among them. | Only votes count (R7). | `drill/audit` |
| A block orphaned for no reason. | Its parent must have been dropped. | `drill/audit` |
| A validator that answered "expired" too soon, since the drill then asked another. | That answer is final. | the judging is tested, the asking is not |
| A missing tape, as one without contradictions. | It fails the drill. | none |
| Without a word: lost blocks when over a third were faulty; an `[expect]` line with nothing to measure; a tape that was full or torn. | They pass, but the report lists them as `unchecked`. | `drill/audit`, but for the tapes |
| In the simulator, any panic of a validator whose disk had failed at some time. The excuse dated from when the engine had a journal on disk. | Nothing excuses a panic. | seeds 1000 to 1599 pass |

None of the new checks fired in `smoke`, `flapping`, `interrupted-trials` or `amnesia`. Three of those
runs did fail, on their waits, at low priority beside networks of 600: `interrupted-trials` once (391 of
510 final) and `amnesia` twice (longest waits of 60 and 79 s). Even encoding a block then took up to
10 s. Both passed when they got CPU, with longest waits of 17 and 35 s.

The explorer called the time since inclusion "the wait", which is kinder than a drill's, and now
says what it is. Relay blocks were kept for an hour even under a shorter retention.

Of 110 pairs of like code, we read the 40 that are not boilerplate. One was real: the engine and the
simulator each wrapped the runtime to give it another disk and clock. One wrapper now serves both,
and 40 seeds give the same tallies as before. Three copies of "wait for SIGINT or SIGTERM" became
one. The rest are imports, derives, and scenarios inside tests. The drill and the simulator each
read the log with code of their own, on purpose.

Left as they are:

- Neither checker asks whether the backers were in the chain's group (R4), and both still count the
  approval of a validator that was disabled later (R6). Safety rests on neither; `relay/inclusion` and
  `relay/approval` test the log's own rules.
- The audit bounds no dispute that did end, other than through the waits of honest blocks.
- It asks again after "unknown", so one validator's wrong 404 goes unnoticed.
- In the simulator, undoing one fault can end another early: a heal ends every partition, and any
  mending restarts a machine. So storms are somewhat milder than their plans read.
