---
round: 2
topic: "Closing the holes"
summary: "Each finding is listed with its fix and its test."
---

# The review of commit f62fe12

Commit f62fe12 was read and attacked as an outside auditor would do it. The review forged no proof, made no
fork, and got no honest validator punished. It did find one break of safety, one permanent halt, and many
ways to break the promise of finality within 60 s. Most have the same cause: two parties share something
scarce, and the one who makes the work does not pay for it. [docs/resources.md](../decisions/code/who-pays.md) now
lists every such thing with its payer.

The journal and the commits refer to the findings by the names below. Most of the review's figures come from
single runs of four validators on two cores. Paths that do not begin with `testing/` are under `crates/`.

## Wrong answers

| | finding | fix | test |
|---|---|---|---|
| W1 | The key generation tolerates 199 liars of 600, and we promise 200. With that one more, the last dealer could choose the beacon's key, and an unchecked block became final. | [Each dealer proves possession of its constant term.](../decisions/aims/thresholds.md) | `node/src/ceremony/rogue_tests.rs`, `protocol/tests/thresholds.rs` |
| W2 | A saved block could be called unknown, repair could say "done" too early, and a validator that often restarted never pruned. | [Such answers need a count that proves them.](../decisions/reads/answers.md) | `testing/sim/tests/answers.rs`, `testing/sim/tests/repair.rs` |
| W3 | Data in another format was silently treated as lost, and every fatal error advised emptying the directory. A careless upgrade could end the network. | [Every format has a version, and another one is refused.](../decisions/epochs-and-versions/formats.md) | `consensus/tests/consensus/formats.rs`, `node/tests/files.rs` |

## The relay chain stops

| | finding | fix | test |
|---|---|---|---|
| L1 | Liars who notarized and never finalized made validators drop blocks that finality needed. The halt outlasted the fault. | [After 32 such views, leaders propose the parent again.](../decisions/consensus/halts.md) | `consensus/tests/consensus/unfinalized.rs` |
| L2 | Seven hostile leaders in a row stopped the chain for 70 s in every rotation, and a founder could arrange such a run. | [The beacon shuffles the leaders, and a view has one deadline that they cannot stretch.](../decisions/consensus/leaders.md) | `consensus/tests/consensus/leaders.rs`, `testing/sim/tests/leaders.rs` |
| L3 | Junk entries within the byte budget took all the importer's time. Two liars of seven stopped finality for 99 s. | [A validator reads entries only near its own turn, and charges each to its sender, useless ones most.](../decisions/consensus/relay-blocks.md#entries) | `consensus/tests/consensus/entries.rs`, and the liar `junk-entries` |
| L4 | Relayers forwarded a leader's junk to any list that it named, which turned 156 MiB into 4,990 MiB. | [Relayers and their groups follow from the view.](../decisions/consensus/relay-blocks.md) A relayer checks size and hash, and passes on one message in a view. | `consensus/tests/consensus/blocks.rs` |
| L5 | One liar could replay a validator's old nonces, and so keep it from ever voting again after a lost disk. | [Nonces are numbered.](../decisions/consensus/halts.md#replayed-nonces) | `testing/sim/tests/halts.rs` |
| L6 | A stranger's empty connections pushed out members' handshakes, and left a validator without peers for 90 s. | [A member proves itself in its first bytes.](../decisions/network/strangers.md#the-mesh) | `net/tests/mesh.rs` |
| L7 | Clocks that were an hour ahead for 8 s stopped the chain for an hour. | [Timers are monotonic, and a jump is believed only after a minute.](../decisions/consensus/halts.md#clocks) | `consensus/tests/consensus/clocks.rs` |
| L8 | One flipped bit in a segment file's header prevented a start. | [It counts as damage, which peers repair.](../decisions/epochs-and-versions/formats.md) | `store/tests/store.rs` |
| L9 | Eight peers could take all of a validator's catch-up reads, and a liar could drip a snapshot for 170 s. | [All peers share one budget, and a snapshot has a deadline.](../decisions/consensus/halts.md#catch-up-reads-and-snapshots) | `consensus/tests/consensus/catching_up.rs` |

## Liars delay blocks

| | finding | fix | test |
|---|---|---|---|
| V1 | The cap on checkers assumed that 401 honest validators had committed to tickets, and inclusion guarantees 201. Approval took up to 28 minutes. | The cap was made to count late commitments (3d961ca). Collectors have since replaced it. Their ceiling is computed from the number of tickets, and with the fewest it reaches everybody in 20 s. | `policy/src/assignment.rs`, `relay/tests/machine/approval.rs` |
| V2 | Liars took turns to send one bad signature before each try at an aggregate. A certificate took 19 s, and a beacon 22 s. | [After one failure, only proven signatures are combined.](../decisions/approval/forgeries.md) | `protocol/tests/signatures.rs` |
| V3 | A replayed chunk earned a signature without using its sender's budget. | It costs what a request for that signature costs. | `testing/sim/tests/floods.rs` |
| V4 | We had written that each try at an invalid block costs two new backers. But 39 liars can cover all 60 groups. | [The text is corrected.](../../docs/protocol.md) The odds of one try stand. | None, since no code changed. |

## One chain's owner, or a stranger, stops the other chains

| | finding | fix | test |
|---|---|---|---|
| T1 | Padded upgrades went first into a relay block and filled it. Twelve owners stopped finality for 130 s. | [Chain updates go last, and their chain pays by the byte.](../decisions/rules/orders.md) | `relay/tests/machine/tenants.rs`, `testing/sim/tests/owners.rs` |
| T2 | Workers were shared between checks and not chains, and the default fuel could last 47 s. Honest blocks waited up to 105 s. | [Workers are shared by chain, and cache misses have a price.](../decisions/capacity/tenants.md) | `validator/src/scheduler/tests.rs`, `executor/tests/prices.rs`, `testing/sim/tests/costly_rules.rs` |
| T3 | Paused checks kept their memory without a limit, and a validator grew to 6.2 GB. | [A run reserves its memory from one budget.](../decisions/capacity/tenants.md#memory) | `validator/src/scheduler/tests.rs` |
| T4 | An owner could raise its own limits, and an abusive chain could not be suspended. | [The registrar sets an allowance, and can suspend a chain.](../decisions/rules/orders.md) | `relay/tests/machine/tenants.rs`, `cli/tests/clients/registrar.rs` |
| T5 | An admitted module took 21 s to compile, and every check compiled it again on a checker's thread. | [The estimate counts the values that calls move. A thread of its own compiles each module once.](../decisions/capacity/tenants.md#compiling) | `executor/tests/admission.rs`, `validator/src/compiler.rs` |
| T6 | 22 owners could fill the network's 64 MiB for modules with upgrades that never start. | [Each chain has a quota.](../decisions/rules/orders.md) | `relay/tests/machine/tenants.rs` |
| T7 | Anonymous long polls pushed out signed hand-ins, so that one of 1.6 s took 71 s. | [Each chain's hand-ins have places of their own.](../decisions/network/strangers.md#http) | `cli/tests/clients/strangers.rs` |
| T8 | Idle connections used up a gateway's open files, and it then could not write to its disk. | [Connections get at most a quarter of the files.](../decisions/network/strangers.md#http) | `cli/tests/clients/strangers.rs` |

## The tests could not see the scale

| | finding | fix | test |
|---|---|---|---|
| S1 | The simulator ran at most 13 validators, too few for the draw to matter. With R6 broken, all its tests passed. | [It has large seeds and a low soundness setting.](../decisions/testing/simulated-scale.md) Two broken forms of R6 are planted bugs. | `testing/sim/tests/draw.rs` |
| S2 | Seventeen heuristics could be switched off together, and no test failed. | In part. Escalation and the throttle are deleted, with their heuristics. [A batch of seeds fails if a listed mechanism never acted](../decisions/testing/simulated-scale.md#counting-mechanisms), but not all are listed, and acting is not the same as being needed. Nobody has switched off each remaining one in turn. | `testing/sim/tests/seeds.rs`, `testing/sim/mechanisms.txt` |
| S3 | Tuning was hashed into the state root, so two builds could fork. Nothing logged that, and nothing pinned the formats. | [Golden vectors pin the roots](../../docs/formats.md#golden-vectors), and a root that differs is logged and counted. Escalation and its tuning have left the state. What remains there is admission, whose three values are in the genesis, and [one constant](../decisions/code/constants.md#the-count) for the relay chain's timers. | `relay/src/golden/protocol.rs`, `consensus/src/import/block.rs` |
