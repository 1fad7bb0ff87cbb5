# Bug 34: messages within their budgets buried an event loop

**Fixed.**

## How it showed

Among 451 validators, a hostile leader proposed a digest and sent no block. A third then sent one honest
validator pieces of 152 bytes that named the digest, each a whole code of one piece. No relay block was
final for up to 50 s at a time.

## Cause

Each such piece started a job, and nothing limited how many were under way. One turn of the importer's loop
took 32 messages but only one finished job. The end of applying or storing an honest block waited behind the rest.

## The fix

- A sender takes part in one rebuild at a time (`import/pieces.rs`). So liars have at most one job each,
  however fast they send, and a rebuild from honest senders never waits for theirs to start.
- Each turn of the loop takes all the jobs that have finished, before any more messages (`import/mod.rs`).

We did not ignore a sender whose pieces rebuild to another digest. An honest relayer passes on what a
hostile leader gave it, and may later be the one who has the real block.

## Tests

- `a_liar_has_one_rebuild_under_way_and_puts_off_nobody_elses`. Without the fix it counts 101 jobs, and not 2.
- `cargo test -p lattice-consensus --test false_pieces -- --ignored --test-threads 1` is the first case, on real threads.

## Cost

Two blocks whose pieces come from the same senders are rebuilt one after the other.
