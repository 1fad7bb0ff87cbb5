# A set of validators never changes: it founds a successor

[The protocol](argument-epochs.md) has the rules, R13 to R18. This page has the choices behind them.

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
| Reads of old blocks | The library asks each epoch in turn | We first had validators forward every read. That multiplied the requests by a third of the set for each epoch |
| Retirement | The validator ends, and deletes the names that it wrote | We first emptied the directory, which was [bug 742](../../bugs/bug-742-retirement-deleted-too-much.md) |
| A move | A signed entry, which the state keeps with its signature | A client can take it from any one validator. Its URL may have no query, or a liar could aim a gateway's hand-ins at that gateway |
| The simulator | One world for each epoch, with the real courier | Every check of one epoch holds for each. But two epochs share no link or worker, and gateways are not simulated |
| `change join` | Runs the new validator itself, and starts afresh after a lapse | One command to supervise, which can be killed anywhere |

## What is tested

| test | what it covers |
|---|---|
| `relay/tests/machine/changes.rs` | Forged, early, late and replayed endorsements, signals and arrivals; *ready* racing the lapse; liars who time the adoption or fall silent; punishments that cross. A refused module has a unit test beside the code |
| `cli/tests/carry_over/changes`, slow | Four validators become five, a lost key is replaced, and one leaves, while a chain makes blocks. Each `join` and the gateway are killed along the way. Gateways wake on an old disk and an empty one. Every proof verifies with the first genesis |
| the same, long | An adoption lapses and the next completes. After the old validators are gone, a wiped validator proves an idle chain's tip, and the absent one joins |
| the same, long | The registrar and a setting change. The old validators end, and free their disks |
| `cli/tests/drill.rs`, slow | 10 validators become 13 and then 11, with two liars, an invalid chain and a crash every 7 s. The audit follows each chain across the epochs |
| `sim/tests/sim/epochs` | 4 to 100 to 4, and a wholly new set; an invalid block, a costly chain and a flood at the closing; pardons; replays and a forged arrival; timed and silent liars; *ready* racing the lapse; a stalled successor; power cuts, wipes and rollbacks at each step |
| every eighth seed | One or two random changes in a storm |
| `experiments/planted-bugs/epoch-*` | Nine bugs in R13 to R18. The test that each names caught it, when we switched them on in one build |

The simulator found no fault in the rules. With `--changes`, 170 seeds passed. Two earlier failures were its own producer's, which began its crossing anew with each block.

## Figures

| what | how | result |
|---|---|---|
| A tenth of 150 are replaced under `wide-area`'s load, for 42 s | Real processes on 32 quiet cores, three runs of each commit in turn | The longest wait was 9.35, 7.96 and 8.88 s on 1496c9eb, and 6.45, 5.72 and 5.70 s on d625a0ed. That has other changes besides those of bug 503 |
| 4 become 100, and then 4 | Real processes on 7 shared cores, once | All 70 blocks final. The longest wait was 10.1 s |
| A third flood the closing with disputes, and stall as leaders | Simulated, one seed each | The longest wait was 10.7 s among 31, and 10.3 s among 151, where 35 disputes fell in the old epoch and 15 in the new |
| A ceremony of 48 | Real processes | 1.4 CPU-seconds for each founder |
| One real founder among 600 | The others' letters are genuine, but they check nothing. A test build on a busy machine | 173 CPU-seconds: 64 for the dealings, 49 for the logs and 58 for the choice. A leaver, who only observes, takes 95. The folder has 322 MB. Among 48 this method gives 1.3 |

A ceremony of 600 real processes would so take about 29 core-hours, and we have not held one. Among 48, 46% of the time went into parsing commitments, which each founder does three times.
[`experiments/changes`](../../../experiments/changes/README.md) has the files.

## What is left

First, [bug 503](../../bugs/bug-503-waits-across-two-changes.md).

**Not tested**

1. `scenarios/turnover.toml` more than [once, when it passed](../../measurements/hand-over-scenarios.md) on 18 cores. On 7 shared ones it got 2.7, was swamped before its first change, and failed. Two simulations of it did not end within ten minutes.
2. A flood at the closing among 600, or with costly blocks.
3. A lapsed block in a gateway's queue at the closing, on real processes, and a gateway that sleeps through more than two changes.
4. Inherited evidence against a disabled validator, once its epoch has retired.

**Not built**

1. A gateway that has lost its disk does not ask earlier epochs for their held headers.
2. Clients refuse a rival link, and report it to nobody.
3. Drills change validators only on one host, without gateways or strangers, with a dealt beacon key, and do not try again after a lapse. They lack `pardon`, `absent`, and faults timed on the adoption or the closing.

**Costs to remove**

1. During an adoption a snapshot holds every module twice.
2. `ceremony plan` cannot tell whether the chains fit a charter. `join` finds that out after the adoption, which then pauses chain updates until it lapses.
3. For a proof's life after settling, each denial of a block takes the old validators too.
