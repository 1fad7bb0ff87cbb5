# Bug 95: a gateway that had lost a file of its queue took blocks that could never end

**Fixed.**

**How it showed.** A tester of the clients found it on real processes. Blocks 2 to 4 were queued, and the file of block 2 was gone at a restart. The gateway was ready, and took block 5, which waited for ever.
A repeat of block 2 got 503, and nothing named the cause.

**The cause.** The gateway took its last queued block for the newest, and never checked that the queue led there from the chain's tip. For the same reason it did not rebuild a lost block that was saved.

**The fix.** The newest block is the last before any gap (`Ledger::newest`), so a saved block in the gap is rebuilt as in [bug 13](bug-13-gateway-lost-disk.md). While blocks wait above a gap, the gateway is not ready, and its 503 names the missing parent.
It takes only a post that names the newest block as its parent, and that is the missing block. If several in a row are lost, only the last one's id is known, so the earlier ones are taken on the poster's word, as on an empty disk.

The gateway could instead have dropped the blocks above the gap, and gone on by itself. That would throw away blocks that it had confirmed, so it is left to [the operator](../../docs/running-a-gateway.md#a-gateway-that-waits).

**The tests.** `gateway/tests/gateway/gaps.rs` loses the first file, a middle one, and two. Three of its tests failed before. The fourth shows that a lost block whose child is included holds nothing up.

**The cost.** The chain stands still until the block is back, as it did before. Now it says so.

A tester also asked about a queued block whose parent was another producer's, and was ruled invalid so long ago that the ruling has expired. Nothing can then prove the child dead, and it looks the same as a gap. The gateway says so in the same way.
