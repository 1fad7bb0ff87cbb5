# Bug 15: a block that no honest validator holds was called "saved" or "approved"

**Fixed.**

**How it showed.** With 29 liars of 90, `Client::block` called such a block approved in 74 to 87 tries of 100, and a gateway built on it.
`lattice submit --backers` printed "saved" for a certificate that nobody had signed.

**Cause.** `Client::block` took the first four statuses, and `Client::hand_in` returned whatever the backer sent. Each caller had to know that.
The same held for `Client::chain` (terms and included tip from four validators), `Progress::Included` (two) and a final block's timeline (one).

**Fix.** The library no longer returns any of these on less than a proof or a third and one.

- `hand_in` verifies the certificate itself.
- `block` (`client/src/stages.rs`) gives the stage that a third and one have seen reached, once a third and one have also seen no more than that. So liars move
  a block neither forward nor back. `approved` and `disputed` do not follow from each other, and are counted apart. A timeline or a `waiting_for` is passed on only if a third and one give it alike.
- "Not final" needed only twelve validators, who could all lie about a final block. It is now confirmed like any denial, except inside a delivery, which takes it only for "ask again".
- `Client::chain` is gone. `certain_chain` is the only way to a tip ([bug 30](bug-30-busy-chains-terms.md) made it work on a busy chain).
- A delivery still grows patient on two claims of inclusion, but no longer reports one. `Client::wait_included` asks a third and one, and a gateway uses that.

**Tests.** The first cases are in `client/tests/crowds.rs` (`no_honest`, `builds_on`) and `cli/tests/one_liar.rs` (`submit`). `client/tests/thirds/stages.rs` has 199 liars
among 600, who answer first, for every pair of a true and a false stage.

**Old tests changed.** The scripted backers of `deliveries/warmth.rs` gave a certificate of another network, and now give a true one. `fuzz/answers.rs` now requires that
whatever `hand_in` returns is verified. Tests that called `Client::chain` call `certain_chain`.

**Cost.** At 600 validators, a status or a chain read through the library or a gateway takes 201 requests or more, where it took four: about five round trips. A hasty read of a block that has
ended is as cheap as before, and has no timeline there. A gateway spends as much on each of its blocks, to learn that it is included. The drills' producers do not, so their figures leave that out. A status from the library has no `saved_ms`, which was one validator's clock.

## The second reading

Three things broke. Each has a test in `client/tests/thirds`, which was seen to fail first.

- **An old certificate was reported as "saved".** Its signatures hold for ever, so one lying backer could show it again, or complete it from old votes, when its chunks were
  about to go or gone ([bug 3](bug-03-outage-while-saving.md)). A delivery and `submit --backers` now report it only once a third and one, who are synced, are not far past its period (`client/src/recency.rs`).
  The delivery's steps do not wait for that. It costs one survey before a client's first "saved", and one every quarter of an hour. That memory, and as much grace for a slow saving,
  mean that a liar can still hold a certificate back for half an hour of its day. `hand_in` returns the certificate with its period, and says no more. The tests are in `recency.rs`.
- **One liar had a block that was final long ago called `received`.** It only had to keep the header: the others' `no-record` was counted as "it came no further", which it does not claim.
  The answer is now `no-record`. On a network that is older than its proofs, a block that only its backers know gets that too.
- **Liars' statuses were kept until a survey's end,** at up to 16 MiB each, and compared with each other. A status now has 64 KiB at most.

The changes to `deliveries/warmth.rs`, `fuzz/answers.rs` and the callers of `chain` are as strict as before, or stricter. No limit, timing or seed was changed.

**Who found it.** The review of commit 5a09828.
