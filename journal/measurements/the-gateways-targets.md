# The gateway's targets, at the release

These are the targets of the gateway's redesign, played on real processes. They shared four to eight cores with other work, on a machine with five times as many busy threads as cores. So the times are upper bounds, and each is one run unless it says otherwise. Three rows were played again once the machine was calm.
The rows marked * are of the release, cba5358c. The others are of db9eea03 with [two changes to `/prepare`](../decisions/rules/ethereum-node.md#the-gateways-two-waits). The scripts and cases are in `testing/promises`.

| | target | measured | | by |
|---|---|---|---|---|
| A chain of 100 ms that awaits each answer, 100 ms away * | keeps up | 132 of 200 blocks, at 145 ms a post and a round trip of 119. All 200 with `current=false` | **Missed.** One round trip is the floor for a 200 that is as safe | `post_speed.py` |
| Posts of 5 MiB to a gateway on two cores * | 10 a second, adding under 50 ms | Calm: 10 a second for 3 s, with a median of 24 to 30 ms and at most 179. Busy: 5 a second, at 174 to 180 ms. Three runs each | Met by the median post, when it has its two cores | `gateway_speed.py large` |
| 5 MiB with 0.5% lost | 4 s | 1.6 to 2.7 s, and 3.2 to 4.0 where BBR is refused | Met | `lossy_uploads`, and `…_without_bbr` |
| The same with 1% | 6 s | 1.1 to 2.0 s, and 3.7 to 4.9 | Met | with `LOSS=0.01` |
| After a firewall has forgotten the connections | 2 s | 1.35 s | Met | `forgotten_connections` |
| A path that drops large packets | 10 s, with the cause | 1.2 s, and the log names it | Met | `large_packets_vanish` |
| Six validators of ten are reached * | one slow post | One of 2.0 s, and then 0.4 to 0.6 as before | Met | `gateway_speed.py silent` |
| A post during a change of validators * | 1 s | Calm: the slowest took 0.01 to 0.26 s, in three runs. Busy: 1.25 s | Met when calm. Not played at a distance | `gateway_speed.py change` |

## What teams lacked

| | |
|---|---|
| The gateway declares a block's time | Met. All 30 blocks of `a_truthful_mean_keeps_its_rate` declared 20 ms, and not the limit of 800 |
| A 429 and `waiting_for` name what is short | Built, for CPU time, for disks and links, and for the chain's rate. This was read in `producer/src/shortage.rs`, and the gateway's tests of its words pass. A full queue's 429 gives only its length |
| `lattice follow` needs no key, and archives keep every module | Met, by `a_follower_begins_with_nothing` |
| It syncs 1,000 small blocks a second * | Met when calm: 1,340 to 1,370, for 2,000 blocks with its start. Busy, it was 520 to 550. Those are three runs each, with 0.8 to 0.9 ms of CPU a block. The first try never ended, which was [bug 2982](../bugs/bug-2982-a-page-held-up-the-archive.md) |
| The archive's bytes and inodes have metrics and alerts | Both are in `deploy/alerts.yml`. They were not made to fire |

## The seeds, and the old gateway

`lattice-sim --gateways --seeds 1000` ran on db9eea03, with 41,408 final blocks. **999 passed.** Seed 288 failed, which was [bug 2980](../bugs/bug-2980-a-refused-post-was-offered-again.md).
On the release, only the seeds 280 to 295 were played, with that one among them, and all passed.

The old gateway's files for posts are gone. [Its mail, and the library's driver, remain](../decisions/gateway/what-is-not-on-the-core.md).
