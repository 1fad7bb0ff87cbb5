---
summary: "The gateway's core in full: its actions, its records, and what each answer rests on."
---
# The gateway

*This page gives the details of version 4 that [the manual](../../../docs/gateway.md) leaves out.*

A gateway is a *core* and an *edge*. The core, `crates/producer`, decides all that happens to a post, from its arrival to its end. It has no clock, socket or file, so [the simulator](../../../docs/testing.md#the-simulator) can play it.
The edge, `crates/gateway`, has those. It also serves [the HTTP interface](../../../docs/api.md), passes reads on, and keeps the archive and the messages.

## Events and actions

The edge gives the core each event with `handle(now, event)`, and carries out all that `poll()` gives.

| action | the edge | and then gives |
|---|---|---|
| `Append` | writes records to the log, and syncs | `Synced`, or meanwhile `DiskFails` |
| `Ask` | asks validators or the log, and verifies the answer | `Answer` |
| `Run` | encodes a bundle, runs the rules, checks its letters, or writes it ahead of its record | `Ran` |
| `Call` | hands a block to a backer, or offers a certificate | `Called` |
| `Reply`, `Placed`, `Tell` | answers a `Post` or `/prepare`, or passes on a new status | |
| `Prune` | frees old records | |
| `Mail` | asks validators or the log about [messages](#messages), or confirms an import | `Mail` |

An event only adds a fact. One pass then works out all that follows from the state, and what to ask next. So posts overlap, nothing can change between a decision and its effect, and a restart needs no code of its own. `invariants.rs` is asserted after each pass.

## A post and its blocks

A post's lasting name is its number and its [`line`](../../../docs/proofs.md), a hash of all bodies up to its own. It may get several blocks, since an id also covers the encoding, the terms and the parent's id.

The final block at its number ends it. With the same line it is `final`. With another it is *lost*, and so are its descendants. If that proof has expired, it is `expired`, which claims nothing.

Before that it may be *dropped*: the gateway stops offering it, and its parent is free. That takes a failed run here, a ruling, terms that leave it no way, or backers who find it too slow. A dropped post can still become final, and posting it again undoes the drop.

Each pass traces one *path* of posts from the chain's included tip. A post whose block does not fit there is signed again. That one step covers a change of validators, new limits, and a parent that another gateway had included under another id. It never gives a post another module.

## The log

| record | the fact |
|---|---|
| `Bundle` | These bytes were posted for this number |
| `Signed` | This header was made for a post, in this epoch |
| `Dropped` | The post was dropped in this *turn*. Posting it again begins a later one |
| `Final` | This proof has ended a post |
| `Quick` | This block has a quick proof, so the edge calls it final. Its post stays open, with its bundle, until the ruling |
| `Recovered` | The log has all that its gateway had stored before this epoch |
| `Lacks`, `GivenUp` | That record could not be read; an operator has freed its place |
| `Mail` | This letter is untaken, or this is the mailbox of a final block. Either stays until a later record with its key says that it is spent |

They may be read in any order, so restoring a backup only adds records. The log keeps a bundle until its post has ended, and the rest for 512 numbers more.

Each record is a file that never changes. A bundle shares its file in `queue/` with its first `Signed`, and the others are in `log/`. All that has queued up during one sync shares the next.
A bundle is written and hashed once. The edge removes it only after the archive and the outbox have what they need of it.

## A log that has lost something

A log cannot tell that it is new or old. So every start asks a quorum which blocks they hold, in the present epoch and in each earlier one that had the chain and has not retired. A log with `Recovered` gives those earlier ones 10 s.

A listed child of the path's top is rebuilt and run, and joins the queue. Until then no new post is taken on that parent. A block holds no place if it is invalid, if too few hold it, or if only a retired key has signed it.

A damaged `Signed` record keeps its place too, since its key names its post and that post's parent. A damaged bundle is fetched from the validators.

No timer ends these waits. Posting the awaited body again does, and so do `--force-block` and `lattice gateway queue drop`.

A folder of version 1, 2 or 3 has its queue moved to `inherited/`. The edge posts those blocks to the core, parents first, before any other.

## What each answer rests on

| answer | needs |
|---|---|
| 200 | A `Durable`, which only `Synced` makes, or a finality proof. Under terms that an order could still overwrite, also its inclusion |
| `lost_to` | A `Loss`, which only a finality proof makes |
| Other 4xx but 429 | A *look*: the chain with all that was final when the post arrived |
| 500 | The post or an earlier one may be in a queue: the disk has failed, its terms are not certain yet, or the validators are silent |

A new block needs a look too, unless its post has waived that. The look begins with the request's first bytes. So it goes on beside the upload, the run of the rules and the bundle's sync, and posts that arrive together share one.

On a busy chain a look takes three round trips, so a new block needs only a *glance*. Each validator outlines, at once, every state that it may have helped to finalize.
If a quorum shows no order that the gateway lacks, and no included block but its own, nothing final is in the way. Otherwise the glance goes on as a look.

## The edge

| in `gateway/src` | |
|---|---|
| `routes.rs`, `posts.rs` | From a request to a `Post`, and from its reply to an answer. At most 128 posts are in the core, and their bundles share a budget |
| `edge/` | One lock around the core, and one loop for its actions. The core never has two questions or jobs open on one subject, which bounds them |
| `log/`, `retire.rs` | The log, and the end of a bundle |
| `epochs.rs` | Another client for each epoch. A request that a change overtakes begins again |
| `reads.rs`, `fates.rs` | What readers are told of blocks that the core does not have |

If the core breaks an invariant, the process ends, and its next start reads the log.

The library and `lattice submit` have no queue. They run only the core's `Delivery`, once for each block that they are given.

## Messages

`gateway/src/mail` keeps [the gateway's copies](argument-messages.md#who-keeps-a-message) of untaken messages, in files of its own.
The core's *office*, in `producer/src/mail`, is to replace it, but **only the simulator runs that.** It has a pass of its own, so posts pay nothing for it.

| it | when |
|---|---|
| Files the letters and the mailbox of the chain's own block | That block is final |
| Fetches the letters of the chain's senders, and holds the next ones in memory, in *piles* | One validator says that a sender has moved |
| Gets a proof of this epoch for a pile | The validators have changed, or the pile was read from an old log |
| Fetches every untaken letter to or from the chain that the log lacks, and drops those that are taken | In eight *rounds* a day, and at each start |

So a new, old or damaged log mends itself for as long as validators have the letters.
