# A set of validators never changes: it founds a successor

[The protocol](../docs/protocol/epochs.md) has the rules, R13 to R18. This page has the choices behind them.

## Choices

| question | what we did | why, and the price |
|---|---|---|
| Where a closing shows | A closed epoch's state root wraps the usual one, with the successor, the disabled and the leaves | `RelayHeader` keeps its bytes, so the first release's proofs verify with no frozen copy. And no proof of a tip verifies against a closed state, so a stale tip cannot be proven |
| *Ready* and the receipt | The successor's beacons of heights 0 and 1 | They need no new key, message or aggregation, and the old state checks them with one endorsed key |
| Chains that are away | Outside the state's table of chains | No rule can forget to ask whether a chain is here. Reads need one check, so that "away" is never "unknown" |
| Who carries arrivals | Each new validator, in batches, for its own pool only | Any honest leader includes them, and nothing is gossiped. Every validator fetches every record |
| What a chain takes along | `Chain::handed_over` names each field | A new field stays behind unless it is added there |
| `moved` | One layer in front of all routes, with a list of what cannot go stale | A new route is refused in a closed epoch until it is listed. It is a 503, which no client takes for an end |
| The successor's URLs | Their hash is endorsed, and they ride with the signal | The old state holds them only once a quorum has agreed |
| The old epoch's last day | By the attested clock | We first used relay time without stalls. But chunks and proofs expire by real time, and relay time can run slower |
| Allowances | None changes until the successor has settled | The chains that are away could otherwise find their room taken |
| Twins | Derived from the bundle and the headers, never remembered | A gateway on an old disk, or an empty one, comes to the same answer |
| Idle tips and evidence | Fetched into `inherited.json`, outside the state | They prove themselves, and would make each arrival as large as a proof |
| `change join` | Runs the new validator itself, and starts afresh after a lapse | One command to supervise, which can be killed anywhere |

## What is tested

| test | what it covers |
|---|---|
| `relay/tests/machine/changes.rs` | Forged, early, late and replayed endorsements, signals and arrivals; *ready* racing the lapse; liars who time the adoption or fall silent; punishments that cross. A refused module has a unit test beside the code |
| `cli/tests/carry_over/changes`, slow | Four validators become five, a lost key is replaced, and one leaves, while a chain makes blocks. Each `join` and the gateway are killed along the way. Gateways wake on an old disk and an empty one. Every proof verifies with the first genesis |
| the same, long | An adoption lapses and the next completes. After the old validators are gone, a wiped validator proves an idle chain's tip, and the absent one joins |
| `cli/tests/drill.rs`, long | 10 validators become 13 and then 11, with two liars, an invalid chain and a crash every 7 s. The audit follows each chain across the epochs. **It fails on an overloaded host:** [bug 503](bug-503-waits-across-two-changes.md) |

We have no figure for the wait across a closing: every run shared its cores with other work. A copy of `turnover.toml` with 20 validators was
played once on 6 busy cores. Its change failed, since the drill kept the stated link of 20 validators for 21. It now fits each charter anew. That run also had a wait of 73 s with no change in effect, mostly before the blocks were saved.

## What is left

First, [bug 503](bug-503-waits-across-two-changes.md).

**Not tested**

1. The simulator plays no change. So no random seed, power cut or rollback has met one, and no planted bug shows that these tests can fail.
2. A flood of disputes, or a costly chain, timed on the closing.
3. `scenarios/turnover.toml`, which needs a machine of its own, and 150 validators on slow links. Sizes 4 to 100 to 4 and a wholly new set have met only the state machine and the verifier.
4. A successor that stalls for longer than a proof's life.
5. A ceremony of over 64. At 600 we expect two minutes and 400 MB.
6. A lapsed block in a gateway's queue at the closing, on real processes.
7. Inherited evidence against a disabled validator, once its epoch has retired.

**Not built**

1. `lattice move`, with signed addresses. Within an epoch, a move still means editing every copy of the genesis.
2. An old validator does not exit when it may. `change status` says when.
3. A gateway that has lost its disk does not ask earlier epochs for their held headers.
4. Clients refuse a rival link, and report it to nobody.
5. Drills change validators only on one host, without gateways or strangers, with a dealt beacon key, and do not try again after a lapse. They lack `pardon`, `absent`, and faults timed on the adoption or the closing.

**Costs to remove**

1. During an adoption a snapshot holds every module twice.
2. `ceremony plan` cannot tell whether the chains fit a charter. `join` finds that out after the adoption, which then pauses chain updates until it lapses.
3. For a proof's life after settling, each read of an unknown block goes on to the old validators.
