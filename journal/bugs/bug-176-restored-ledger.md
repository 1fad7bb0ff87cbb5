# Bug 176: a payments ledger from a backup paid twice, and could lose the state of its chain

**Fixed.**

**How it showed.** A tester of the clients suspected the first of these by reading. A developer found the others by reading. Tests with the real command paid twice in the first case, and ended with 410 in the others.

- One transfer was confirmed, the next was cut off and became final, and the ledger was put back from before both. The repeat paid again, as in [bug 98](bug-98-paid-twice.md). So it did when the block's file was lost with the disk.
- `sync` on such a ledger deleted the file of the newer block if the gateway lagged. So did a new ledger under the same name.
- Once the bundles had expired, the old ledger could never catch up, though the producer had made every block itself and its disk was sound.

**The cause.** `transfer` caught up in silence, unless it recognised a final block as its own. It recognised only files that followed the ledger directly.
Any other sound file was taken for one that the ledger had passed. And the ledger was the only record of the blocks before it.

**The fix.** Recognising its own blocks cannot be enough, since a restore can take every trace of them. So that mechanism is gone. `transfer` never catches up, and stops unless the ledger is at the gateway's tip and no later block is known to be final.
Only `sync` moves an old ledger, and it names each transfer that it passes. A repeat while the first is undecided has the same parent, so at most one of them is final.

Each final bundle is synced to `LEDGER.final/PARENT` before the ledger passes it. `sync` follows those first, and asks the network only for what no file leads to.
A `.block` file goes only when the ledger leaves the head that it starts from, or reaches the head in its name.

**The tests.** All in `chains/payments/producer/tests/restored.rs` failed before.

**The cost.** One more synced file for each block, which stays until somebody deletes it. It is read only by a ledger that needs it. A ledger that shares its chain with another producer needs a `sync` after the other's blocks.
A gateway that lags behind the ledger gets the same refusal as a ledger that lags. A crash just after the ledger is saved can leave the file of a block that lost, which does no harm.

**What no fix can reach.** If the ledger, its files and the validators' copies of a block are all gone, nothing holds the state behind the head. `sync` then fails, and nothing is paid.
A backup on an empty disk, before a gateway that lags by just as much, cannot be told from a current ledger. Its block names an old parent, so it is refused or is the block that is final already.

**A tester's attack.** 150 transfers on real processes, with kills, restores, flipped bits and wiped gateways, paid nothing twice. But a ledger that was put back, and then used for another chain with the same first head,
caught up over the first chain's blocks. That is the same as a restored backup, and the guide now says that a ledger's name serves one chain.
