# Each start compares its estate with its peers', and denies only what their lists lack too

An *estate* is a validator's copy of a revived epoch's proofs, and of its own chunks. Nothing repaired it ([bug 4014](../../bugs/bug-4014-nothing-repaired-a-revived-epochs-chunks.md)), and a validator denied what its copy lacked ([bug 4027](../../bugs/bug-4027-a-revived-validator-denied-young-blocks.md)). Both need the same knowledge: what there is.

## What is owed

None of the other options was built, so their figures are calculated, for 600 validators and 60 chains. That is 4.3 million keys.

| option | why not, or why |
|---|---|
| The ordinary stores and repair | They go by the relay chain's records, ticks and signed headers, all of the running genesis. The old versions' blocks have none that the successor could check |
| An agreed list in the genesis | Each operator would put 69 MB into the shared folder, and none can prove that a block was stored |
| Ask all peers before each denial | A client that wants a denial asks a third of the validators, so each unknown id would cost 240,000 requests. And it repairs nothing |
| Fetch each peer's keys | 41 GB at every start |
| **Compare sums of lists** | At most 90 KB from each peer, and then only the lists that differ |

Keys fall into 4,096 lists by chain and number, since honest estates differ mostly in their oldest and newest blocks. For each peer a task restores what that lists: a proof from that peer, and a chunk by rebuilding its bundle. A liar holds up only its own task.
Repair shares its pace, its rule for denials and the disk's reserve with the ordinary one.

Any quorum has an honest holder of each saved block. So an estate is whole once it has all that a quorum lists, and may then deny any other key by itself. A revival often follows the loss of more than a third, so other peers count too while records keep coming back.
A chunk stays missing while silent validators could make a rebuild possible. It is given up once too many deny it, or once its day is over.

**A wrong guess:** that one comparison with each peer is enough. A latecomer's service can start empty, and get its old chunks afterwards. So each peer is asked again, one a second.

## The index

It has one checksum, and is only a short cut: the records describe themselves. If it fails, or is version 4's, they are read through, and its words serve as hints at where one begins after damage.

## The cost

Measured in a development build on a busy machine, one run each.

| what | small | large |
|---|---|---|
| Writing an estate, in CPU time | 1,000 keys: 12 ms | a million: 7.7 s |
| Opening it | under 1 ms | 0.4 s, or 6.3 s without its index |
| Its index | 32 KB | 32 MB on disk, and at most 117 MB in memory. Before, it took 16 MB and no memory |
| From a start without an estate to `chunks_missing` 0, among four | 300 blocks of 1 KB: 36.8 s | 30 of 4 MB: 36.5 s |
| The same with its estate | 36.3 s | 36.4 s |

Any restart waits that long for its earlier votes to lapse, which hides the repair. Nothing was run among hundreds of validators.

## What is left

- No peers help, as they do in ordinary repair. So a new disk rebuilds every bundle itself, and among 600 validators at full load would need most of the day. It is not ready meanwhile.
- A read asks 16 peers at a time, so hundreds of silent ones make it fail with 503.
- A proof that no disk has gets 410, however young it is.
- If the number of validators divides by three, a full third of liars can invent blocks that rebuild. Those take repair's pace, and never the disk's reserve.
- `migrate export` holds the index of each estate that it is given in memory.
