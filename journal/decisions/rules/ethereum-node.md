---
since: "**Replaced** in part: [the rules' own code now runs its blocks](one-evm-runs-blocks.md)."
---

# The Ethereum node reads its state with the rules' trie, and shows only what the gateway has run

**The problem.** No real chain had ever been a tenant. A spike ran one on revm and ethrex, and left four traps.
ethrex answered a read of pruned state with another block's. One transaction could take 3.6 s or need 150 MB of witness. The node could not resume after a kill. And making the witness took half of its time.

## The witness, and reads of old state

| option | |
|---|---|
| ethrex's logger, and then its `generate_witness_from_account_updates` | The spike's. It walks the tries a second time, at 0.3 to 0.5 ms a transaction, and the size is known only afterwards |
| Run the rules natively after each block, and record their reads | Exact, but every transaction runs twice |
| **Give ethrex's EVM a database that reads with the rules' trie** | **Chosen.** What it has read is the witness, so its size is known at every opcode. The same code makes the new root |

The trie takes each node's place beside its hash, since the disk files nodes by place. The node checks the hash of all that it reads there.
That also cures the wrong answers at their root: a pruned state gives another node, and so an error. A check before the read would race with the pruning.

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

## The store

The first version kept ethrex's store, and fed it our trie's writes. That was a wrong guess. Writing a state took more than building its block, since each write restarts a walk over the whole trie, to make a flat copy.
Our trie did not update that copy, so ethrex's own tracing could have read stale values from it. That was found by reading, and never reproduced.

Our store has only final blocks on disk. What later blocks have made is in memory, by hash, so a rollback does nothing there, and a request sees one unchanging list of blocks without a lock.
ethrex's JSON-RPC went with its store, and so did its network crates and OpenSSL. It still supplies the EVM and the types.

| each change by itself, on four busy cores | before | after |
|---|---|---|
| Our store: CPU time to write a swap | 625 to 1,146 µs | 91 |
| Checking a lone send where it arrives, and not on another thread: CPU time to receive a transfer. The rate was 2,000 and then 3,000 a second, which flatters it | 300 µs | 208 |
| Making the genesis with our trie, once: a million accounts | 200 s | 22 |
| Hashing receipts beside the state | no gain could be seen | |

On 32 quiet cores, with 2,300 swaps a second for 15 s, ethrex's store finalized 1,886 to 1,934 a second, and was back 7.2 to 9.2 s after a kill. In the same sitting ours kept up for 120 s, with a p99 of 3.8 to 4.9 s.

## Speed, and its limits

| limit | transfers/s | swaps/s | |
|---|---|---|---|
| `/prepare` runs one block at a time | 14,900 | 4,950 | from the spike's time for the module |
| The bundle of 5 MiB, four times a second | 11,800 | | blocks ended at 2,963 transfers |
| The time budget of 1 s, at the worst 20 ns a gas | | 2,480 | blocks ended at 621 swaps |
| Reached | 9,000 in a burst | 2,285 | |

**Swaps miss their p99.** The budget leaves them only 8% of room, so a backlog drains very slowly. They also ran first, and the guess is that the backlog began while validators still interpreted the module. That was not checked.
The cure to try first is `--cpu-ms 2000` with twice the fuel. The root is that a swap is charged seven times what it takes, since gas does not tell its opcodes from `MULMOD`.

Each block first declared all of the chain's time. Backers then counted 14 small blocks as 14 s of work, and refused them. It now declares twice its charge and 100 ms, and all only after a failure.

## Restarts and rollbacks

With 128 states in memory and 1,500 transfers in a block, a restart would run 192,000 again. So the state on disk is at most 800 million gas back, unless finality lags. Only the log of blocks is synced.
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
- A gateway served no quick proof by number. It now does, and `finalized` follows that.
- `lattice submit --head` still runs rules that read the time, so the test's forger goes through a gateway.

## Precompiles as a host function

P-256 did 4.6 Mgas/s in the module, BLS12-381 12 to 14 and BN254 22 to 27. So each gas had to be charged 20 ns, a transaction could verify only 300 passkeys, and the worst case was 340 ns a gas.

| option | |
|---|---|
| Our own glue on blst, aws-lc and arkworks | About 400 lines of unsafe code, whose edge cases decide verdicts |
| One import for each precompile, in Ethereum's padded form | The library's entry points go through a global that the rules replace, so the rules could not be tested natively |
| **One import `curve`, on `revm-precompile`'s own arithmetic** | **Chosen.** Ethereum's tests now pass through the same glue. It adds 57 crates to the lock file, and its version is pinned |

`ethereum/tests/costs.mjs` then gave these, in ns a gas, on a machine with four times as many busy threads as cores. Each is the best of three runs of 4 million gas.

| | ns | | ns |
|---|---|---|---|
| P-256 | 9 | BN254 | 11 to 17 |
| BLS12-381 | 8 to 11 | KZG | 24 |
| The slowest opcodes but `MULMOD` | 12 | `MULMOD`; BLAKE2 | 15; 17 |
| `MODEXP` of 32 bytes | 18 to 24 | `MODEXP` of 256 bytes or more | 26 to 34 |

**The target of 40 Mgas/s is met for all but long `MODEXP`,** which stays in the module. That one also takes 1,100 fuel a gas, where the old budget assumed at most 800. The inquiry would have caught such a block.
The charge is now 12 ns a gas, and six kinds of work pay more. That gives swaps three fifths more room in a block.

The module is rebuilt in the long tier, and must equal the committed one.

## The gateway's two waits

The loads had not been measured since swaps got more room. The node's log of each block showed two waits, both in `/prepare`.

**The gateway interpreted the module.** Validators compile a chain's rules when it is registered, but a gateway only once slow runs had earned that. Empty blocks never do, so the first three busy blocks took 1.2 to 1.7 s each, in turn.
The earlier guess had blamed the validators. Now the first `/prepare` starts the compiler.

**Each `/prepare` took a full look,** which is three round trips on a busy chain, although the node's post then waived its own. At 100 ms a post took 0.45 to 0.6 s, and the next block waited as long, already built.
Now it takes `current=false` too. A glance would keep the default's promise, but still costs a round trip, and is a change to the core. It was not built.

db9eea03 and these two changes ran in turns on 32 cores. The first change alone acts on the swaps, which have no delay and whose later seconds did not move. The second is the only one that acts on a warm gateway.

| three runs each, in s | db9eea03 | with both |
|---|---|---|
| Swaps: the longest wait in the first 10 s | 3.19, 3.20, 2.92 | 0.98, 0.98, 1.62 |
| Swaps: the longest in the other 110 s | 0.99, 0.99, 1.02 | 1.03, 1.01, 2.07 |
| Swaps: p99 | 2.74, 2.72, 2.56 | 0.95, 0.94, **1.93** |
| Among 64: median | 2.26, 2.28, 2.24 | 1.49, 1.48, 1.47 |
| Among 64: p99 | 2.95, 3.16, 3.90 | 2.89, 2.82, 2.27 |

In the third run with both, the machine's cores waited 127 s for their host, against 1 to 16 in the others. Its swaps missed the aim of 1.5 s throughout, so they have little room on a slower machine.
Among 64, the longest wait before the kills fell from 2.8 to 1.7 s. After them the tail is the relay's, and the ranges of the p99 nearly touch.

**What is left.** A transaction waits up to 250 ms for its block. That is then built, run by the gateway, run by backers and run by checkers, one after another.
At the spike's 4,950 swaps a second, the three runs of 575 swaps take 350 ms. With 125 ms for the mean wait, that is a floor of 0.48 s before any building or relay block, against a median of 0.75.
A shorter interval would shrink each term, for more bytes of witness. It was not tried.

On a busy Xeon, building 750 swaps took 250 ms and preparing them 280, so either would be the limit near 2,700 a second. Blocks there ended at 3.08 MB, since the node keeps room for the next transaction's worst case.
A gateway keeps no compiled code on disk, so one that restarts under load still interprets for a few seconds.
