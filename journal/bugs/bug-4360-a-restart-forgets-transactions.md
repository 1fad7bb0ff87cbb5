# Bug 4360: the Ethereum node forgets accepted transactions when it stops

**Fixed.** It was a known issue, which a reviewer of those listed as an ordinary fault. The pool was only in memory.

**The fix.** A producer appends each transaction to a file in `pool/` before it answers, and admits again at its start all that it has not [dropped](bug-4440-a-dropped-transaction-returns.md). It syncs the file each second. Once the file has doubled, a new one begins with what still waits.

**The cost.** One write for each transaction. A power cut can still take the last second's: a sync before each answer would bound a client's rate by the disk's.

**The test** is `pooling::accepted_transactions_outlive_restarts`.
