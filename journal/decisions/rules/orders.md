---
round: 2
topic: "Closing the holes"
summary: "A chain pays for its updates by the byte, uploads modules in parts, and is limited by the registrar."
---

# Orders, modules and the registrar

A review found three ways for a chain's owner to hurt other chains, with no malicious validator.
Orders went first into a relay block and carried whole modules, so 12 owners stopped all finality for
130 s. All modules shared 64 MiB, so 22 owners could leave no room for anybody's bug fix. And an owner
could raise its own limits to the network's caps, with no way to stop it.

## How a module travels

| option | verdict |
|---|---|
| Whole, in one order, last in the block | A module may have 4 MiB, and a relay block has less. |
| As a bundle does, with only its hash on the log | The cheapest for the log. But every validator needs every module before it can check a block, also after a jump to a snapshot, so it needs its own fetching, retention and repair. Not built. |
| **In parts of 64 KiB on the log** | Snapshots and catching up carry it already. The price is time: a relay block takes one part, and the command waits for each to be final. |

Only the last was built, so there are no figures for the others. Parts are not pipelined, which keeps
the old bound of one waiting order for each signer and chain. At 600 validators a 2 MiB module should
take some minutes; that was not measured.

The state's root covers a module's hash and the hash of each part, so a relay block hashes only what
it adds. A snapshot has each module once. It is still written whole every 64 heights, which is why all
quotas together stay at 64 MiB by default. That is room for 256 chains at the least default quota, or
ten with a 2 MiB module. The registrar can give smaller quotas, and the genesis more room.

## Who pays

Orders used to take a token from the chain's bucket for blocks. Once orders go last, a stolen producer
key could take every token, and the owner could never replace it. So a debt in bytes replaced the
token. The same number decides who is refused and whom a leader serves first.

The registrar has its own sequence numbers and its own place in every queue. With shared ones, an
owner could keep a suspension out of date for ever by sending orders of its own.

An owner's refused module goes on the log as an order without effect. If it were merely left out,
every leader would validate it again and nobody would pay.

A chain pays in full for a module that others have too. Sharing the cost would let one chain push
another over its quota by upgrading.

## New limits and suspension lose nothing

A header names its limits, so limits that changed at once would strand saved blocks. They start just
past the window of 16 blocks, and a suspension lets saved blocks in up to the same number. An abusive
chain with two colluding backers can therefore get 16 more blocks in. The registrar can name an earlier
start for new limits if it would rather strand them.

## Figures

All are single runs of a development build on a busy machine.

A drill of 30 s on four validators, with two honest chains:

| other chains | honest blocks final | p99 wait | cores each | MB each | Mbit/s out each |
|---|---|---|---|---|---|
| none | 30 of 30 | 0.24 s | 0.02 | 37 | 0.3 |
| 12 `order-flood` and 12 `hoard` | 30 of 30 | 0.43 s | 0.14 | 50 | 5.7 |

We guessed that a module's length bounded the time to admit it well enough. It did not, because the
cost of a function was compared with the limit only after all of it was validated. Admission now
stops at the first instruction that passes the limit.

| module | before | after |
|---|---|---|
| one `br_table` of 4 million targets that carry 64 values | 2,353 ms | 3 ms |
| 2 million calls that return 64 values | 875 ms | 0.3 ms |
| 2 million `nop`s, which is admitted | 47 ms | 45 ms |
| 4 MiB of empty custom sections, which is admitted | 93 ms | 82 ms |

So the worst that we found holds a relay block up for about 0.1 s, and its chain then owes 4 MiB,
which takes 70 minutes to pay. New limits admit each of the chain's waiting rules again, so one such
order can take a few times as long.

## What else went wrong

- The gateway noticed a change only by the owner's sequence number, so it never saw a suspension. The
  test on a running network found that.
- The first rule for admission let no small upgrade follow a full-sized one into a block.
- The simulator's test of hoarding passed with quotas switched off, since it stopped as soon as the
  hoarders reached them. It now runs on. It still passes with the orders' share of a block switched
  off; `relay/tests/machine/tenants.rs` fails then.
