# The Ethereum node reads its state with the rules' trie, and shows only what the gateway has run

**The problem.** No real chain had ever been a tenant. A spike ran one on revm and ethrex, and left four traps.
ethrex answered a read of pruned state with another block's. One transaction could take 3.6 s or need 150 MB of witness. The node could not resume after a kill. And making the witness took half of its time.

## The witness, and reads of old state

| option | |
|---|---|
| ethrex's logger, and then its `generate_witness_from_account_updates` | The spike's. It walks the tries a second time, at 0.3 to 0.5 ms a transaction, and the size is known only afterwards |
| Run the rules natively after each block, and record their reads | Exact, but every transaction runs twice |
| **Give ethrex's EVM a database that reads with the rules' trie** | **Chosen.** What it has read is the witness, so its size is known at every opcode. The same code makes the new root |

The trie takes each node's place beside its hash, since ethrex files nodes by place. The node checks the hash of all that it reads.
That also cures the wrong answers at their root: a pruned state gives another node, and so an error. A check before the read would not do, since the store writes a layer to disk before it forgets it.

The node's EVM may read less than revm. It never did in the 3,926 valid blocks of Ethereum's tests, and the inquiry below is there for when it does.

## No transaction stops the chain

Each transaction is charged the most that the module was measured to take: 20 ns a gas, and more for the slow precompiles, which are 3 to 30 times slower there than in the node.
The database and the precompiles stop it as soon as it passes half of the block's budget. It is then dropped, and the block is run again without it. After that the block takes only transactions whose gas limit rules this out, so an attacker wastes at most two attempts a block.

| who runs the module before a block is shown | |
|---|---|
| The node, with Wasmtime | One more run of 100 ms, and a compiler to build |
| Nobody: show the block, and roll back if it is refused | Anybody who beats the budget could cause rollbacks at will |
| **The gateway, whose `/prepare` runs it anyway** | **Chosen.** A block is `latest` only once the gateway has taken it, so an outage also makes no receipts |

If the gateway refuses a block, an *inquiry* halves its transactions, and finds the culprit among 1,000 in at most 12 blocks. It blames nobody unless an empty block then passes.

**What is left.** A dropped transaction pays nothing. Its sender waits a minute, but many funded senders can keep other large transactions out, by bidding tips that they never pay.

## Restarts and rollbacks

ethrex syncs nothing, and keeps 128 states in memory. At 1,500 transfers a block, a restart would run 192,000 again. So the node has a synced log of blocks, and tells the store which state to write: always a final one, at most 800 million gas back.
The log has no witnesses. They are twenty times larger, and come out the same when a block is run again.

The node has no code for `lost_to`. Whatever is proven final is taken, from the log or the gateway, and all else is rolled back. A transaction cannot run twice, so no body has to be kept on its parent.

## One module for all chains

The spike stamped the chain id into the module. Now it is the genesis's `extraData`, which no block may change. So the head commits to it, and one committed module serves everybody.
The rules also refuse a fee of over 64 bits, and a block that is not in its shortest form. ethrex could not decode those, so a hostile producer could have left every follower behind.

## What was hard with the public interfaces

- Only `/prepare` adds the time, and it needs the parent's id. So a chain that reads the clock runs its blocks one after another at the gateway, and has one part.
- No route gives a body without its envelope, and no page spells the envelope out. A follower needs the crate `lattice-mail`.
- `lattice devnet --chain` cannot set limits or keep an archive, so `lattice-evm devnet` registers the chain and starts a gateway itself.
- The SDK's macro fixes an allocator that never frees, so the module has its own exports.
- `lattice submit --head` still runs rules that read the time, so the test's forger goes through a gateway.
