# Review of terms, lines and keepers: a lost message, a false `lost_to`, and two siblings

A model that wrote none of this read it at 85af2d21, and then played it for about ten minutes on four validators as processes, in an optimized debug build.
The release build of that commit failed, in `lattice-sim`. Each scenario ran once unless it says otherwise. No validator lied.

## Finds

### 1. Keepers evict a message whose bundle has expired, and it is lost with one disk (played)

1. Give keepers 1 MiB of room, and bundles 10 s. The receiver `shop` has no gateway.
2. `bank` sends it four messages of 200 kB. Keepers have all four, and the inbox has no `only_copy`. The bundle expires.
3. The sender's gateway gets a new disk, and is ready. It has copied the mailbox, and no message.
4. `bank` sends four such messages to another chain. `Depot::trim` cuts `shop` to its share of two.

Messages 2 and 3 are now nowhere: `outbox/shop?after=2` gives a letter without messages. The inbox says `only_copy: 2`, of a gateway that has no copy.
Without step 4 the outbox gives all four. Whoever can make a chain send can cause step 4, any time later.
[The protocol](../decisions/gateway/argument-messages.md#who-keeps-a-message) says that no single disk can lose a message, and that the gateway warns long before the bundle expires.
A gateway could refill its outbox from the keepers, or keepers could never evict what has expired. Only the second makes the warning timely.

### 2. A false `lost_to`, after which one bundle is final twice (played twice, to its end once)

1. A chain without a mailbox has two gateways, and is upgraded to rules with messages.
2. Prepare a body at the first gateway, and post it. It gets 200 and waits for the rate. Kill that gateway.
3. Upgrade back to rules without messages, with `--from`.
4. Repeat the same bundle on the same parent at the second gateway. It is final as block 2.
5. The first returns, and ends its block as `refused`, with `lost_to` naming that block. Posted on the tip, the same bytes are final as block 3 too.

The second gateway signs no `mail` (`open_post`), so its line covers the envelope, and the first one's covers only the body.
[The manual](../../docs/api.md#handing-in-a-block) says that the same bundle on the same parent is the same block under any rules. A team meets this if the answer of step 4 does not reach it.
It is narrow: the first upgrade to messages must be undone, and the plain rules must accept a bundle with an envelope.

### 3. `lattice gateway` has [bug 2440](../bugs/bug-2440-a-force-gave-up-all-lists.md) (played)

Blocks 5 to 8 are stored and wait for the rate. Start the gateway on a new disk with `--force-block 5`, post 5 to 7 again, and then a new body.
That gets 200 as block 8 and wins, and the stored block 8 is `refused`. Without the force it becomes block 9. `held_headers` asks for no list at all when it is forced.

### 4. [Bug 1400](../bugs/bug-1400-a-sibling-under-a-new-key.md) has a rest that needs no liar (played)

1. A chain has the keys `a` and `b`. The gateway of `a` has blocks 5 to 7 stored, and dies.
2. The gateway of `b` gets the same posts, and calls each `stored`.
3. The owner retires `a`, and the gateway of `b` loses its disk at once.
4. On its new disk it answers 200 to a sibling of block 5, which wins.

By reading, backers answer the second hand-in with the certificate of `a`, so no holder sees the signature of `b`. The votes are true, but `stored` at a gateway does not show that its own key is listed.
The blocks were never `saved`, and their `lost_to` was right.

### 5. The grandchild of a lost block does not end on an idle chain (played)

After find 4, blocks 5 and 6 had `lost_to`. For the whole minute that we asked, block 7 was `received`, and waited for "two backers to check it". `has_passed` looks only one block beyond the final tip.

### 6. A block that an old release has confirmed can be dropped by an open order (by reading)

If an old record arrives with outgoing rules, `Schedule::inherited` puts those in force, and the chain's newest rules become the *next* ones, with no block begun.
The old gateway has confirmed blocks under them. Until one is included, an order without `--from` overwrites them.

## What held

| what | how |
|---|---|
| The known scripts for bugs 303 and 2020, and for the lost payment | Played unchanged: 18 of 18 blocks final, the payment final once on each of 8 chains, both payments delivered |
| No open order drops a block that got 200 | Played twice: 72 random upgrades, cuts, raises and distant upgrades against a queue, with kills of the gateway. All 160 confirmed blocks became final. Seven unconfirmed posts got `dropped` |
| Nobody keeps the registrar waiting | In those runs every order landed, the slowest in 3.6 s. By reading, an owner can add no change while one has begun, and has at most three waiting |
| No panic in the schedule | Played: `--from` 1, 2⁶³, 2⁶⁴ − 2 and 2⁶⁴ − 1. The command refuses 0, and by reading `vet_start` rejects it before any subtraction |
| Twins are final, and not lost | Played with two gateways and a kill: two queued plain blocks across an upgrade to messages, and two with wrong heads. The old ids and all repeats gave the final twins |
| `line` in R1 and R4 | By reading: checkers compare it before the rules run, and inclusion compares `parent_line` with the tip. The client copies no `lost_to` from a validator's status |
| Votes name the key | By reading: a holder that is only asked reads that key's signature from its disk first. Played: blocks stored under one key and posted again under another became final |
| A message outlives a long outage | Played: all stop for two days before the keepers' next round, and the sender's gateway loses its disk. The message is still given |

## Not played

Lapses, lying validators or keepers, changes of validators, the arrival of old records, and networks in which only some validators are keepers.
