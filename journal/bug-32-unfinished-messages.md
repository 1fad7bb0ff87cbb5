# Bug 32: Liars could park gigabytes in unfinished messages

**Fixed.**

**How it showed.** 199 liars among 600 each began a message of 4 MiB on all four lanes, and never finished it. The victim held 3,164 MiB.

**The cause.** The mesh bounded each connection, and nobody had added them up.

**The fix** is `net/src/mesh/room.rs`. Messages of over 64 KiB share 512 MiB, from their first byte until they are in an inbox. Only bytes that have come count.
At the limit the oldest message is dropped, and its connection goes on, so no vote is lost with it.

**Tests.** `unfinished_messages_share_one_budget_and_cost_an_honest_peer_nothing` in `mesh/intake.rs`, and the first case, `mesh/unfinished.rs`, which takes over a minute and now stays under its limit of 1 GiB.

**The cost.** One more copy of each long message. Liars who send 512 MiB while an honest peer's long message is on its way can have it dropped. That is 8 s of a whole link of 500 Mbit/s.

**What is left.** Each lane's inbox holds 64 messages of any length, which matters only while its reader stands still.

**Not chosen.** Ending the connection of the peer that holds most: liars can each stay just below an honest snapshot's piece, and would then have honest peers cut off. A time limit alone: liars begin again.

## Whole bundles of another length

A checker took any length from a backer that it had asked for a whole bundle, but counted only the header's. The bytes stayed until the check's first slice, which for a slow chain
can be minutes away: 64 MiB for each chain with lying backers. Now another length is refused when it arrives, its sender is asked last from then on, and the fetch turns to the next source.
`a_whole_bundle_of_another_length_than_its_headers_is_not_kept` shows it. Without the fix 67,107,264 bytes were kept, and 16,000 counted. The fix costs nothing.
