# The Ethereum chain's targets, at the release

The loads are of db9eea03 with [two changes to `/prepare`](../decisions/rules/ethereum-node.md#the-gateways-two-waits), on 32 quiet cores. [Its page](../../ethereum/README.md#speed) has their figures.
The tests ran on that code too, on a few overloaded cores. Later changes to validators are in neither.

| target | |
|---|---|
| 6,000 transfers and 3,500 ERC-20 transfers a second, for 120 s, with a p99 of 1.5 s | Met in three runs of three |
| 2,300 swaps likewise | The rate was met in all three, and **the p99 in two** |
| 1,000 a second among 64 validators 100 ms apart, a quarter killed, with a p99 of 4 s | Met in three runs of 60 s. The links are a drill's, on one machine |
| 100 kills under load: nothing final lost | Met, by `KILLS=100` in `faults.test.mjs`. Its load is only four senders |
| Back in 10 s | Met after each of the twelve full loads. **The slowest of the 100 took 13.8 s,** on the overloaded cores |
| Ethereum's tests, in the rules and the node | Met: 2,885 tests, of which four fail for withdrawals, and 79 recorded calls |
| The slowest precompile, at 40 Mgas/s | Met on the quiet machine. Only the three that were slowest on a busy one were timed there: long `MODEXP` at 8.9 to 12.9 ns a gas, and KZG at 8.4 to 8.9 |
| 400,000 gas for a proof among 600 | **Missed** where only a quorum has signed, [by 3% for a quick proof and 19% for a ruling](../../ethereum/bridge/README.md#gas). Met where all have |
| 180,000 with a compact certificate | Not built |

| what was asked of the chain | shown by |
|---|---|
| viem, ethers, `cast` and `forge`; WebSocket, logs and filters; `finalized` follows proofs | `clients.test.mjs`, and a forged proof in `faults.test.mjs` |
| No transaction stops it | `limits.test.mjs`, and the inquiry in `faults.test.mjs`. Funded senders can still crowd out other large transactions |
| Pruned state gives an error; bad transactions get the usual errors; one port of loopback | `limits.test.mjs` |
| It resumes, rolls back, and a new node follows from an archive | `faults.test.mjs`. That history is under a day old, and the validators are paused, so no proof has expired |
| A forger is caught, and its backers are disabled | `faults.test.mjs`, [which had a race](../reviews/changed-tests-evm-4.md) |
| The bridge verifies, follows changes, pays once and refuses forgeries | `ethereum/bridge/check` |
| A newcomer's few commands | They deployed the contract, and read 42 at `finalized`, on cba5358c's `lattice`. The first block took 8 s to be final on the overloaded cores. The commands for a real network and the bridge's example worked too. The build was not from a clean clone |

[The module cannot be rebuilt byte for byte in another folder.](../bugs/bug-2983-the-ethereum-module-is-not-reproducible.md)
