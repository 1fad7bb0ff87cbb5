# Bug 187: One chain's headers with far numbers cost every validator quadratic work

**Fixed.** It was found by a tester, by reading.

**How it showed.** A holder sets no upper bound on a header's number, since its own state may be behind. So a producer and one lying validator can have it keep thousands of headers, each with another number.
In the test, 1,000 of them cost 489,070 lookups in the archive's index. By computation, a day of them at one in 6 s costs 100 million, and as many again when a stranger first asks for a list after a restart.
The lock on all chains' lists is held meanwhile, and every new chunk needs it. That breaks P31.

**The cause.** To make room in [a list of held headers](bug-13-gateway-lost-disk.md), each new header searched from the top for the highest number that is final. That assumed that only a window of numbers is open.

**The fix,** in `validator/src/held.rs`. The search is gone. The lowest header goes if its own number is final, and then the next. The old rule would have forgotten each of those too, so no list leaves out more than it did.

**The tests.** `headers_with_far_numbers_cost_one_lookup_each_and_all_stay` counts the lookups, and fails with the old search. `headers_with_far_numbers_do_not_displace_a_saved_block` guards bug 13, and passed before too.

**What it cost.** If the archive lacks the proof for a list's lowest number, the final headers above it stay until that proof comes or that chunk is pruned. There is still at most one header for each chunk.

**What was not changed.** If the key is then retired, over 512 such headers among 600 validators make that chain's gateway wait at its start, for their expiry or `--force-block`.
That is the wait that bug 13 chose, and the same key can cause it with a single valid block. It holds up no other chain. But the chain never passes a far number, so each start needs `--force-block` until the chunks expire.
A gateway that ignored far numbers would rely on its tip being recent, and a holder that refused them would refuse honest blocks whenever it is behind.
