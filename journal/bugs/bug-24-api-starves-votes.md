# Bug 24: Requests to the API starved the threads that vote

**Fixed.**

**How it showed.** One stranger pipelined `HEAD /metrics` at two of four validators, and nothing was final for over 70 s.

**The cause.** The API ran on the threads of the mesh and the relay chain. Going through all that a request or a peer can occupy found three more such places.

| what was shared | who could fill it | now |
|---|---|---|
| the runtime's threads | any client | The API has a runtime of its own. |
| the disk's 16 threads, on which the record of votes is synced | clients' reads and signature checks; peers' reads of chunks, rulings and inventories, of which over 600 can be under way | Clients use the API's, and peers the workers' (`read_apart`). The main ones serve only the stores' writers and the relay chain's bounded reads, and are 24. |
| a thread of the runtime, by the validator's event loop | peers and clients | The loop has a thread of its own. |
| the queue to the relay chain, which drops the validator's own entries when full | `/v1/relay/headers`, with 1,000 requests to mend a height; chain updates and candidates | Requests to mend stop at 64 waiting, and clients' entries at half. |

These needed no change. A request holds a lock of the validator only to copy a value. The event loop takes one request in a turn, and then
messages from both lanes. A client reaches the workers only by a signed hand-in or one of the bounded rebuilds, and those run at a low priority.

**Tests.** `cli/tests/own_threads.rs` runs a real validator with one thread in a bare quorum, stops the API's thread or the event loop's for good, and needs
the relay chain to go on. So it depends on no timing. Unit tests in `net/src/workers.rs` and `consensus/src/handle.rs` show the other two rows.

Under the first flood, the longest wait for a final block is now 2.8 s.

**The cost.** `threads` + 2 more threads in each validator, and up to 48 more while the disk is busy. Messages between the mesh and the event loop now always cross threads.

**What is left.** A flood still slows that validator's API, hand-ins included, and takes up to `threads` cores. The disk itself, and the two
workers for prompt jobs, are still shared by the relay chain and the validator's bounded jobs.

## The second reading

It held. Clients cannot reach the prompt workers: the validator's only jobs there sum the availability votes for a block that it backs, and recover a beacon.
No lock of a store is held across a read, and a stop waits for the event loop's thread. The two tests of `own_threads.rs` wait only for events, for up to 180 s each.

In a devnet of 64 validators and six chains on four cores, each had 14 threads on average and 17 at most. So 600 on one machine need about 10,000, of the 32,768
that Linux often allows. That is reckoned, and 600 were not started. No old test was changed.

**Who found it.** The review of commit 5a09828.
