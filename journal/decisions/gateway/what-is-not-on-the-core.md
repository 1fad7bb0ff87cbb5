---
summary: "The library shares the core's delivery of one block, and not its queue. The gateway's mail keeps its own files."
---

# What is not on the core

The design wanted one state machine for the gateway, the library and the simulator, and one log.

## The library

Its driver had its own record of backers, extra copies, slow runs and failures, beside the core's.

| option | verdict |
|---|---|
| A whole `Producer` for each chain | Not built. It offers one line of posts, signs them again, and must follow the chain. But `Client::deliver` takes a signed header, perhaps without its key, beside its siblings or on a parent that it has never seen, and promises that very id |
| **The core's `Delivery` for each block** | Chosen. The driver only carries out its orders, through the same calls as the gateway |

Joining the two showed [bug 2821](../../bugs/bug-2821-a-busy-backers-time.md). These files stay:

| in `client/src` | why |
|---|---|
| `deliver/driver.rs` | It is the library's edge: tasks, timers and the reports of progress |
| `deliver/diagnosis.rs` | A caller without a queue is told why its block has ended. The core drops a post instead, and goes on |
| `deliver/lineage.rs` | Each call is a future of its own, and this tells it how far its parent has come. The core has both in one pass |
| `twins.rs` | Every gateway and `lattice watch` wait there for a chain's arrival. `deliver_across` and the drills also sign a block again there, which the core's path does in its own way |

## Mail

`gateway/src/mail` keeps its folder, with `store.rs`, `merge.rs` and `trays.rs`, and only the simulator runs [the core's office](pure-mail.md). We did not try the switch.

- The office lacks six things that the gateway does, which its page lists.
- About 130 cases on real processes touch mail, and a dozen files of them damage or restore that folder by name. Each would need a replacement that is as strict.
- A mistake there loses messages, and the switch gains a user nothing.

Freezing the formats costs this nothing. The folder is that of versions 2 and 3, which every later release must read anyway, and no real gateway writes `Record::Mail`.
The cost is that no seed plays the mail that a gateway runs.

## The seeds

The planted bugs were played from one program with a switch for each, on `--gateways`, after the library had joined the core.

| `experiments/planted-bugs/gateway-…` | a seed that fails |
|---|---|
| `a-queued-rival-wins`, `no-sync-before-a-200` | 0 |
| `a-slow-block-stays` | 5 |
| `a-twin-orphans-its-children` | 7 |
| `a-full-disk-denies-a-post` | 13 |
| `a-post-takes-no-look` | **None of the 32** that its test plays. The cause is not known |

A run of 1,000 seeds was stopped for want of CPU, after 7 CPU-minutes without a failure.
