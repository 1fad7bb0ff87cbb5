# Bug 137: the payments producer paid twice if the file of a cut-off block was damaged

**Fixed.**

**How it showed.** A tester of the clients suspected it by reading, and tests with the real command confirmed it. A transfer was cut off, and one bit of its `LEDGER.HEAD.block` was flipped.
The repeat paid again, as in [bug 98](bug-98-paid-twice.md). `sync` called nothing undecided, and deleted the file. Once the bundle had expired, `sync` failed without naming the file, as in [bug 7](bug-07-payments-producer.md).

**The cause.** A file that did not follow the ledger was taken for a block that the ledger had passed.

**The fix.** A bundle's own witness shows which head it leads to, and the file's name says which it should. If they differ, the file is damaged. So no format has changed.
Each command that uses the blocks names such a file, and `sync` counts it as undecided. The name is enough to recognise the block among the final ones, so a transfer stops as it does for a sound file. The file goes only when a ledger with its head is synced.
Signatures are deterministic, so the same transfer with `--out` writes the file again, also after validators have let the bundle go.

**The tests.** The three with `damaged` in their names, in `chains/payments/producer/tests/cut_off.rs`, failed before.

**The cost.** Each file's signatures are checked a few more times. A damaged file whose block lost is named until somebody deletes it, since nothing in it can be trusted to say which ledger it followed.
A file that is *removed*, or whose name is damaged as well, leaves nothing to recognise.
