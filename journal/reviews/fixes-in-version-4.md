---
summary: "Version 4's fixes and smaller changes, which the changelog leaves out."
---
# Fixes and smaller changes in version 4

[The changelog](../../CHANGELOG.md) has the upgrade steps, and what users will notice. [The bugs](../bugs/README.md) have a page each.

## The path

- Validators act on a relay block once a quorum intends to finalize it, which saves each block about 0.1 s. When a third have lost their disks, the relay chain goes on one deadline later.
- Among 15 validators or more, the header of a bundle from 1 MiB takes [a seat](../decisions/approval/seats.md) in the draw at once. Its `drawn_ms` can equal its `included_ms`. A chain that often abandons large blocks needs more approvals, and in the end waits as it did before.
- Quiet validators check a cheap block without waiting for a call. It is final about 0.1 s sooner, and gets a quarter more checks.
- With a third withholding their chunks, a simulated burst's p99 is 3.8 s, where it was 4.7.
- A validator that shows a false accusation in a skipped view is disabled. A flood of false disputes gets cheaper as its accusers are disabled.
- A block whose first collectors were all hostile is approved sooner.
- A block that keeps its time no longer lapses because validators lack its rules' compiled code. A validator that has lost its disk calls no block late that was included before it came back.
- A block can be seen disputed after its quick proof, and is then upheld. The folder `quick-votes` holds about 2 kB for each block of the last five minutes.
- No worker process serves two chains.

## Gateways and clients

- With 0.5% of packets lost, 5 MiB is final in 1 to 3 s, where it took 20. A firewall that forgets connections costs 1 s and not 12, and a path that drops large packets no longer stops a chain.
- A gateway says `stored` only when validators hold the block under its own key. A standby's repeat of another key's block costs the chain one more token.
- Posts to one gateway overlap, and the blocks behind a parent that is final under another id go on under new ids, instead of being dropped.
- A backer signs its refusal of a block as too slow, and clients count no other. One proxy could have a gateway drop sound blocks.
- A gateway or the library never gives an older final tip than it has seen proven.
- A gateway with an archive answers a repeat of any age. A stage that a gateway could not check has `at_least`.
- An archive on a slow chain no longer gives 410 for a block that it has ([2870](../bugs/bug-2870-a-whole-archive-gave-410.md)).
- An inbox with `--senders all` no longer answers 503 until every chain has arrived in a new epoch ([3000](../bugs/bug-3000-an-inbox-waits-for-a-strangers-trial.md)).
- A page of history with bundles no longer holds up an archive's reads ([2982](../bugs/bug-2982-a-page-held-up-the-archive.md)).
- `/prepare` takes `current=false`, and has the rules compiled at its first call.
- An archive that is still being filled gives 503, and 410 only for a block that it has given up. Archives keep their blocks' rules, and have metrics and alerts for their disks.
- Just after a quick proof, a current read at another server waits for the ruling. `Client::by_rulings` and `/v1/chains?ruled=true` do not.
- `/v1/chains/{name}/arrived` is new, and `/held` lists a block once for each key that signed it.
- A 429 and `waiting_for` name the reservation that is short.
- A genesis of a retired epoch still finds the network, while one of its validators runs a later epoch at the same URL. Commands follow a genesis of version 2 or 3 into version 4 while its validators run.

## Operators

- A validator whose key already runs elsewhere exits with 1. One that takes over from a vanished machine connects 4 s later.
- A restart no longer counts in `chunks_missing` the half-spread blocks that the validator knew it had not signed for. Repair may use half of the stated link in a network of any size.
- An epoch whose chains had not all arrived can be revived too, while the epoch before it still runs.
- Founders write far fewer files.
- On a phone, the explorer's headings stand over their columns.

## Tools

- Scenario files have `peak_interval_ms` and `peak_s`. A drill's report counts quick proofs in `blocks.quick`, and `--timeline` says when validators took each step.
- `lattice-sim --rented` plays a scenario on small machines, where messages cost CPU. `LATTICE_LOG=lattice::view=debug` logs the steps of each view.
