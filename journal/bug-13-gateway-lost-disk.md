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
  If it waits, one silent liar stops the chain for as long as the chunk lasts; if it goes on, it may sign a sibling. It waits 30 s, logs a warning, and goes on.
- *A block that got 200 and had not left the machine.* The lost disk had its only trace.

**What could still be done.** A restarted validator reads back only its newest 4,096 chunks or 256 MiB, about seven minutes of the heaviest load. A block that has been kept off the
relay chain for longer is missed, if every honest holder in the quorum has restarted since. Nor does a validator list
a chunk that repair gives it after that reading, so one whose disk was replaced counts as faulty here. An index on disk would close that.

In all these cases only one sibling becomes final, and the saved one can be fetched for its 24 hours.

**Tests.** `gateway/tests/gateway/lost_disks.rs`. The first has 600 validators, of whom 399 list nothing, and failed before the fix. The last shows the first open case, and is expected to fail.
`cli/tests/lost_gateway.rs` has real processes: a block is saved and cannot be included, and the gateway and every validator are killed.

**Cost.** A new route, and about 30 kB of each validator's memory for each chain. A gateway starts only once a quorum's APIs have answered, where a third and one sufficed.
A block that was half spread when its disk was lost can hold it up for 30 s or so.
