# Plain terms, and the next ones

**The problem.** With no fault, `chain limits --interval-ms 250` cut a chain's time from 800 to 141 ms, and 11 to 13 of 18 blocks that had got 200 were dropped. It was one of 54 bugs that mention orders.
They had one cause. The relay chain cannot see a gateway's queue, so it kept up to 32 sets of outgoing rules, with spans, stamps and floating starts. The time bypassed all that, and the command derived times and means from old values.
Each fix added a guess: [303](../../bugs/bug-303-a-fifth-upgrade.md) led to [2182](../../bugs/bug-2182-an-idle-chains-upgrade.md), and 1871 to 1890, 2000 and 2001.

[The protocol](../capacity/argument-capacity.md#terms) has the rule and its argument.

## When may a block under new terms be confirmed?

| option | why, or why not |
|---|---|
| At once, and keep every set that a queue may name | The old design. Room is finite, so an idle chain's upgrade waits for ever |
| At once, and never overwrite the next terms | A second order on an idle chain is refused, as is the fix of an upgrade that rejects every block |
| The gateway first claims the next terms on the relay chain | It takes one relay block, whatever the queue. But it is a new entry, and a claim whose block then fails locks the terms until `--from` |
| **Once one is included** | Chosen. The lock ends by itself, since a pending block always ends |

## What we got wrong on the way

- **Exactly two records.** An owner parks an upgrade at block 2⁶⁴, and the registrar's cut has no place. Joining the cut to it lets the owner evade it, and moving or cancelling it breaks what `--from` promises.
  A pending default order and a later named one collide too. Four refusals would have patched that. A short sorted list needs none, and a block still has a choice of at most two.
- **Always end the old terms after one queue.** That stops a producer with state 42 s after an upgrade, at four blocks a second. And it shuts nothing out, since a hostile producer can do its harm in one block. So only a cut ends them.
- **Reserve the larger of both, means included.** It was built first, and refused "10 ms and 1 kB, ten times a second" on an idle chain, for want of 11 workers where there was one.
  Now an unstated mean follows the terms that are due. A spared block pays the rate as if it kept to the cut, and the chain holds room for one of them.
- **Count an upload against all modules.** The default quota is three times the first module. So an idle chain's second upgrade failed if each module was a byte larger. An upload now borrows the unchosen module's room, from what no chain is promised.
- **Confirm a repeat from the disk alone.** A restarted gateway that knows no terms cannot tell whether it confirmed a block. Refusing all such repeats broke two tests, so a small file marks a queue that had a block under the next terms.
- **Port the script on ample machines.** The old release passed there, since it cut the time only where room was short. The case uses the default machines.

## A post that names no rules

| option | why, or why not |
|---|---|
| Always the newest | A block that was built just before the upgrade fails, and the producer stands |
| The old ones while they last | An upgrade would never begin by itself |
| **The newest, unless only the old module gives the post's head** | Chosen. The head is evidence of what the producer meant. A block that the new rules forbid can then pass under the old, so the payments example says `rules=newest` |

A producer that knows of no upgrade still switches with the first block on which both modules agree. Only naming its module prevents that.
The event is opt-in, since today's documents say that every event's data is a block's status.

## The cost

| | before | after |
|---|---|---|
| The first post after an upgrade, median and worst of 8 | 48 and 85 ms | 147 and 335 ms |
| The post after it | 29 and 139 ms | 26 and 67 ms |
| A set of terms in a chain's proof | 60 bytes | 97 or 105 |
| Sets of terms of one chain, at most | 32 outgoing, and the waiting ones | 10 |

Those are single runs on four validators with a pace of 100 ms, on a busy machine, and a debug build against a release build. The wait is one inclusion, and grows with the queue before it.
Until a block under the next terms is final, each post under them costs one more sync, and one with only a head up to two runs.

It removed no lines. The relay lost 744 and gained 799, of which 50 tell what would fit. The command lost 83, while the protocol gained 304 for the lists of changes, and the gateway 246.
