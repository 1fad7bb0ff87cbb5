# A stopped network's keys close it, for a successor that keeps all they can show

[The protocol](argument-revivals.md) has the rule, R23. This page has the choices behind it.

## The problem

Three of seven validators lost their last 0.2 s of writes, and the network stopped for good, in four runs of four ([bug 36](../../bugs/bug-36-a-third-fenced.md)). Four disks were whole, and no command could use them.
And since this release runs only version 4, a stopped network of version 2 or 3 had no program. [The carry-over](carry-over.md) took only version 1, needed it running, and stopped its chains by orders, which gave it the bugs 1301, 2070, 2073 and 1340.

## How far the old state goes

| option | why not, or why |
|---|---|
| The newest snapshot | It is up to 80 relay blocks old. In the golden folders it lacks a chain, six orders and final blocks |
| The snapshot and every stored proof | Proofs are synced every 16 heights, so a power cut loses some everywhere at once. Orders and punishments have none |
| The snapshot and the finalized relay blocks | Liars who collect the votes can show one client a finalization, and hide it from the revivers |
| **The snapshot and the notarized relay blocks** | Each honest voter has the block and its notarization on disk, so any quorum of whole disks has them. It may keep a block that never was final. That one was approved and undisputed, so it could have been |
| Every pending block that the signers run again | It needs the bundles, and keeps nothing that was final and the last option loses |

**Replaying the old versions.** A copy of their relay crate would be 8,000 lines for each. A certified block needs no check, though, and a successor needs only tips, terms and punishments. That is a machine of 200 lines, and 250 for the orders.
We first counted `late` votes without the grace, to save ten lines. Liars' early votes would then have lapsed a block that the old program made final.
The machine is checked against the old programs: with every snapshot and proof removed, it gives their tips and offences from the genesis on.

## Who decides

| option | why not, or why |
|---|---|
| The registrar signs a file, as before | It can leave out what it likes, and its key may be lost too |
| Anybody proposes, and each key signs or refuses | Each key has one signature. If some sign before another shows a later proof, no successor can ever get a quorum |
| Endorse first, and sign on a quorum of endorsements | Liars hold theirs back until the proposal is replaced, and then split the signatures all the same |
| **The ceremony's consensus, and then one signature** | It was there, with its folder and its tests. It took a trait of three methods, and two more kinds of letter |

Nothing is left to choose but the machines of version 1. So there is no coordinator, and an operator has one command.
It waits for every validator unless told otherwise, since a liar could else hurry it past the only whole disk.

## The link

We began with a new kind of link, a hashed flag and a list of tips. None was needed. The quorum signs a finalization of one made-up header that has a closing's root, and every verifier follows it unchanged, also those of versions 2 and 3.

That header has a root of rulings too. A block from a notarized relay block has no proof, and its gateway would wait for ever. So the closing rules it final.
A later quick proof needs only the same: one more kind of evidence, whose blocks join those rulings.

**A wrong guess:** that the successor's first state could hold the closing. Founders add up different quorums' signatures, so their roots would have differed. The closing now reaches the relay chain as an arrival with no leaves, which is 8 lines.
That also keeps the beacons of heights 0 and 1, which a successor publishes early, from drawing any block's checkers.

## Old bundles and proofs

| option | why not, or why |
|---|---|
| Only export them | A bundle needs the folders of 201 operators on one machine |
| Serve them from the old folder | Validators would link the frozen formats for ever |
| A stand-in for the old API | One more server and port for each operator, and its wiped third would deny blocks |
| **A copy in the new data directory** | It doubles the disk until the old folder is deleted. It is [repaired, and compared before any denial](repairing-an-estate.md) |

A report first carried its validator's new address. That would have bypassed the checks on a move, so only moves that a client would follow are kept.
Keepers of untaken messages were drawn by the genesis hash. A revival would have drawn others, who have no copy and no epoch to ask. They are now drawn by the hash from before any revival.

## Keeping a key out of its old epoch

An old program reads no note, and its data must not change. But it cannot start without its configuration, so that is renamed first and replaced last. An operator who writes another on purpose counts as a liar.

## Figures

Real processes on a busy machine, one run each, and on four cores unless it says otherwise.

| what | result |
|---|---|
| Three of seven rolled back, 100 ms apart, with gateways that nobody tells | A new block was final within 4 s of the validators' start, and the backlog within 5 s. None of 370 answers broke a promise |
| Forty of 100 wiped under load, on ten cores | The meeting and the copies took 10.9 s. All 128 blocks are final once, and 396 proofs verify |
| Networks of versions 1, 2 and 3, killed with queues, one disk lost | 150, 81 and 138 blocks final once each. All 611 proofs verify with the first genesis |

## What is left

- A closed epoch, or one whose chains are away, cannot be revived. It would need the leaves of both epochs.
- Liars who alone have the newest snapshot can withhold the proofs of its last blocks.
- After a fork, a block that both histories made final may be listed as lost.
