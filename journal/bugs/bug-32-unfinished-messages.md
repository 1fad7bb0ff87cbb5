# Bug 32: Liars could park gigabytes in unfinished messages

**Fixed.**

**How it showed.** 199 liars among 600 each began a message of 4 MiB on all four lanes, and never finished it. The victim held 3,164 MiB.

**The cause.** The mesh bounded each connection, and nobody had added them up.

**The fix** is `net/src/mesh/room.rs`. Messages of over 64 KiB share 512 MiB, from their first byte until they are in an inbox. Only bytes that have come count.
At the limit the oldest message of a peer beyond its share is dropped, and its connection goes on, so no vote is lost with it.

**Tests.** `unfinished_messages_share_one_budget_and_cost_an_honest_peer_nothing` in `mesh/intake.rs`, and the first case, `mesh/unfinished.rs`, which takes over a minute and now stays under its limit of 1 GiB.

**The cost.** One more copy of each long message. Liars who send 256 MiB while an honest peer's long message is on its way can have it dropped, if that peer holds more than its share. That is 4 s of a whole link of 500 Mbit/s.

**Not chosen.** Ending the connection of the peer that holds most: liars can each stay just below an honest snapshot's piece, and would then have honest peers cut off. A time limit alone: liars begin again.

## Whole bundles of another length

A checker took any length from a backer that it had asked for a whole bundle, but counted only the header's. The bytes stayed until the check's first slice, which for a slow chain
can be minutes away: 64 MiB for each chain with lying backers. Now another length is refused when it arrives, its sender is asked last from then on, and the fetch turns to the next source.
`a_whole_bundle_of_another_length_than_its_headers_is_not_kept` shows it. Without the fix 67,107,264 bytes were kept, and 16,000 counted. The fix costs nothing.

## The second reading

Three more roads were found in the mesh and in catching up. Each is fixed, with a test that failed first.

- **A flood could drop any long message, again and again,** so a validator might never get a snapshot. Now half the budget is shared equally among the peers that hold something,
  and a peer within its share loses nothing. With 200 liars that is 1.27 MiB, which holds a piece of a snapshot or a relay block. A longer message has another way: chunks in place of a whole bundle, and a
  snapshot in place of a run of blocks. It costs half the flood to drop such a message. Sharing all of the budget would have let liars drop it for nothing, by resting at their shares.
  The test is `no_flood_costs_a_peer_a_message_within_its_share_of_the_budget`.
- **Inboxes held 64 messages of any length,** 1 GiB in all, and nobody reads them while a validator opens its stores. An inbox now takes nothing while it holds over 16 MiB
  (`an_inbox_that_nobody_reads_holds_few_long_messages`).
- **A snapshot is decoded before its root is checked,** and an empty item took up to 25 times its bytes in memory. The four lists that could hold such items are now limited as they are read
  (`relay/src/lists.rs`, with its test). By reading, any other item takes under ten times its bytes, and only one snapshot is decoded at a time. The format is the same.

The reproducer `unfinished.rs` and the mesh's fuzzer only gained the new field, and are as strict as before.
The check of a whole bundle's length held too: every fetch takes whole bundles through it.

**Who found it.** The review of commit 5a09828.
