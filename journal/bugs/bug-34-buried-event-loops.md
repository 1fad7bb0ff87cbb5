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
- `.ci/run false_pieces` is the first case, on real threads.
  It now makes 81 blocks in 150 s instead of 22, with no gap over 6.7 s. The flood was 265,000 pieces a second in this run, and 420,000 in the first.

## Cost

Two blocks whose pieces come from the same senders are rebuilt one after the other.

## Backings and certificates at a backer

Each peer may send 500 backings a second. Each was verified, and one that named a block without its second backing made the backer draw two groups for every peer that had ever sent one.
At 600 validators, what a third may send in a second took 71 s. False saved certificates, at a millisecond each, were as dear.

Backings are now kept unverified, in room of their sender's own (`backing/backings.rs`). One is verified only for a block that is under way, and once for each member of its group.
A certificate is taken only from a member, and a false one costs its sender a second of its budget. A backing from a validator that has only just joined the group counts up to a tick later.

`a_flood_of_backings_and_false_certificates_costs_few_signature_checks` counts the verifications. `the_backings_that_a_third_may_send_in_a_second_take_less_than_a_second`
is the first case. It [counts work](../reviews/changed-tests.md#reproducers-that-ci-did-not-run), and runs with the other tests.

## The second reading of the importer's part

It held, by reading. A liar's rebuild ties up only the senders whose pieces it uses, and only until that job ends. Pieces that wait meanwhile are kept.

A second reader found no way round the part on backings. A false backing costs only its sender's place, and a block without a candidate looks up its group again at each tick, so no early backing is missed.

**Who found it.** The review of commit 5a09828.
