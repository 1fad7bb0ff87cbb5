# Bug 13: a wiped or rolled-back gateway signed a sibling of its own saved block

**Fixed in part.**

**How it showed.** By reading, and then in the tests below. A gateway that had reported a block as saved lost its disk before the
block was included. It started from the included tip, and signed another child of it. Only one of the two can be final.

**Cause.** A saved block that is not included is in no state, and validators gave it only by its id.

**Fix.** A validator remembers the last 64 headers of each chain whose chunks it took (`validator/src/held.rs`), and lists them at
`/v1/chains/{name}/held`. After a restart it reads them back from its newest chunks. A gateway cannot tell an old disk from a
good one, so at every start it asks a quorum. Two thirds signed for a saved block, so an honest one of them is in that quorum. Headers carry a
producer's signature, so liars can add only what a producer signed. While one of them is a child of its newest block, the gateway is not ready
(`gateway/src/recover.rs`). It has the bundle rebuilt, runs the rules, and puts the block back in its queue. A block that is proven unsaved, or is invalid, is passed over.
This also covers a final block that the third and one who gave the tip had not seen yet.

**What cannot be fixed.**

- *A block whose rebuild neither works nor is denied.* Take four validators. A holds a chunk, B lacks it, C says that it lacks it, and D is silent.
  Either C lies and D is slow, and A, C and D saved the block. Or D lies, and only A ever had it. The gateway sees the same in both cases.
  If it waits, one silent liar stops the chain for as long as the chunk lasts; if it goes on, it may sign a sibling. It waits for 30 s in which the relay chain moves, logs a warning, and goes on.
- *A block that got 200 and had not left the machine.* The lost disk had its only trace.

**What could still be done.** A restarted validator reads back only its newest 4,096 chunks or 256 MiB of blocks that are not final. Hostile chains can have that many stored
in minutes. An older saved block is then missed, if every honest holder in the quorum has restarted since. An index on disk would close that.
A validator whose disk was replaced lists a block only once repair has restored it, and until then counts as faulty here. And a block is listed with the first signature
that came, so it is passed over if that key was retired and another had it saved. These last two are known by reading, and have no test.

In all these cases only one sibling becomes final, and the saved one can be fetched for its 24 hours.

**Tests.** `gateway/tests/gateway/lost_disks.rs`. The first has 600 validators, of whom 399 list nothing, and failed before the fix. The last shows the first open case, and is expected to fail.
`cli/tests/lost_gateway.rs` has real processes: a block is saved and cannot be included, and the gateway and every validator are killed.

**Cost.** A new route, and about 30 kB of each validator's memory for each chain. A gateway starts only once a quorum's APIs have answered, where a third and one sufficed.
A block that was half spread when its disk was lost can hold it up for 30 s or so.

## The second reading

Three roads to a sibling needed no liar. Each has a test that failed first.

- **An outage used up the patience.** The 30 s ran while the network was stalled or the gateway cut off, so it gave up a block that everybody held. Now they run only while
  the relay chain moves (`an_outage_does_not_make_a_wiped_gateway_give_up_a_saved_block`).
- **Other chains' final blocks hid a saved one** from a restarted validator: among four validators, a hundred large blocks sufficed. Final blocks now have a budget of their own, and the whole index is walked.
  That costs up to 256 MiB more of reading, once after a start. What is left has a test that is expected to fail. Both are in `validator/src/held/tests.rs`.
- **A chunk that repair restored was not listed.** Every chunk of a block that is not final is now noted where it is stored. So a replayed final block displaces nothing either.

These held, by reading. A replayed header is passed over unless it is a child of the newest block, and valid. A loser that is alive on an old disk ends first, and the saved block is then rebuilt.
A stranger can cause the reading of old chunks only once, and later answers come from memory. A gateway starts whenever a quorum answers, so liars can hold it up only if they could stop the relay chain too.
But with 199 of them silent, it needs the API of every honest validator. The three scripted validators only gained an answer for the new route, and assert what they did.
