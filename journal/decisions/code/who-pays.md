---
summary: "Every shared queue, who pays for it, and what happens when it is full."
---
# Shared resources

*This page gives the details of version 4 that [the manual](../../../docs/protocol.md) leaves out.*

Whatever two parties share, one could take from the other. So every queue has a bound, an account that pays for its use, and a rule for when it is full.
The sizes are constants in the files named here.

**A chain pays for what its producers and its owner cause.**

| resource | at the limit | where |
|---|---|---|
| A backer's memory and queue | The producer gets 429. | `validator/src/backing/limits.rs` |
| Pending blocks | No more are included. | `relay/src/credit.rs` |
| Idle capacity | Chains borrow it in turns. | `relay/src/meter` |
| Workers and their memory | Its checks are put off. | `validator/src/scheduler` |
| Holders' disks | The chunk is dropped, and sent again. | `validator/src/availability/holding.rs` |
| Updates and stored modules | The update waits, or is refused. | `relay/src/chain_updates` |
| Compiling | Its blocks are interpreted. | `sandbox/src/compiled` |
| Its untaken messages at validators | Its producer holds back blocks that send more. If it does not, the new ones keep only their hashes. | `mail/src/room.rs`, `mail/src/depot.rs` |
| Its letters at another's gateway | They stay with the validators. | `gateway/src/mail/collect.rs`, `mail/src/spares.rs` |

**A validator pays for what it sends to its peers.** A forgery costs it extra.

| resource | at the limit | where |
|---|---|---|
| Arriving messages | It waits, or loses its oldest long message. | `net/src/mesh` |
| A leader's time and pool | Its entries are dropped, and pushed again. | `consensus/src/import/entries.rs` |
| Signature checks and disk reads | Its request gets no answer. | `validator/src/peers.rs` |
| Certificates and requests for quick votes | It gets one try for each block, and only a backer may ask. | `validator/src/approval/quick` |
| Relay blocks and snapshots | Whoever has taken least goes first. | `consensus/src/import/requests.rs` |

**A stranger pays by address,** or by /64 in IPv6. The address that holds most gives way.

| resource | where |
|---|---|
| Handshakes with a validator | `net/src/mesh/listener.rs` |
| HTTP connections, polls, bodies, reads and posts | `http/src/server` |
| The stripes of a bundle, which hold only their connections and are read only by an admitted hand-in | `node/src/api/stripes.rs` |
| Signature checks, and replayed hand-ins | `node/src/api/places.rs` |
| Reads of untaken messages | `node/src/api/untaken/routes.rs` |
| Rebuilds of bundles | `validator/src/reads/rebuilds.rs` |

## Where an account is shared

All clients share a validator's lookups among its peers, but for a reserve that only modest addresses get (`validator/src/reads/commons.rs`). All readers share a gateway's questions (`gateway/src/questions.rs`).
A flood there delays other such reads, but no hand-in. The API has threads of its own, so it cannot hold up votes.

All peers under repair share one budget for help (`validator/src/repair/help`). Liars can keep it busy, but cannot change its order.

Nobody pays for a founding ceremony's shared folder, so whoever may write there can slow the founders down.
Nothing limits how fast an address opens connections, so a public validator needs a firewall. Nor does anything limit the letters that a gateway keeps for a receiver that never takes them.
