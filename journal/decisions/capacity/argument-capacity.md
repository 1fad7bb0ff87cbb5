---
summary: "The full argument for R1 and R2, and the details of terms, workers, lending and shortages."
---
# Verdicts and capacity

*This page gives the details of version 4 that [the manual](../../../docs/protocol.md) leaves out.*

## Chains

The *registrar*, a key named in the genesis, registers chains, limits them and can suspend them. A chain's *rules* are a WebAssembly module with limits on memory, bundle size and *fuel*, which counts the work of a run.
They turn a bundle and the parent's *head*, a 32-byte commitment to the chain's state, into a new head.

A chain's owner can replace its rules and its producers. Each *order* lists only what it changes, and carries a sequence number, or for a registration a last height.

### Terms

A chain's *terms* are its module, its limits and the most time that a block may declare. A header names them by one hash, so no later order changes how a block is judged.
The relay chain cannot see what a producer has queued, and does not guess (`relay/src/schedule.rs`):

1. It keeps the terms *in force*, and the *next* ones that an order has brought. A block names either, but not the former after an ancestor with the latter.
2. The next terms come into force when a block under them is final. While such a block is pending, orders for new terms wait. At any other time they overwrite the next ones. Suspensions, producers, rates and means never wait.
3. If the next terms take something away, those in force get a last number when the order lands: one *queue* beyond the final block, which is the widest window that the chain has had, and 48. No later order brings that forward unless it names a block.
4. An order can name a block that is not included yet. No block from there on may name earlier terms. Until then it waits behind the next terms, and later limits apply to both, so an owner cannot keep a cut out by a distant upgrade.

A gateway signs at most one queue beyond the final block that its terms show, however old they are. It confirms a block under the next terms only once that block, or an ancestor under them, is included.

**So only an order that names a block can take the terms of a confirmed block away.** If the block has the terms in force, its number is at most the last that any later order can give them.
If it has the next ones, orders wait until the included block has ended. That is then final, and its terms are in force, or it is dropped, and its descendants with it.
Included blocks always keep their terms, also on trial. The records cross a change of validators as they are. A suspension still lets in the blocks that may already have been saved.

Earlier releases confirmed a block under new rules at once, so a queue that comes from one can have many sets of terms. The chain arrives with its newest rules in force, and keeps each replaced set for the blocks for which that release had spared it (`relay/src/spared.rs`).
An order that names no block leaves those alone, and adds to them any named upgrade that it overwrites within that queue. Each set ends with its last block, with a final block that passes over it for later terms, or with an order that names a block.
If the chain has ever had an order, that queue is taken to have the most blocks that any can have, 304.

## Verdicts

A producer signs a *header*, whose hash is the block's id. It names the chain, the number, the parent, both heads, the rules, the bundle's length and the Merkle root of the bundle's chunks.
Whoever loses a dispute is punished, so honest validators must never disagree about a block.

**R1. A verdict is a pure function of rules, header and bundle.** A block is valid if its bundle has the header's length, encodes to its chunk root, gives its [line](../../../docs/proofs.md#the-checks), and takes the parent's head to the new head within the limits.
Fuel, stack depth, memory growth and floating point are deterministic. A clock, a failed fetch or a fault of the machine gives no verdict.
Anybody can send wrong bytes, so a wrong root is a verdict only if the bundle was rebuilt from chunks whose Merkle proofs lead to that root.

**R2. The producer signs the chunk root,** so backers cannot spoil an honest block's encoding. A block that its producer encoded badly can be saved, but rebuilds only to "invalid".

## Workers

Every validator runs what any owner sends, and a bug in an engine must not stop them all or leak their keys.
So rules run in *workers*: processes that hold no key, file or socket, and that seccomp confines. Each keeps to one chain. If a worker dies, or does nothing for 15 s, the run is repeated.

A module is admitted by [fixed caps](../../../chains/README.md#caps), never by a clock. It is rewritten to count its own fuel and stack, so every engine gives the same verdict. A hostile module can keep a compiler busy for ever, so nothing waits for one.
Blocks are interpreted by wasmi until Wasmtime has compiled their rules, and again if that code fails or overruns the block's time. Without seccomp they are always interpreted.

## Capacity

Any block that is not final can be disputed, so the validators must be able to check all such blocks again in time.
Each chain therefore reserves CPU time and bytes, and may have 30 s of that reservation *pending*, which means included and not yet final. This is its *credit*, and it always covers one largest block.
A block counts the time that its header declares, or else all that its terms allow. The relay chain includes nothing beyond the credit or [a grant](#lending), whatever backers sign.

A block from before a cut counts in full against the credit, but pays the rate as if it kept to the cut. Its chain holds room for one such block until the old terms end.

The genesis states what machine every validator has at least. The registrar can grant only as much credit as those machines could work off in 30 s, with a third silent and every block disputed (`relay/src/work.rs`).
The storms in `scenarios/granted` take all of that.
Each honest validator then checks half of all blocks in a large network, and all of them in one of up to twelve. No chain's credit depends on what another does.

Two more limits count blocks. A chain's *window* lets it run ahead of its final block by the blocks of 30 s, from 16 to 256.
Its *rate* is a token bucket that refills twice as fast as its blocks are due, so that it can catch up after an outage. The credit and the rate are the chain's *floor*.

## Lending

In calm times the floors leave the machines mostly idle, so the relay chain's *meter* lends the rest (`relay/src/meter`). A chain's *grant* is an amount of time, bytes and blocks.
A block that the grant covers is included whatever the floor says, and every included block uses the grant up. The relay chain enforces that, so lying backers gain a chain nothing beyond it. Backers read the same grant, and holders make room by what the chain has borrowed. For a prompt chain that has used half of its burst, backers work ahead by 0.6 credits, so that only pending blocks hold room.

After each relay block, the chains that have used half of their burst or of their credit get grants in *turns*. A turn is a fifth of the chain's credit, and goes to the chain that has had least for its reservation.

| limit | rule |
|---|---|
| The pool | Each chain counts its credit, or its pending blocks and its grant if those are more. The sum never exceeds what the genesis's machines clear under the worst attack: 24 s of declared time, which is what the registrar sells, since blocks may run for twice that, and 36 s of bytes. One chain is lent at most a quarter |
| Depth | A grant holds one turn or one largest block, and twice what the chain has pending, but never more than its credit. So an unused one keeps nothing from others |
| Promptness | A chain is passed over while one of its blocks has been pending for 6 s beyond its declared time. So lending stops under attack, and on machines that are slower than stated |
| Disks | A chain's bytes may run only an hour ahead of its own rate. A day's bytes are thus at most a 24th more than the rates allow |
| Blocks | None are granted beyond the genesis's blocks a second |
| Trust | A lapsed or invalid block ends the chain's grant, and it gets none for an hour. A chain with a burst below 16 never borrows |

Otherwise only an order for that chain, or a change of validators, takes a grant back. Where checks queue, those of a lent block are due 10 s later than others, so chains within their floors go first.
A registration does not wait for loans. Until those that were out at that moment have ended, the pool can be exceeded by the new chain's credit.

## Overload

Machines can be slower than the genesis says. The surplus should then wait with its producers, so that accepted blocks are still final soon. That is a *shortage* (`relay/src/meter/shortage.rs`), and it stops both floors and loans.

| step | rule |
|---|---|
| It begins | when a majority of the validators have signed that they are busy, and less than all floors has lately become final. A validator signs only if its own checks or its event loop are late, and the pending blocks would take over 9 s to clear. One that [has room](shortage.md#a-validator-that-has-room-keeps-silent) does not |
| Grants | Every block needs one. They go in turns to the chain that has had least for its reservation, until they and the pending blocks are what has lately become final in 12 s, [counted mostly from the beginning](a-shortage-measures-anew.md). A chain holds one turn, and as many more grants as it has blocks pending, or up to twice as many if it is fast. A grant that is unused for 15 s stays, and keeps nothing from others |
| Blocks under way | Each chain may still use up the credit that it had at the beginning, since backers may have accepted those blocks |
| It ends | when one and a half times all floors become final. Or once no majority has signed for about 10 s: the 12 s then grow, for at most 30 s, until no chain waits. Validators stop signing once it holds no chain back |

A chain's proof has its last granted block as `granted_through`, and its producer hands in no later one. The relay chain includes none, backers refuse them, and holders drop the chunks of those far beyond. So lying backers gain a chain no further turn.
Liars can slow approvals while every worker is idle, but a majority holds a quarter of the honest validators. If liars keep silent, it takes three quarters of those.
A first burst gets in before any shortage shows, so the 60 s hold only if the network can check about two blocks of each chain in that time.

A check for a high ticket is seldom needed, so it gives way to newer blocks' checks for some seconds.
A leader that is short of CPU proposes at the idle pace while a block has awaited approval for 5 s, since relay blocks take their CPU from the checks.
