---
summary: "Everything that versions 2 and 3 changed for programs and operators, with the upgrade steps."
---
# What versions 2 and 3 changed

## Version 3, commit aaa20719

These are the changes since version 2. It added no feature, and [fixed many losses, wrong answers and halts](fixes-in-versions-2-and-3.md).

### Upgrading from version 2

To reach today's release, go there directly by [the page on upgrading](../../docs/upgrading.md). The table says what version 3 changed for programs and operators. Where [the changelog](../../CHANGELOG.md) differs, it holds.

| what changes | what to do |
|---|---|
| **A gateway needs a token by default,** since one behind a proxy signed for anybody. Its first start writes the file `token` in its data directory. | Send that as `Authorization: Bearer`. On loopback without a proxy, `--no-token` or `LATTICE_NO_TOKEN=true` does without. |
| **New networks, and the next epoch of any change, have a genesis of version 3,** which older programs refuse. An old gateway waits there with its queue. | Upgrade gateways and commands. An old verifier still checks every proof with the genesis that it has. Before you give your own a new genesis, let it read `version` 3 like 2. |
| Under version 3, an upgrade that needs the room of earlier rules waits for a block, and no longer goes ahead after a minute. It takes a full module quota, or 16 upgrades with no block between. | Post a block. Or, if nothing is queued, first upgrade to the present rules with `--from` and the next block's number. |
| Under version 3, lower limits spare a whole queue, which is 48 blocks more. | To cut sooner, give `--from`. |
| After a plain restart, `chunks_missing` also counts blocks that are in doubt while validators are silent. | Bring those back. You need not watch `chunks_unsure` any more. |
| A validator's `/readyz` waits until it has its data back, which takes a new disk 40 s or more (207). | Allow for that in rollouts, and use `/healthz` for liveness. `synced` in `/v1/status` says whether it votes. |
| Web pages of any origin may read, except at a gateway without a token. None may post. | Give such a page the gateway's token. |
| A repeat that was signed with other rules, time or parts is answered with the block that became final, and `replaces`. | Go by the `id` in the answer. |
| The inbox calls a peer `uncertain` if its last blocks expired unread and no validator has its mailbox. `lattice-payments receive` takes as many as fit, and exits with 1 if it can take none while some wait or may wait. | Import the messages, as it says. |
| `lattice-payments receive` exits with 1 if it takes nothing and the gateway does not fetch from a partner. It said that no message waits (1523). | Name every partner in the gateway's `--senders`. |
| If the mailbox has no row for a chain, `/outbox` gives a proof of that, where it gave no bytes. | Post it like a letter, to an upgraded gateway. The answer's `first` and `next` are 0. |
| In the payments library, `Gateway::news` gives `News`, and 410 and 422 are `Error::Gone` and `Error::Unfit`. | Pass the news to `Store::follow`. |
| A gateway refuses a token file that any user can read. | Run `chmod o=` on it. |
| A gateway answers 429 once its queue holds 30 s of the chain's rate beyond its burst. By default that is 21 blocks, and was 64. | Repeat the post after `Retry-After`. |
| A gateway restores a backup from `import` in its data directory. Copying over its files still works, but can replace sound ones and the token. | Put the backup there instead. |
| An archive takes what verifies from its folder `import`. Copying over its own files can destroy sound ones. | Put another archive's files there instead. |
| Validators keep idle chains' mailboxes, but cannot get one whose bundle expired before their upgrade. | If a chain with messages was idle for a day by then, make one block, or go on backing up its gateway's `mail`. |
| A post whose parent may have a child that the gateway cannot see, as in any outage, gets 500 with `Retry-After`, and not 503. | Repeat it on the same parent. |
| A body that the parent's child has in another envelope gets 409 `wrong-mail`, and not `wrong-parent`. | Prepare it again on the same parent. |
| A gateway whose disk has missed a change of validators takes no post while the old ones are silent. | Keep them up until they retire, or give `--force-block` once. |
| A `move` to the present place uses up one of the 100 moves, and exits with 1 after the 50th (1704). | Run it only when an address changes. |
| A closed epoch's validator passes `/readyz`, since it still serves its bundles (1944). | To see a closing, ask `/v1/change`. |
| A move is not followed to a loopback or private address, if over a third of the genesis's addresses are less local. | Put such a validator into its peers' `peers`, or give it that address in a change of the validators. |
| A carried genesis refuses the old network's proofs of later blocks, with `left-behind`. A validly signed rival link gets `rival-link`. | Match `ProofError::LeftBehind` and `RivalLink` like `OtherGenesis`. |
| A gateway drops a block that its backers find too slow, where it offered it for ever. In the library that end is `Undelivered::TooSlow`, and was `Undetermined`. | Post a lighter block on the same parent, or the same one once the chain has more time. |
| Every post and `/prepare` waits for a round trip to the validators, and a post gets 503 if no quorum answers. | A chain's only producer can post with `current=false`. It needs to if its interval is shorter than that trip. |
| A validator that can run no rules fails `/readyz` and the doctor, and has `workers_fault` in its status (1030). | Load `deploy/alerts.yml` again, for `LatticeWorkersFail`. |
| `chain limits` no longer lowers a chain's time with its fuel, or with its interval if it has a mean time. | To free that capacity, give `--cpu-ms` once the queue has drained. |
| `chain limits` keeps the mean bundle when it cuts the bundles from a block beyond the window (1871). | To free that capacity, give `--mean-bundle-bytes` once the cut has begun. |
| A gateway does not start if the archive that it had is gone, since its disk may not be mounted (1860, 1892). | Mount it. To begin a new archive there, remove `archive-path` from the data directory. |
| `lattice_client::against_final` is gone. It called a block lost without comparing the bodies (1822). | Go by the result of `Client::deliver`. |
| In the Rust library, `Shelf::letter_with` returns a `Result`, so that a failed read is not taken for a lost letter. | If you implement it, wrap its answer in `Ok`. |
| A closed epoch retires only once more than two thirds of the next say that they have its last proofs. Version 2 cannot say so. | Upgrade the new epoch's validators too. Let the old ones call their URLs, with `LATTICE_CA_FILE` for a private authority. |
| A change waits until a new validator reaches the others, and itself, at their public URLs. | Let them call those URLs. With a private authority, give them `LATTICE_CA_FILE`. |

## Version 2, commit 17f47d9e

These are the changes since the first release, commit d7b9d78. [The journal](fixes-in-versions-2-and-3.md#faster) lists its speed-ups and fixes.

### Upgrading from the first release

To reach today's release, go there directly by [the page on upgrading](../../docs/upgrading.md#a-stopped-network). The tables say what version 2 changed. Where a later section differs, it holds.

| for operators | what to do |
|---|---|
| The genesis states the validators' machines, and the registrar can grant only what those carry. `--least-checkers` and `--idle-blocks` are gone. | Give `ceremony plan` the true `--cores` and `--link-mbit`. |
| The genesis, and so `/v1/genesis`, has no `least_checkers`, `idle_blocks` or `approval_span_ms`. | Read `params.machines`. |
| `ceremony plan` has higher default caps: 8 × 10¹⁰ fuel, bundles of 10 MiB, and 128 MiB of modules in all. | For the old ones, give `--max-fuel 2000000000 --max-bundle-bytes 5242880 --total-module-bytes 67108864`. |
| Rules run in child processes, and are compiled when they are registered. | Add `OOMPolicy=continue` to a systemd unit. Allow 2 GiB more disk, and [the new sum of memory](../../docs/founding.md#hardware). |
| A closed epoch's validator ends by itself, with status 0, and deletes its own data. | Give a systemd unit `Restart=on-failure`. |
| A chain may be granted bundles of 10 MiB. | Let a proxy pass bodies of that size. |
| After any start, `chunks_missing` is above 0 for about 40 s, however much is stored. | Nothing. Wait for 0 before the next disk, as before. |
| The drop reasons `check_evicted` and `hand_in_unapproved` are gone, with their mechanisms. | Watch `check_stopped`, `hand_in_credit` and `hand_in_pace`. |
| A validator opens each file of its stores twice. | Raise a tight limit on open files. |
| `lattice_lag_ms`, `lattice_waiting_ms` and `lattice_log_deadline_ms` are now in `_seconds`. | **Load `deploy/alerts.yml` and `grafana.json` again, or two alerts never fire.** |
| Each address may read 1,000 times a second. | Behind a proxy on another machine, raise `reads_per_second`. |
| `LATTICE_GENESIS` no longer overrides a validator's configuration. | To use the variable, remove `genesis` from the file. |
| `lattice init` opens the API that a public card names. | Behind a proxy, give it `--api 127.0.0.1:PORT`. |
| `ceremony plan` fails on a card that it cannot use. | Mend or remove the card that it names. |

| for a chain's team | what to do |
|---|---|
| A block is `saved` only once it is included, so no sibling can take its place. Until then it is `backed`, with `"stored": true`. | `?wait=saved` now also waits for the chain's rate. To keep order, post without it. |
| `?wait=saved` answers with the stage `included` or a later one. | Go by the status 200, and not by the stage's name. |
| What two thirds have stored still lasts 24 hours. | Keep a bundle until its block is `saved`. |
| A chain [reserves time](../decisions/capacity/argument-capacity.md#capacity): by default 800 ms a block for 10⁹ fuel, and less if it is very fast. A block that takes half as much again gets `too-slow`. | See a block's time with `lattice chain check`, and ask the registrar for `--cpu-ms`. |
| An included block that takes twice its time can [lapse](../decisions/approval/argument-lapses.md). Its stage is then `orphaned`, and its chain waits for its trial. | Send its contents again in another block. |
| On overloaded machines a cheap chain slows with the others, where it used to keep an equal share. | Nothing. |
| A chain may have 30 s of its reservation pending. That is five blocks by default, where it was up to 16. | Nothing. A gateway queues the rest. |
| A post that follows the last within a second, or comes at its regular time, may go by a tip that is a second old. | Add `current=true` if it must see a chain update of the last moment, or a block that was signed elsewhere. |
| A validator's answer to a read that must be current waits up to 12 s for a relay block, and is then 503. | Repeat it, or poll with `hint=true`. |
| Stages are proven, and `backed` has no proof. So only the gateway that carries a block, and validators, say it. Others say `received` until inclusion. | Ask the gateway that took the block. |
| A default `chain upgrade` lets queued blocks keep the old rules. A fifth in a row waits for them, or for a minute. | Give `--from` to shut those out at a definite block. |
| The bytes of a signed header end in three more. Ids are unchanged. | If you sign headers without the library, append `00 00 00`. |
| In JSON, a saved certificate has `tick` in place of `period` and `epoch`, and an approver's offence has the evidence `approvals`. | Read the new members. Old offences still verify. |
| Web pages of any origin may read, also at a gateway without a token. None may post. | Give a private gateway a token. |
| A request with `Last-Event-ID` or `Accept: text/event-stream` gets a 429 or 503 as a stream that ends at once, so an EventSource resumes. | Use `?after=` to see the status. |
| Only instructions that run cost fuel. A function with over eight operands waiting under a call counts more stack. | Try deeply recursive rules with `lattice chain check`. |
| The payments modules were rebuilt, so their hashes changed. | Nothing. The old ones still run. |

| in the Rust library | what to do |
|---|---|
| `Progress::Saved` is `Progress::Stored`. | Rename it, or call `Client::wait_included`. |
| `Undelivered::TurnedAway`, `Error::Foreign` and `Invalid::Rejected` are new, and `Invalid::Trap` holds a `Trap`. | Match the first like `Undetermined`, the second like `Unreachable`, and the third like a trap. |
| `Undelivered::Lapsed`, `RunError::TooSlow` and the ruling kinds `Lapsed`, `Cleared` and `Convicted` are new. | Treat a lapse as an orphaning, and ignore the other two kinds. |
| `Header` has `cpu_ms`, `parts` and `mail`, and `Allowance` and `Registration` have a `reservation`. | Build them with `Draft::new` and `Registration::new`. |
| `Proof` has `links`, `Genesis` has `follows`, and `ChainInfo` has `outgoing`. | Leave them empty where you build one. |
| The gateway's `Config` has `archive` and `senders`, and the node's has `compiled`. `Outcome::Head` has `outbox`. | Give them their defaults, and match with `..`. |
| The delivery's `View` has `upload_ms`, and its `Event` has `Withdrawn`. | Give 0, and treat the event as the end of that hand-in. |
| Rules are compiled and confined only in a program that calls `lattice_sandbox::enter` first in `main`. | Without that they are interpreted, as before. |

### Added

- Validators can [join, leave and take new keys](../../docs/upgrading.md#a-change-by-ceremony) while chains run. Gateways follow by themselves, and a proof verifies with any earlier genesis of its network.
- `lattice move` changes a validator's address with no edited genesis.
- Chains can [send each other messages](../../docs/protocol/messages.md), and read a time that the relay chain has checked. Two payments chains can pay each other.
- [Proofs are specified](../../docs/proofs.md) byte by byte, with vectors. [`verifiers/js`](../../verifiers/js/README.md) checks them in Node and in browsers.
- `GET /v1/chains/{name}/history` gives a range of final blocks with their proofs, and events carry theirs with `proofs=true`.
- `lattice gateway --archive DIR` keeps a chain's bundles and proofs for good. `lattice-payments prove` gives a receipt for one payment.
- `GET /v1/blocks/{id}/stage` proves a block's stage, so the library asks one validator where it asked over a third.
- A block may be checked in [up to eight parts](../../chains/README.md#parts) at once, and be granted 4 s of work. Host functions take inputs of 12 MiB.
- `lattice chain new` makes a project for a chain's rules, and `lattice devnet` takes `--first-head`.
- Rules are compiled. They can give a reason for a rejection with the import `reject`, which the SDK does for them.
- A chain with an interval under 2 s may have 30 s of its blocks unfinished, up to 256. New limits and suspensions start beyond those.
- Validators and gateways serve HTTPS, and take up renewed certificates. `LATTICE_CA_FILE` gives clients a private authority.
- `GET /v1/chains/{name}/proof` proves a chain's tips and terms, and with `nonce=` also that they are current.
- There are metrics for the release and the free disk, and alerts for disks and gateways.
- The explorer has a page for each chain, finds chains and numbers, and fits a phone.
- Scenarios take `class`, `work_ms`, `through`, `parts`, `[hardware]` and `regions`, and drills and the simulator play `[[changes]]`. Reports give the event loop's busy share and the time between relay blocks.
