---
round: 2
topic: "Rebuilding the pipeline"
summary: "Large relay blocks travel in erasure-coded pieces, and waiting entries by name. Names and halving are **replaced** by [entries](entries.md)."
---

# Getting entries to leaders, and relay blocks to everybody

The engine agrees on digests, and the blocks behind them are ours to move. `docs/protocol.md` says
how they move now. This file says why.

## The problem

The first design (commit f62fe12) sent blocks of up to 2 MiB whole, through about √n relayers whom the
leader named. It sent every waiting entry to every new leader. It collapsed at 1,000 validators, and
on thin links at 150 ([collapse.md](../capacity/collapse.md)). A full block took two steps of 4 s while nearly all
links were idle, the view failed, and the next leader proposed the same block again. Meanwhile those who
waited pulled whole copies, over the very links that were relaying. A review also showed that a leader
could aim relayers at anybody (L4), and that junk entries could take all of a validator's time (L3).

## The ways to spread a block

A hop costs 50 ms, and a lone message about 70 µs of CPU ([mesh.md](../network/mesh.md)). The table is arithmetic,
for a block of 1 MiB and 1,000 validators.

| | hops | most that one sends | messages to each | with a third of the relayers silent |
|---|---|---|---|---|
| directly | 1 | 999 blocks | 1 | no effect |
| whole, through √n relayers | 2 | 32 blocks | 1 | a third must pull |
| plain pieces down a tree of three levels | 3 | 10 blocks | 16 | 56% must pull each piece |
| coded stripes down trees of three levels | 3 | about 4 blocks | about 200 | 56% of the pieces are lost, so the code must triple the bytes |
| a coded piece through every validator | 2 | 1.5 blocks | 999 | no effect |
| **coded pieces of 16 KiB, in three groups** | 2 | 5.5 blocks | 118 | a group must pull once in a hundred blocks |

Only the first, second and last were built. They are one scheme: `groups` × `relayers`, of which `needed`
make up the block. Two hops mean that each piece depends on one relayer, so 1.8 times the bytes suffice
for a full block. The number of groups makes the leader's load equal to a relayer's.

We expected coding to pay at every size. It does not, because few relayers need a much larger margin:
4 pieces need 12 relayers, where 64 need 117. So small blocks go whole.

### Measured

These are simulated runs, with a round trip of 100 ms and bundles of 1 to 10 kB, all due at once.
`lattice-sim --scenario` prints the time from a proposal to the last honest vote for it, which includes
verifying the block. Each cell is the longest, in ms, of only 1 to 9 blocks. The variants change
`whole_block_bytes` and `direct_block_bytes` in `Config`.

| validators, link, chains | variant | to 96 KiB | to 256 KiB | to 512 KiB | to 1 MiB | blocks final |
|---|---|---|---|---|---|---|
| 150, 50 Mbit/s, 300 | the first design | | | | | 1 of 900 |
| | always whole | 272 | 1,181 | 2,926 | 6,087 | 107 of 300 |
| | **as chosen** | 272 | 376 | | 1,099 | all |
| | as chosen, 49 hostile | 316 | 362 | 417 | 1,035 | all |
| 600, 500 Mbit/s, 15 | always whole | 131 | 261 | | | all |
| | pieces from 16 kB | 132 | 158 | | | all |
| | **as chosen** | 132 | 159 | | | all |
| 1,000, 500 Mbit/s, 80 | **as chosen** | 167 | 177 | 241 | 311 | all |
| | as chosen, 333 hostile | 570 | | 219 | 289 | all |

The hostile validators ran `censor`, and for these runs were also made to cast no vote, so that every honest
vote was needed. A relayer that drips is no worse than a silent one, since no timer depends on it.

- The limit of 1 MiB and the names do not end the collapse alone: "always whole" has both.
- At 600 validators, pieces for blocks of 16 to 96 KiB gained no time. They raised the messages of this lane
  from 10 to 12 a second, and its bytes by 17%. With no pieces at all it was 4.4 messages.
- The slowest blocks under attack at 1,000 are the small ones, since a third of the validators must pull them.
- A leader first sent a block directly if that took up to 2 MiB in all. At 50 Mbit/s such a block took 459 ms,
  and a larger one through relayers 250 ms. So the limit is now 1 MiB.

### Not yet confirmed by a drill

All the figures above are from the simulator, and from before certificates replaced claims. There
`narrow-links` had a p99 of 6.4 s over two bursts, and 8.0 s over three with the earlier pulls. We ran
the real drill twice, for 42 s, and **it failed both times**: 1,390 of 2,100 blocks became final with claims, and
625 with certificates. Other work held the machine at a load of 200 to 290, and the validators got 16
and 11 cores, where the scenario took 21 when it had them. Their links carried only 5 and 2 Mbit/s, and there were few
pulls, so this was not the old storm. But it must be run again on a quiet machine before anybody relies on it.

### No signatures and no lists

The design note had the leader sign each piece with its recipients. That lets a hostile leader make
everybody send to everybody. A signed bitmap of who is up would have been better, but is not needed. The groups
follow from the view alone, and the leader's only choice is which of a group's first members to use.
It can use all of them, which makes about twice the traffic of an honest block in pieces, and eight times that of
a whole one. No single relayer sends more. Pieces are sorted by their Merkle root, and the rebuilt block
counts only if the leader or the engine names its digest.

## Pulling

The first design learnt how long to wait before a pull. A relayer can stretch such a wait, so it is now fixed.
Two versions of ours were wrong.

- Pulling after 800 ms was too early for a full block at 50 Mbit/s. In `narrow-links` whole copies were then a quarter
  of this lane's bytes. The wait for an announced block is now 1.2 s, and pulled pieces are under 1% of them.
- A large block was first pulled whole, from one peer, then two, then four. We thought that bounded.
  But on a slow link the answers of one round are still coming when the next begins, and each slows
  the others. A run of 60 validators at 10 Mbit/s had not ended when we stopped it, after four minutes of real time.
  Now each peer sends one piece, and the rounds grow apart. One burst of 300 blocks at that speed is final in 23 s.

## Entries

Pushing to two leaders costs no time when all is well. Names for everything would have added a round trip
to each of a block's three entries. Later leaders get names, so a backlog costs 13 bytes an entry in each view.

The hard part was letting one copy stand for three. If a leader skipped a name because it *held* such an
entry, one liar could send each leader a forgery under that name, and keep the real entry out for ever.
Verifying everything on arrival is what L3 forbids. So a coming leader builds a trial block on a worker,
and only what went into that counts as held. The trial also says how much room is left, finds forgers before
the real block is built, and fills the cache of signatures. If more than three senders name one entry, most of
them lie, and all are asked at once.

With 49 of 150 validators running `junk-entries` at 50 Mbit/s, the worst wait of 60 chains rose from 2.6 to 3.9 s.
The simulator charges for bytes and signatures but not for parsing, so that is not the whole cost.

A guaranteed share for each kind takes two passes over the pool, and only when not everything fits.
A leader's size limit grows by half after a success, where the design note doubled it. With doubling, every second
view would fail on a link that carries only half a block. We did not measure that choice.

An idle log makes a block about once a second. The plan was to lengthen the leader's time-out to
allow for that, but then every silent leader would cost more. The heartbeat is fitted inside the
time-out instead.

## Catching up

| Behind by | How |
|---|---|
| Up to 4 heights | Ancestors by digest, from the finalization |
| Up to 256 | Forwards by height, 16 sealed blocks an answer |
| More | A peer's snapshot, checked against a sealed header |

Walking back by digest was the first idea for all distances. It takes a round trip for each block,
holds them all in memory, and gives each a seal as long as the gap. It stays as the last resort,
because after a power cut it can be the only way: blocks are synced before they are final, and
seals are not. A validator's own disk is read by the same code as a peer's answer, so a damaged
block is just a gap. A jump skips the heights in between; they are fetched when somebody asks.

## What is not done

- Every validator writes and keeps every block for an hour: 1 GB at 300 KB a second. One snapshot
  comes from one peer.
- A liar that answers a pull with a false piece makes the asker send up to 119 small requests in each
  later round, instead of six.
- Peers may pull 32 MiB/s from one validator, whatever its link can carry.
- A third of 1,000 validators can each cost a leader one pairing in its turn, about 0.3 s in all, if they send
  their forgeries too late for a trial.
- The mesh does not drop pieces of a view that has ended. There is at most one for each peer and view.
