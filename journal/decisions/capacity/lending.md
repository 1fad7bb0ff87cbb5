---
summary: "The relay chain lends idle capacity in turns, from a pool that counts every chain's credit as used."
---

# Lending idle capacity

**The problem.** A chain at four blocks a second grew sixfold for a minute, alone on a devnet, and its p99 was 41 to 46 s. Its rate allowed twice its reservation, however idle the machines were.
[The protocol](argument-capacity.md#lending) has the rules.

## One bucket, or a floor and a grant?

The prototype had one bucket for each chain, in milliseconds of its reservation, in place of both the rate and the credit.

| option | why, or why not |
|---|---|
| Only delete the rate | The credit alone keeps the 60 s, and would have served that chain. But nothing would bound disks, repair or blocks a second, and a full network would stop at about 40 s of execution a second |
| One bucket, as prototyped | Every bucket changes in every relay block, so each chain's leaf is hashed again. A default chain's burst of 16 small blocks shrinks to one until loans arrive. Floors go on beside a full pool, so the sum reaches 60 s after a stall. And it needs producers that read their bucket, or accepted blocks waited 89 s |
| **The floor as it was, and a grant beside it** | Chosen. A calm chain never meets the meter, and a relay block without borrowers costs nothing. The pool counts each chain's whole credit, used or not, so it is a true bound |

The price is that an idle chain's *credit* is not lent, though its throughput is. In a network that is sold out, a borrower can only use its own credit faster, and share a third of the pool's bytes.

## What differs from the prototype

- **The pool has 24 s of time, and not 36.** We built 36 s, and it broke the promise: where every chain runs for twice what it declares, blocks were pending for 68 to 74 s (`costly_neighbours::costliest`). The prototype's attacks had no overruns.
  Lending only to chains that have kept to their time is no cure, since they can all begin to overrun at once. More needs lent blocks to lapse sooner than others.
- **A grant has time, bytes and blocks, and no single weight.** With one number, a chain whose largest block is long beside its mean would hold hundreds of times its bytes, and four such chains could keep the pool for ever. Now an unused grant lies within its own chain's credit.
- **Bytes may run an hour ahead of the chain's own rate,** and do not go by a disk size in the genesis. We first wanted one budget for the network, as large as the registrar could sell. Among four validators that lets one chain write 1.5 TB a day, where `lattice doctor` asks for 42 GB.
  The own hour needs no new field, and leaves repair's sums alone. A chain can run at six times its bytes for 30 minutes.
- **Blocks a second are a rate, and no part of the pool.** As pending blocks, 36 s of them would allow 900 a second on machines that state 150.
- **The window stays.** A fourfold one would move the end of every cut and upgrade. Sixteen blocks suffice for eight times the rate.
- **A lent block is checked a constant 10 s later.** Only that block is, so a chain that once borrowed is not behind for ever under attack. Its lateness is no sign of overload, and its collectors are patient.
- **`--burst` below 16 turns lending off.** Whoever set one wanted a limit, and dozens of tests hold their queues by it.

Backers and holders keep their own buckets, since siblings spend no grant. Each block that a chain borrows for refills them. Time that is lent would so have bought room on disks, so bytes have a second bucket that nothing but time refills.

## Results

Four real validators on three cores of a busy machine, in an optimized debug build. The calm p99 was 0.4 s.

| for a minute | before | p99 now |
|---|---|---|
| Blocks that declare 14 times their mean (5 s) | 41 s or more in all three | 0.4 s |
| Six times the size | | 0.6 s |
| Six times the count | | 0.9 s, and 2.3 s in a run beside a heavy build |

Simulated among 600, `peaks/busiest-peak` carried 42 s of execution a second **with the pool of 36 s,** where the rate allowed a calculated 19. The steady chains' p99 was 3.05 s, and no accepted block waited over 15.6 s. With 24 s it has not been played. The credits then bind, at a calculated 30 s a second.

**It costs** about 330 lines in the relay, and 8 bytes in a chain's proof.

## Backers work ahead

In a network that is sold out, a borrower's throughput is its credit over the time for which a block holds it. Backers counted that from the hand-in, although the pool bounds only what is pending.

| option | why, or why not |
|---|---|
| Lent blocks lapse at 1.25 times their time, and the pool has 38 s | The floors alone fill the pool if they overrun, so every block of a borrower would need that limit. Honest blocks could then lapse by noise, which loses their place. Not built |
| **Backers take a prompt borrower's blocks up to 1.6 credits** | The relay chain includes no more than before. Those blocks have no grant yet, so under attack they wait longer from acceptance: a calculated 38 s for all |

In one simulated run each of [`credit-bound`](../../../experiments/lax-backers/credit-bound.toml), among 13, 39 blocks became final in 6 s where 32 had, and the longest wait from acceptance went from 14 to 16 s. With it, `peaks/hogs-at-the-peak` took at most 29 s from acceptance.

**The peak among 600** was [measured later](../../measurements/the-meters-targets.md), at 40 s a second. Its limits for `busiest-peak`, all calculated:

| limit | s of execution a second |
|---|---|
| 26 chains with 5 blocks of 2 s, each held for 7 s from its hand-in | 37 |
| The same with 8 blocks | 59 |
| Seven workers, at 57 checks and 3 backers a block | 70 |
| The same at 84 checks, which the prototype had at its peak | 48 |

So 60 needs the surplus checks gone as well. The prototype, with as much under way, carried 50.
