# The Ethereum node runs its blocks with the rules' own code

**The problem.** The node built and followed blocks with ethrex's EVM, and validators ran revm. The two agreed on all of Ethereum's tests, and on 11,800 random transactions.
Yet the first testers from outside found two differences. One made an ordinary factory's transaction vanish ([4057](../../bugs/bug-4057-new-code-is-missing-from-the-witness.md)), and the other let one final block end every node ([4062](../../bugs/bug-4062-two-evms-differ-on-an-empty-account.md)).

| option | |
|---|---|
| Mend those two | The next difference does the same |
| Run the rules after ethrex, and record their reads | The witness is exact. But every transaction runs twice, and a difference in the results still stops a follower |
| **Give the rules a source of reads, and run only them** | **Chosen** |

`rules/src/run.rs` runs a block one transaction at a time, on any `Source`. A validator's is the witness. The node's is its disk, which records what is read and takes what is written. The header is checked by the rules too.
revm commits a transaction only when told to. So one that is too costly is forgotten, with what it has read, where the block had to be run again.

**A trap.** After two failed reads in one transaction, revm keeps the first error, and the next transaction fails with it. A validator never goes on after a failed read, but the node does, so `Run::forget` clears it.

**The time** to build and seal one block on 100,000 accounts, without recovering its senders. Each figure is the median of 15, and the two programs ran in turns on a busy machine. Both gave the same hashes, lengths of witness and charges.

| in ms | ethrex | the rules |
|---|---|---|
| 1 transfer | 0.44, 0.33 | 0.11, 0.12 |
| 1,500 transfers | 81, 84 | 125, 71 |
| 875 ERC-20 transfers | 92, 102 | 93, 76 |
| 575 swaps | 100, 109 | 101, 85 |

So no cost could be seen. The CPU time was lower in all, by 8 to 27%. The loads in the README were not measured again.

**Earlier modules** have the same revm and the same reads, so they pass this node's blocks. `operating.test.mjs` runs a chain on that of release 4.

**What is left to ethrex.** It decodes transactions and recovers their senders in the node. [Calls, estimates and traces](../../bugs/bug-4072-calls-differ-from-the-chain.md) run on the rules' EVM too.
