---
summary: "The full argument for R13 to R18: changing the validators."
---
# Changing the validators

*This page gives the details of version 4 that [the manual](../../../docs/protocol.md) leaves out.*

Nearly all of the protocol relies on a fixed set of validators. So a set never changes: it founds a successor, and hands its chains over.
Each *epoch* is a whole network, with its own genesis, relay chain and data. At most a third of its validators may be faulty until it retires. [The operator's page](../../../docs/operating.md) has the commands.

**R13. A ceremony founds the successor.** Its result, the *charter*, is a genesis that names its predecessor. It also says which earlier validator each new one was, so that a new key escapes no punishment. A pardon leaves that out.

**R14. A quorum of the old set adopts it,** by endorsing the charter on the old relay chain. That freezes the chains' modules and limits, so that newcomers can fetch them while blocks go on.
An epoch has one adoption at a time, and none before its own chains have all arrived. If an adoption has not worked within 15 minutes it ends, and owners get as long for their updates before the next.

**R15. The old epoch closes only once the new one works.** Closing cannot be undone, and a bare quorum may include liars who then fall silent.
So the successor waits for all its validators, or after two minutes for all but the absences that the endorsers allowed. It then signs that it is ready, and on that signature the old epoch stops taking blocks.
An honest validator passes that signature on only once as many answer it at their public URLs, and a third and one at the URLs that were endorsed. The closing names only those.
Until then the successor answers nothing about chains, so one that fails has promised nothing.

**R16. A chain moves when none of its blocks is pending or on trial,** so disputes end where they began. It arrives once, with a proof from the old relay chain, which also carries over all punishments so far, and relay time if that is ahead.
When every chain has arrived, the new epoch signs a *receipt* and takes no more arrivals, so retired keys can disable nobody. If over a third of either set stops before that, the chains wait.

**R17. A closed epoch serves until it retires.** Chunks and proofs do not move, so the old validators run until those have expired, about two days after the receipt. They then delete their data, once a quorum of the new ones says that it has its copies.
An old validator may be unable to ask, or may have missed the closing. So about once an hour, some new ones bring a quorum's signatures and the closing to each that still runs.
Meanwhile they answer `moved` to whatever could be stale, and a block is denied only if every epoch that still serves denies it.
They also follow the new validators' moves, and pass them on with the new genesis to clients that find nobody at the endorsed URLs.
The new validators copy what never expires: the proof of each idle chain's last block, and the evidence against offenders. They take no other old proof from their peers, because each epoch numbers its rulings anew.

A block that was not included must be signed again, and gets another id if the number of validators has changed. Its producer must not think that it lost to a rival, and pay twice.
So clients treat it as the same block, its *twin*: it has the same bundle, the same or a twin parent, and an otherwise equal header.

**R18. A proof carries its links.** Each *link* has the keys that left and came, and a final relay header in which the old epoch names its successor. A verifier follows the links from the genesis that it trusts.

A verifier therefore assumes that at most a third of the keys of its own epoch, and of each later one, are in bad hands. It takes no earlier epoch's word, since a retired quorum could prove any block.
Such a block needs [an anchor](../../../docs/proofs.md#blocks-of-earlier-epochs): the ids that lead from it to the tip with which its chain arrived, and a later epoch's proof of that tip. A chain arrives once (R16), so no sibling has one.
With an old genesis, retired keys can still mislead you. So verify with the newest that you trust, and destroy retired keys.

Gateways and the library follow those ids too, for a chain's last 1,024 blocks before a change. They take any other ruling of an earlier epoch only while it serves, which `faulty`+1 of the present one must confirm.
Whoever holds a later genesis knows a rival link for what it is. A verifier says so, and a gateway logs it as an error.

## Limits

- Each link adds about 1 kB to a proof, and 280 bytes for each key that left or came.
- An anchor adds about 2 kB, the later links, and 750 bytes for each block up to the tip. Servers make none for over 1,024.
- A chain whose module the new release refuses arrives suspended.
- During an adoption, a snapshot holds all modules twice, and may not exceed 1 GiB.

An epoch that has stopped cannot close in this way. It is [revived](argument-revivals.md).
