---
round: 1
topic: "Tests and reviews"
summary: "The real validator runs under a seeded simulator, which checks each vote as it is sent."
since: "[Extended.](simulated-scale.md)"
---

# The simulator and the fuzzer

How to run them is in `docs/simulator.md`. Times below are from a busy 32-core machine.

## The problem

A drill takes minutes, gives one schedule, and cannot be repeated. The rules about restarts (R10 to
R12) fail only when a crash falls between two particular steps. We needed many schedules, cheaply,
and a way back to any that failed.

## Choices

**The real validator, not a model.** It runs under commonware's deterministic runtime through the
same seams as in production. Nothing is stubbed, not even the signatures, which is why networks
are small: 4 to 13. At that size `need` is always `faulty` + 1, so random plans say nothing about
tranches or escalation; `escalation.md` and `tickets.md` covered those.
[simulated-scale.md](simulated-scale.md) tells how that limit was lifted later.

**Our own network and disks.** Commonware's simulated network ran out of ports at 168 validators
(earlier research), and its power loss hits the whole runtime. Ours are a heap of packets and one
`SimDisk` each. A pause and a panic also needed to hit one validator alone, so every task of a
validator is polled through an `Overseer` that can freeze it or note its death.

**Check at the moment of sending.** The first checker only looked for two contradicting votes.
With the record's sync removed, the crash test then failed for the wrong reason: R11 noticed the
forgotten votes, fenced half the network, and the test reported a stall. One defence hid the loss
of the other. Now each vote, verdict and receipt is looked up in the sender's *synced* bytes as it
leaves, which needs no lucky crash. The price is that the checker knows how the gate names a
verdict, and that records are not compressed.

**A second reading of the log.** The checker takes rulings from `lattice-relay`, and judges each
with about 200 lines of its own, R6 included (in floating point, where the original uses integers).

## What it found

The first 400 seeds ran within minutes of the validator's first compiling, at 0.7 CPU-seconds each.
I expected safety bugs in restarts. There were none, then or later. All three findings were in
repair, and all came from blocks that were *never* saved, which anyone with one liar can make.

| found by | symptom | fix |
|---|---|---|
| 8 of the first 400 seeds | One honest validator held a chunk of such a block, and a liar kept silent. Others tried six times for 20 s, gave up, and met it again in the next minute's spot check. Repair never reported "done", and such blocks held its six slots ahead of real ones. | They are remembered as doubtful, go last, and no longer count as missing. A repair fetch that gets nothing for 5 s ends. |
| 1 of 300 harsher seeds | 65 such blocks still took over two minutes. | The wait is 1 s once two thirds have answered. |
| 1 of 120 fuzzing runs | Each spot check found some 30 new ones and tried each six times, so some validator was always repairing. | A spot check's finds get one try. |

These fixes went too far: repair could say "done" with a saved block still missing.
[changed-tests.md](../../reviews/changed-tests.md) tells how that was found and mended.

## Where the test was wrong

- One seed stalled for ever with 2 liars among 6. That is within the safety bound, but progress
  needs their help, so the plan has them repent after the storm. Both had voted twice and then
  crashed; shown their own forged votes, they fenced themselves (R12), and no quorum was left. The
  design does not promise progress there, and for a while such plans were checked for safety only.
  Now a liar hides those votes from its own validator, and every plan must make progress.
- The crash-at-every-sending test left its last crash armed after the script had stopped restarting
  the victim. Now that crash still strikes, and the victim is restarted.
- The 24-hour test let the producer draw its backers, and a backer gives itself its chunk. When
  another change moved the draw, there was one holder too many, and the test said so. It now names
  its backers; what it requires is the same.

## Fuzzing

Coverage-guided fuzzing of the decoders would mostly exercise borsh. The handlers behind them need
a live validator in the right state, with real ids, heights and signatures. So the corpus is a
running network's own traffic. Mutation favours the places where numbers start, retries mutants
that do not decode, and signs half of them afresh. 93% of the messages decode.

The long run (`--seeds 120 --fuzz 40000`, 220 s on 8 cores, after the last fix above):

| inputs | kind |
|---:|---|
| 4,454,712 | peers' messages on all four lanes; 310,545 of them were also applied as relay blocks |
| 445,600 | snapshots |
| 112,524 | proofs, as JSON and as borsh |
| 111,400 | geneses |
| 111,400 | modules, of which 26,842 were admitted, compiled and run |
| 63,263 | signed orders |
| 51,302 | signed headers, handed in and spread |
| 500,000 | HTTP requests (`--seeds 10 --fuzz 50000 --http`), of which 492,760 were answered within 20 ms |

Nothing panicked, and nothing false was accepted. There is no coverage measurement.

### What the simulator replaces

The mesh, the gateway and the client never run under the simulator, so they have fuzzers of their
own. Random bytes would die at the first signature or tag. So the mesh's liar is a member, which
spoils a real outbox's frames *before* sealing them, and the client's spoils one field of a true
document. One long run of each (`FUZZ_SEED=1`, 11 to 46 s each on an overloaded machine):

| inputs | kind | what must hold, besides no panic | `FUZZ_TIMES` |
|---:|---|---|---:|
| 16,000 | handshakes with a live listener, one of the three messages changed or replayed | none makes a connection | 40 |
| 151,105 | records in 15,000 real sessions, of which 10,967 were cut off | an honest peer keeps its connection, and is heard on every lane | 50 |
| 20,341,357 | frames, in 300,000 sequences, to the frame reader and the intake | a lane holds no more than a window and a message | 100 |
| 18,000 | requests to a gateway, two thirds of them made from posts; 4,408 got 200 or 202, and 703 no answer in 0.5 s | no 500, errors are problem documents, nothing passes without the token, an honest post works afterwards | 15 |
| 180,448 | spoiled answers to 60,000 questions: statuses, chains, proofs, rules, bundles, hand-in streams, problems | what the client calls verified is true | 40 |
| 3,390 | spoiled answers to 720 deliveries | the same | 15 |

Those runs found nothing, yet the client had two bugs. One came from a short run with `FUZZ_SEED=5`,
which happened to zero both the key and the signature of a saved block's header. That pair verifies
(ZIP 215), and showed that the client took a backer's copy of the header signed by *any* key. The
block was truly saved, but the client would then offer the log a candidate that it refuses. Now the
client puts its own signed header in the candidate.

The other came from listing its limits for the test of endless
answers. It read a bundle up to the length in the block's header, which it checks only against the id.
Anyone can make up a header that says 4 GiB and ask a gateway for that id, and one lying validator
can then feed it that much. In the test it swallowed all 128 MiB on offer. Now it stops at 5 MiB.

Four bugs were planted by hand, and the short run meant for each failed: a looser credit check, an
`unwrap` on a record that fails to open, an unverified proof, and a missing token let through.

Not covered: the bound on memory is counted at the intake, not measured in a process. The gateway's
validators are a script that never finalizes a new block. The client library reads no event streams,
so only their serving is fuzzed.

## Planted bugs

`experiments/planted-bugs/run` applies each to a copy, and requires a named test to pass before and
to fail after, in the expected words. All eleven are caught, and so are
[two broken forms of R6](simulated-scale.md#a-low-soundness-setting) that were added later.

| bug | the checker says |
|---|---|
| approve without checking | invalid block is final |
| skip the re-encode | a dispute's ruling is the opposite of the truth |
| finalize during a dispute | final, but a dispute on it is open |
| a threshold one too low | invalid block is final |
| punish silence | honest validator was punished |
| accept a forged parent head | invalid block is final |
| no sync before a vote, a verdict, or a receipt (three) | it was sent before it was synced |
| vote on the word of only a third | honest validator signed a false verdict |
| no fence after a rollback | signed Notarize for two blocks in one view |

I guessed that skipping the re-encode would simply finalize the bad block. It split the honest
validators instead, by which chunks each had fetched, and an honest one was punished.

## Random seeds so far

Plans grew harsher as we went, so these are not one sample. After the second fix, 2,200 seeds (from
300, 2000, 3000 and 5000, on four commits) ended with no violation. The last 400 made 8,521 blocks
final, put 190 invalid ones on the log, and opened 311 disputes, in 84 s on 8 cores. The fixed seeds,
three new ones, a short fuzz and the scripted tests take 43 CPU-seconds in `cargo test`.

## Ten thousand seeds

After 2,200 clean seeds we expected 10,000 to be a formality. Seeds 100000 to 109999, on a commit that a
rebase has since replaced, failed 22 times. Any change can make a seed another run, so the remedies were first tried
on that commit, where all but the two double votes and one of the repairs then passed.

| seeds | what happened | remedy |
|---|---|---|
| 1 | **The log stalled for two minutes with an honest quorum.** While a liar was needed for the quorum, it helped views to fail, and each failure lengthened the time-outs: up to a hundredfold. When the network had healed, one useless turn took that long. | Failed views lengthen the wait for a leader to 10 s at most. A network slower than that needs a larger `patience_ms`. |
| 2 | **An honest validator voted twice.** A power cut lost the note that says how much is synced, and then a bit flipped in the newest record of votes. It looked torn and was dropped, and no peer that answered had seen the vote. `store.md` had named this case, and trusted R11. | The record is written twice, in one sync, and either copy will do. |
| 2 | Repair was never finished everywhere at once: each minute's spot checks found more blocks that were never saved. | They still get their try, but no longer count as missing. This changes what is reported, not what is restored. |
| 1 | A liar backed a block that it had already called invalid, and its own gate stopped it. | Liars stick to their story. |
| 9 | *The checker was wrong.* A bit flipped in a write that was on its way to the disk, so the checker found no such bytes, and called the vote or receipt unsynced. | It also looks at the synced bytes with the flips undone. |
| 7 | *The checker was wrong.* A false dispute was upheld before the block had its draw or its approvals. R7 counts that as approval, and two thirds of the votes are more than R6 ever asks. | It accepts a block whose upholding it has itself counted. |

For the double vote we weighed three other remedies, and built none. Syncing the note doubles the
wait of every vote. Fencing on any torn tail would let one blackout fence everybody. Mending one bit
from the checksum would now and then "mend" a torn record into wrong bytes. The remedy changes the
disk's layout, so those two seeds cannot show it: a store test flips every bit in turn instead.
We took damage to *both* copies to be too rare to matter, until seed 501912 did just that. Now two
bad copies whose bytes can be mixed into a sound one count as damage, and fence the validator. So does
[almost all worse damage](../storage/store.md#what-one-sync-cannot-tell).

| commit | seeds | failed |
|---|---|---|
| that commit | 100000 to 109999 | 22 |
| fb60aad, with all remedies but that for spot checks | the same | 1, the spot checks |
| a later one, also rebased away | 200000 to 209999 | 0 |
| 7bfd66c, with juries | 300000 to 309999 and 400000 to 409999 | 1: seed 406633 |
| e1ab49b | 500000 to 509999 | 1: seed 501912 |
| 0c6d301, with its remedy | the same | 0 |

In seed 406633 a producer had flooded for five minutes, and left hundreds of blocks that were never
saved. A validator that came back tried each six times, waiting a second for a silent liar each
time, six blocks at once. Two minutes later it still listed 406 as missing. Fewer tries would give
up on real blocks whose holders are slow. So each such block now makes room for one more at once, up
to 32, and rebuilds are bounded in bytes rather than in number. That repair now takes about 95 s, the
real chunks under 60. It still grows with the length of the flood.

## Notes for whoever changes version 4

- A loop that grows with the load costs simulated time only if it counts its turns with `probe::visiting`.
- With `--rented`, the simulator came within a tenth of the reference load's wait on 500 real machines.
- Each seed has a chain with two gateways, which meet power cuts, old disks, upgrades and changes of validators, while teams post, repeat and fail over. The checker demands that every 200 ends, that no body is final twice, and that no refusal is false. `lattice-sim --gateways` plays small networks with little else.
- The strategy `no-hints.toml` drops every message that only saves time. A test fails if a new kind of message is neither dropped there nor listed as needed.

| promise | its own tests |
|---|---|
| A saved block lasts 24 hours. | `retention`, `durability`, `repair` |
| No invalid block is final. | `inclusion`, `approval`, `attacks` |
| Disputes end, and punish no honest validator. | `disputes`, `lapses` |
| A restart contradicts no vote. | `restarts`, `old_disks`, `fenced` |
| Finality trails by under 60 s. | `stalls`, `leaders`, `floods`, `overload` |
