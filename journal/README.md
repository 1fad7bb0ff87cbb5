# The journal

Each file records one decision: the problem, the options with their figures, and our wrong guesses. A file
describes the code as it was then, and we do not rewrite it when the code moves on. [The documents](../docs) describe
the present. Older files use older words, such as *the log*, *receipt* and *claim*, and
[one page](older-words.md) translates them. [The bugs](bugs/README.md) have an index of their own.

[`journal/index.py`](index.py) writes this page from the files, so edit those and run it.

## Aims

| file | what it says | since then |
|---|---|---|
| [libraries](decisions/aims/libraries.md) | We write only our own idea, and take consensus, cryptography, coding and WebAssembly from libraries. |  |
| [main-job](decisions/aims/main-job.md) | We judge a design by the 99th percentile of a producer's wait for its finality proof. |  |
| [one-bound](decisions/aims/one-bound.md) | The steps' bounds are added up to one, and checkers are called even while the relay chain stands still. |  |
| [rooflines](decisions/aims/rooflines.md) | The floor of each headline scenario, and what lies between it and us |  |
| [thresholds](decisions/aims/thresholds.md) | Each founder proves that it knows its secret, because the library tolerates one liar fewer than we promise. |  |

## Approval

| file | what it says | since then |
|---|---|---|
| [announced-checkers](decisions/approval/announced-checkers.md) | We pay for that rule because, under the cheaper one, an attacker who holds the network gets an invalid block final. |  |
| [approval-rule](decisions/approval/approval-rule.md) | A block needs more approvals than a third of the validators could have been drawn to give. |  |
| [argument-approval](decisions/approval/argument-approval.md) | The full argument for R5 to R9: the draw, collectors and disputes. |  |
| [argument-lapses](decisions/approval/argument-lapses.md) | The full argument for R19: blocks that run too long. |  |
| [argument-quick-proofs](decisions/approval/argument-quick-proofs.md) | The full argument for R24: the quick proof. |  |
| [argument-seats](decisions/approval/argument-seats.md) | The full argument for R25: seats. |  |
| [collectors](decisions/approval/collectors.md) | Assignments and approvals go to a few collectors, and only finished certificates reach the relay chain. |  |
| [contradictions](decisions/approval/contradictions.md) | Each open dispute shows one liar, and so spares a vote in the others. Jurors go by their tickets, and a flood's collectors call for a bare quorum at once. |  |
| [dispute-flood](decisions/approval/dispute-flood.md) | Validators check a disputed block in waves, so that false disputes cost less. |  |
| [disputes](decisions/approval/disputes.md) | Only a signature on the losing side is punished, and an upheld block counts as approved. |  |
| [early-beacon](decisions/approval/early-beacon.md) | The early beacon share is safe if it signs the view, but it has five traps, and is not built yet. |  |
| [exposed-liars](decisions/approval/exposed-liars.md) | Validators that were just disabled count among the faulty, so fewer votes of the others uphold an approved block. |  |
| [forgeries](decisions/approval/forgeries.md) | After one forged signature has spoilt an aggregate, only proven ones are combined. |  |
| [joined-disputes](decisions/approval/joined-disputes.md) | An accusation of an approved block still disputes all of its chain's approved blocks. Joining none would spare only a fifth of the workers. |  |
| [lapses](decisions/approval/lapses.md) | A block lapses when two thirds call it late, and each validator protects the others by itself |  |
| [late-and-slow-checkers](decisions/approval/late-and-slow-checkers.md) | Collectors plan a long run without the slowest checkers, and replace fewer no-shows while approvals still come. |  |
| [later-teams](decisions/approval/later-teams.md) | Under censors the tail was not saving, but later teams of collectors that took wasted time for a slow network. They now time their own calls. |  |
| [no-shows](decisions/approval/no-shows.md) | No-shows are replaced after half the time, and silent holders sooner |  |
| [one-run](decisions/approval/one-run.md) | Among up to fourteen validators, a costly block's backers make its certificate, so it is run five times at once, and not thirteen times in two rounds. |  |
| [quick-proof](decisions/approval/quick-proof.md) | A quorum signs the approved block |  |
| [running-and-queued-checkers](decisions/approval/running-and-queued-checkers.md) | A collector's stall timer counts the block's run, and a stream of late approvals counts on uneven links. The heaviest cascade remains. |  |
| [seats](decisions/approval/seats.md) | A large block's header is drawn while its bundle uploads. Forfeits bound the free tries, and seats spend nothing. |  |
| [signatures-in-batches](decisions/approval/signatures-in-batches.md) | A block's sums are checked once and in batches, and no batch takes more pairings than there are validators. No rule or format changed. |  |
| [slow-backers](decisions/approval/slow-backers.md) | In a very small network, collectors called up to eleven more checkers when a backer was half a second late. They now wait for one run's time. That ends most of the waste, but `heavy` still needs fast cores. |  |
| [summed-approvals](decisions/approval/summed-approvals.md) | Approvals are summed and tickets stratified, which costs CPU and saves most of the relay chain's bytes |  |
| [the-references-tail](decisions/approval/the-references-tail.md) | The reference's slowest blocks were those of its first burst, so a large network's first window now fits its stated link. Little else is left in a check. |  |
| [the-slowest-checkers](decisions/approval/the-slowest-checkers.md) | On real machines a burst's tail was its third-slowest checker. Three more are called, called tickets no longer come last, and an idle machine always checks ahead. |  |
| [against-polkadot](decisions/approval/against-polkadot.md) | We keep our way of adding checkers: it beats Polkadot's against no-shows, though it loses when validators just vanish. | Measured on escalation, and not repeated. |
| [escalation](decisions/approval/escalation.md) | The relay chain opens more tranches when too few checkers answer. | **Replaced** by [collectors](decisions/approval/collectors.md). |
| [reserve](decisions/approval/reserve.md) | Further checkers announce themselves early, and check only if the first fall short. | **Replaced** by [collectors](decisions/approval/collectors.md). |
| [tickets](decisions/approval/tickets.md) | Tickets and approvals are made of hashes, which verify 40 times faster than VRFs and signatures. | **Replaced** by [summed-approvals](decisions/approval/summed-approvals.md). |

## Availability

| file | what it says | since then |
|---|---|---|
| [argument-path](decisions/availability/argument-path.md) | The full argument for R4: backing, saving and inclusion. |  |
| [data-path](decisions/availability/data-path.md) | A producer uploaded its copies in turn ([no longer](decisions/availability/../gateway/delivery.md)), and checkers' fetches shared one window and one learned time-out. Repair stayed outside it [until later](decisions/availability/fetching.md). |  |
| [erasure-coder](decisions/availability/erasure-coder.md) | We hash many chunks at once and none twice, since hashing cost more than coding. |  |
| [erasure-vs-polkadot](decisions/availability/erasure-vs-polkadot.md) | Our check is cheap enough to pay for twice Polkadot's number of checkers. |  |
| [fetching](decisions/availability/fetching.md) | Holders are asked in a secret order, within a window that follows the measured delay up to a cap. |  |
| [fetching-together](decisions/availability/fetching-together.md) | A holder is asked once for several chunks only while they fit in one flight |  |
| [parcels](decisions/availability/parcels.md) | Small blocks are fetched as parcels from depots, and large ones still from their holders |  |
| [silent-holders](decisions/availability/silent-holders.md) | A fetch gives up the silent when the answers stop |  |
| [spreading-and-fetching](decisions/availability/spreading-and-fetching.md) | Each of three backers sends a third of the chunks, and checkers ask for data chunks first. | Its shares and timers are **replaced** by [data-path](decisions/availability/data-path.md). |
| [wide-parcels](decisions/availability/wide-parcels.md) | A checker that is short of cores takes a bundle's data chunks from about 28 depots. Where links are the limit, and in disputes, holders stay better. | **Removed,** since real machines were slower with them. The code is in `experiments/wide-parcels`. |

## Capacity

| file | what it says | since then |
|---|---|---|
| [a-shortage-measures-anew](decisions/capacity/a-shortage-measures-anew.md) | A shortage held the machines to what had been offered before it. Now it measures them from its own beginning, and ends when it holds nobody back. |  |
| [admission](decisions/capacity/admission.md) | The relay chain keeps a budget for work in flight, and under overload chains take turns. It is **replaced** by [admission-window](decisions/capacity/admission-window.md). |  |
| [admission-window](decisions/capacity/admission-window.md) | Each chain has a window, which a backer applies while it sees overload for itself. |  |
| [argument-capacity](decisions/capacity/argument-capacity.md) | The full argument for R1 and R2, and the details of terms, workers, lending and shortages. |  |
| [collapse](decisions/capacity/collapse.md) | Thin links bring on a collapse on one machine, and the counts show that assignments fill the relay blocks. |  |
| [congestion](decisions/capacity/congestion.md) | Time alone is no reason to send a chunk again, or to bring in another backer. |  |
| [fair-share](decisions/capacity/fair-share.md) | The scheduler alone decides which chain's check runs next, and how much each may hold. |  |
| [lending](decisions/capacity/lending.md) | The relay chain lends idle capacity in turns, from a pool that counts every chain's credit as used. |  |
| [one-credit](decisions/capacity/one-credit.md) | One credit, which overloaded backers cut by the predicted delay |  |
| [past-the-knee](decisions/capacity/past-the-knee.md) | Where the work goes past the load that the machines carry, why quick proofs stopped at it, and three cures that were not kept. |  |
| [runs-thrown-away](decisions/capacity/runs-thrown-away.md) | On slow machines, backers threw half-done runs away, and the pace took a long run for a queue. The pace is mended, and the runs are not. |  |
| [shortage](decisions/capacity/shortage.md) | When a majority is busy, the relay chain grants turns by what has lately become final. The pace is deleted. |  |
| [surplus-checks-and-a-slow-lead](decisions/capacity/surplus-checks-and-a-slow-lead.md) | Under overload, surplus checks and relay blocks gave way to nothing. Now they give way to needed checks. |  |
| [tenants](decisions/capacity/tenants.md) | Workers, memory and the compiler are shared by chain, and cache misses cost fuel. |  |
| [the-registrars-bound](decisions/capacity/the-registrars-bound.md) | Small storms that take all that the registrar grants keep the 60 s, with room to spare. |  |
| [backlog](decisions/capacity/backlog.md) | After an attack, the checks that a certificate will need go first. It did not save the 60 s promise. | Its forecast is **replaced** by [collectors](decisions/capacity/../approval/collectors.md). |
| [overload](decisions/capacity/overload.md) | A backer that is short of CPU throttles hand-ins. | **Replaced** by [admission](decisions/capacity/admission.md). |
| [reservations](decisions/capacity/reservations.md) | The window follows a chain's rate, and reservations wait for lapses | **Landed** as [one credit](decisions/capacity/one-credit.md), with another rule for backers. |

## Code

| file | what it says | since then |
|---|---|---|
| [build-time](decisions/code/build-time.md) | The validator is compiled once and not for each caller. With other changes, a release build takes a fifth less CPU. |  |
| [constants](decisions/code/constants.md) | Tuning belongs in one `Config`, outside the replicated state. That is only partly done. |  |
| [rooms](decisions/code/rooms.md) | The validator is divided into rooms, and its messages stay one enum |  |
| [two-tiers](decisions/code/two-tiers.md) | CI has two tiers, and the debug build costs a third less |  |
| [who-pays](decisions/code/who-pays.md) | Every shared queue, who pays for it, and what happens when it is full. |  |

## Consensus

| file | what it says | since then |
|---|---|---|
| [argument-relay-chain](decisions/consensus/argument-relay-chain.md) | The relay chain in full: settled blocks, hostile leaders, traffic and time. |  |
| [entries](decisions/consensus/entries.md) | Entries are pushed to every coming leader, and a relay block is pulled on a schedule that no message changes. |  |
| [halting](decisions/consensus/halting.md) | Halting on a gateway's proof |  |
| [halts](decisions/consensus/halts.md) | After 32 views without a finalization leaders propose the parent again. Nonces are numbered, and timers are monotonic. |  |
| [hurried-views](decisions/consensus/hurried-views.md) | A majority's complaints end a stalled view early, where a shorter deadline was not safe |  |
| [leaders](decisions/consensus/leaders.md) | The beacon shuffles the leaders, and a view has one deadline that liars cannot stretch. |  |
| [relay-blocks](decisions/consensus/relay-blocks.md) | Large relay blocks travel in erasure-coded pieces, and waiting entries by name. Names and halving are **replaced** by [entries](decisions/consensus/entries.md). |  |
| [restarts](decisions/consensus/restarts.md) | One record of our own takes the place of the engine's journal, and a validator that has lost it is fenced. |  |
| [settled-states](decisions/consensus/settled-states.md) | Stages act on the sum of intents |  |
| [the-leaders-load](decisions/consensus/the-leaders-load.md) | At 71 blocks a second a view waited for its leader. Batching its checks and sparing it a broadcast took views from 0.65 to 0.40 s on 500 machines. |  |
| [verifying-ahead](decisions/consensus/verifying-ahead.md) | Leaders verify ahead, and collectors begin at different peers |  |
| [engine](decisions/consensus/engine.md) | Consensus is commonware's Simplex, with votes sent to a few collectors and not to everybody. | Its time-outs and order of leaders are **replaced** by [leaders](decisions/consensus/leaders.md). |

## Epochs and versions

| file | what it says | since then |
|---|---|---|
| [argument-epochs](decisions/epochs-and-versions/argument-epochs.md) | The full argument for R13 to R18: changing the validators. |  |
| [argument-revivals](decisions/epochs-and-versions/argument-revivals.md) | The full argument for R23, and every limit of a revival. |  |
| [argument-turns](decisions/epochs-and-versions/argument-turns.md) | The full argument for R26 and R27: the roll and the next key. |  |
| [carry-over](decisions/epochs-and-versions/carry-over.md) | The first release's network is sealed, and a successor starts from its snapshot |  |
| [changing-validators](decisions/epochs-and-versions/changing-validators.md) | A set of validators never changes: it founds a successor |  |
| [formats](decisions/epochs-and-versions/formats.md) | Every format has a version, and another version is refused and never taken for damage. |  |
| [one-service](decisions/epochs-and-versions/one-service.md) | One service for every epoch |  |
| [one-version](decisions/epochs-and-versions/one-version.md) | One version in one program |  |
| [repairing-an-estate](decisions/epochs-and-versions/repairing-an-estate.md) | Each start compares its estate with its peers', and denies only what their lists lack too |  |
| [retired-keys](decisions/epochs-and-versions/retired-keys.md) | What a later genesis believes of an earlier epoch |  |
| [revivals](decisions/epochs-and-versions/revivals.md) | A stopped network's keys close it, for a successor that keeps all they can show |  |
| [revivals-and-quick-proofs](decisions/epochs-and-versions/revivals-and-quick-proofs.md) | A revival keeps every block that has a certificate, and runs none |  |
| [saved-blocks-in-a-revival](decisions/epochs-and-versions/saved-blocks-in-a-revival.md) | A revival runs the blocks that were saved and not approved |  |
| [switching-on-a-rule](decisions/epochs-and-versions/switching-on-a-rule.md) | Switching on a new rule of the relay chain |  |
| [the-line](decisions/epochs-and-versions/the-line.md) | The line: a block's lasting name |  |
| [turns](decisions/epochs-and-versions/turns.md) | Validators change by a roll, and a few of them deal the next key on the relay chain |  |
| [version-5](decisions/epochs-and-versions/version-5.md) | From version 4 to version 5 |  |
| [what-was-not-deleted](decisions/epochs-and-versions/what-was-not-deleted.md) | Three files of the node, port rotation and `change join` stay |  |
| [ceremony](decisions/epochs-and-versions/ceremony.md) | Founders make the beacon's key through a shared folder that they need not trust. | [A flaw is fixed.](decisions/epochs-and-versions/../aims/thresholds.md) The founders now [vote on the logs](decisions/epochs-and-versions/../../bugs/bug-87-slow-choices.md). |

## Gateway

| file | what it says | since then |
|---|---|---|
| [a-post-is-kept](decisions/gateway/a-post-is-kept.md) | A confirmed post is kept for as long as any block can be made for it |  |
| [a-sender-pays-for-room](decisions/gateway/a-sender-pays-for-room.md) | A sender waits when its keepers are full |  |
| [accepted-receipts](decisions/gateway/accepted-receipts.md) | A receipt passes once |  |
| [argument-messages](decisions/gateway/argument-messages.md) | The full argument for R20 and R21: messages, and who keeps them. |  |
| [delivery](decisions/gateway/delivery.md) | A delivery is one state machine, which the simulator runs too, and it ends only on a verified fact. |  |
| [final-or-lost](decisions/gateway/final-or-lost.md) | A post has two ends, and the final block at its number proves each. Every other answer has the team keep its parent. |  |
| [followers-and-measured-times](decisions/gateway/followers-and-measured-times.md) | A follower is a gateway without a key. A gateway declares a measured time only where that gains rate, and a wrong measurement drops no post. |  |
| [gateway-follows-proofs](decisions/gateway/gateway-follows-proofs.md) | A gateway follows its chain by proofs |  |
| [history-and-archives](decisions/gateway/history-and-archives.md) | History, archives and receipts |  |
| [lone-backers](decisions/gateway/lone-backers.md) | A backer that has saved a block alone shows the certificate, and its producer adds three. Wider or earlier timers, and a second hand-in after 3 s, were tried and not kept. |  |
| [messages](decisions/gateway/messages.md) | Messages: the receiver carries the proof |  |
| [pure-core](decisions/gateway/pure-core.md) | The gateway's decisions move into one state machine without I/O, which every seed plays and the command runs. |  |
| [pure-mail](decisions/gateway/pure-mail.md) | Messages in the gateway's pure core |  |
| [rare-cases](decisions/gateway/rare-cases.md) | Rare cases of the HTTP interface and of running a gateway, which the manual leaves out. |  |
| [reading-from-afar](decisions/gateway/reading-from-afar.md) | Following a fast chain from afar |  |
| [recovery-in-the-core](decisions/gateway/recovery-in-the-core.md) | How the core recovers a lost, old or damaged log |  |
| [the-archives-ledger](decisions/gateway/the-archives-ledger.md) | The archive's ledger, and when a block is gone |  |
| [the-core-in-full](decisions/gateway/the-core-in-full.md) | The gateway's core in full: its actions, its records, and what each answer rests on. |  |
| [the-log-on-disk](decisions/gateway/the-log-on-disk.md) | Each record of the gateway's log is a file that never changes, and files share their syncs. The simulator's log is still a SegmentStore. |  |
| [votes-name-the-producer](decisions/gateway/votes-name-the-producer.md) | An availability vote names the producer's key |  |
| [what-200-means](decisions/gateway/what-200-means.md) | A post gets 200 only once validators hold its block |  |
| [what-is-not-on-the-core](decisions/gateway/what-is-not-on-the-core.md) | The library shares the core's delivery of one block, and not its queue. The gateway's mail keeps its own files. |  |
| [what-mail-removes](decisions/gateway/what-mail-removes.md) | Each file that the gateway's mail or the payments producer removes or overwrites |  |
| [what-no-gateway-can-mend](decisions/gateway/what-no-gateway-can-mend.md) | Three known issues of gateways and messages, and why no change to a gateway removes them. |  |
| [who-keeps-a-message](decisions/gateway/who-keeps-a-message.md) | Who keeps a message that nobody takes |  |
| [hand-in](decisions/gateway/hand-in.md) | A producer asks three backers, and tells a frozen one from a busy one by heartbeats. | Replaced by [one state machine](decisions/gateway/delivery.md). |

## Network

| file | what it says | since then |
|---|---|---|
| [a-beat-for-small-messages](decisions/network/a-beat-for-small-messages.md) | A busy validator writes small messages and shares its syncs once in 25 ms. Among 16 that spared 30% of the writes and 15% of the syncs. Among 500 it spared no write, so large networks have none. |  |
| [first-mile](decisions/network/first-mile.md) | The client owns its sockets: it asks for BBR, stripes uploads where it gets none, and races a new connection against one that has stalled. |  |
| [https](decisions/network/https.md) | Servers speak HTTPS themselves, and their reads are open to browsers |  |
| [mesh](decisions/network/mesh.md) | We wrote our own network layer, which takes a thirteenth of the library's memory. |  |
| [one-key-twice](decisions/network/one-key-twice.md) | A peer stays with the process that it has |  |
| [operating](decisions/network/operating.md) | A validator never founds an empty directory by itself, and stops at any panic. |  |
| [proxies](decisions/network/proxies.md) | A hand-in asks in one request and sends in the next, so that proxies can carry it |  |
| [quic](decisions/network/quic.md) | We keep TCP, since QUIC saves a checker about 60 ms and takes three to four times the CPU for each message. |  |
| [strangers](decisions/network/strangers.md) | A peer proves itself in its first bytes, and each chain's hand-ins have places of their own. |  |
| [threads-on-small-machines](decisions/network/threads-on-small-machines.md) | On 24 busy machines of two cores, one network thread, SCHED_BATCH and keeping freed memory each spared at most 0.02 cores. Nothing was changed, and votes still share the link with chunks. |  |
| [tokens-in-plain-text](decisions/network/tokens-in-plain-text.md) | A token crosses a network in plain text only if the operator says so |  |
| [warm-mesh](decisions/network/warm-mesh.md) | A small network keeps its connections warm |  |
| [warm-uploads](decisions/network/warm-uploads.md) | A hand-in is begun ahead of its block and carries padding meanwhile, so that TCP's window stays open. |  |

## Reads

| file | what it says | since then |
|---|---|---|
| [a-second-verifier](decisions/reads/a-second-verifier.md) | A second verifier, in JavaScript |  |
| [answers](decisions/reads/answers.md) | "Unknown", "expired" and repair's "done" are said only when a count proves them. |  |
| [argument-reads](decisions/reads/argument-reads.md) | Answers to clients in full: current answers, denials and signatures. |  |
| [current-reads](decisions/reads/current-reads.md) | Current reads: readers' nonces, and vouchers for posts |  |
| [expiry](decisions/reads/expiry.md) | Holders do not sign while relay time is far behind, so that the age of a ruling proves the age of the saving. |  |
| [proofs-in-solidity](decisions/reads/proofs-in-solidity.md) | A contract verifies today's proofs, with keys in pages that epochs share |  |
| [proven-stages](decisions/reads/proven-stages.md) | Each number of a chain has a place, to which the state or a ruling commits, so one validator proves any stage. |  |
| [quick-proofs-for-clients](decisions/reads/quick-proofs-for-clients.md) | Clients keep a poll open at the backers from the certificate on. A quick proof changes what a gateway says, and nothing that it keeps. |  |
| [reads-miss-no-quick-proof](decisions/reads/reads-miss-no-quick-proof.md) | A read that finds pending blocks asks a quorum for their locks, and waits for a ruling only if a quick proof may exist. |  |
| [signed-words](decisions/reads/signed-words.md) | Signing what has no proof |  |

## Rules

| file | what it says | since then |
|---|---|---|
| [blocks-in-parts](decisions/rules/blocks-in-parts.md) | Blocks in parts |  |
| [compiled-runs](decisions/rules/compiled-runs.md) | Rules are compiled once that pays, and interpreted whenever that fails |  |
| [confined-workers](decisions/rules/confined-workers.md) | Rules run in long-lived, confined processes |  |
| [declared-time-in-the-header](decisions/rules/declared-time-in-the-header.md) | A block's declared time is stated, or is its chain's allowance |  |
| [interpreter](decisions/rules/interpreter.md) | Rules run in wasmi, so that admitting a module is preparing it. Hashes and signatures are host functions. |  |
| [metered-modules](decisions/rules/metered-modules.md) | A module counts its own fuel and stack |  |
| [one-evm-runs-blocks](decisions/rules/one-evm-runs-blocks.md) | The Ethereum node runs its blocks with the rules' own code |  |
| [orders](decisions/rules/orders.md) | A chain pays for its updates by the byte, uploads modules in parts, and is limited by the registrar. |  |
| [terms-and-next](decisions/rules/terms-and-next.md) | Plain terms, and the next ones |  |
| [ethereum-node](decisions/rules/ethereum-node.md) | The Ethereum node reads its state with the rules' trie, and shows only what the gateway has run | **Replaced** in part: [the rules' own code now runs its blocks](decisions/rules/one-evm-runs-blocks.md). |
| [executor](decisions/rules/executor.md) | Rules run in Wasmtime under fuel, with a deterministic limit on the stack. | **Replaced** by [interpreter](decisions/rules/interpreter.md). |

## Storage

| file | what it says | since then |
|---|---|---|
| [a-real-day](decisions/storage/a-real-day.md) | Proofs age by the relay chain's horizon, and the store's index is packed so that a day of it fits in memory. |  |
| [argument-disks](decisions/storage/argument-disks.md) | The full argument for R3, R10 to R12 and R22: chunks, restarts and repair. |  |
| [peers-rebuild](decisions/storage/peers-rebuild.md) | Peers rebuild for a new disk, and they choose the order |  |
| [retention](decisions/storage/retention.md) | Neither a second saving nor a jump of the clocks may cut a block's 24 hours short. |  |
| [store](decisions/storage/store.md) | Data lies in append-only files and not in a database. |  |
| [ticks-and-records](decisions/storage/ticks-and-records.md) | Ticks, a clock and a list of records on the relay chain say what is owed, in place of peers' word. |  |
| [repair](decisions/storage/repair.md) | Repair keeps trying doubtful blocks, and waits for no single peer. | "Done" now [needs a proof](decisions/storage/../reads/answers.md). |

## Testing

| file | what it says | since then |
|---|---|---|
| [audit](decisions/testing/audit.md) | A drill believes only signatures, bytes and exit statuses. |  |
| [emulated-links](decisions/testing/emulated-links.md) | A drill puts each TCP stream behind a link of its own making, which needs no privileges. |  |
| [five-hundred-machines-on-version-4](decisions/testing/five-hundred-machines-on-version-4.md) | On 500 virtual machines the reference p99 fell from 4.6 to 4.0 s, and every host exits. All three targets are missed, and the target load still overloads machines of 2 cores. |  |
| [gate](decisions/testing/gate.md) | CI fails a change that makes the simulated wait or work worse, and simulated links have TCP's slow start. |  |
| [honest-drills](decisions/testing/honest-drills.md) | Drills score each class, under a stated genesis, through gateways and with fixed work |  |
| [mechanisms](decisions/testing/mechanisms.md) | Each hint, defence and retry has a test that fails without it, and three speed-ups that gained nothing are deleted. |  |
| [search](decisions/testing/search.md) | The simulator searches for stalls by itself. It finds four of five planted ones, but found only one of a review's in its original form. |  |
| [simulated-event-loop](decisions/testing/simulated-event-loop.md) | The simulator charges the event loop by counting, and plays large runs on many threads |  |
| [simulated-scale](decisions/testing/simulated-scale.md) | The simulator charges for bytes and work, runs up to 150 validators, and counts each mechanism. |  |
| [simulated-tail](decisions/testing/simulated-tail.md) | A few slow machines, and a leader who fails as a burst begins, can explain why real tails were longer than simulated ones. |  |
| [two-outside-checks](decisions/testing/two-outside-checks.md) | Why the outside check keeps its own network and judge |  |
| [simulator](decisions/testing/simulator.md) | The real validator runs under a seeded simulator, which checks each vote as it is sent. | [Extended.](decisions/testing/simulated-scale.md) |

## Measurements

| file | what it says | since then |
|---|---|---|
| [a-small-blocks-system-calls](measurements/a-small-blocks-system-calls.md) | What a small block costs among 40 validators in writes, syncs, requests and workers. No cause is over a ninth of the CPU, and two ways to spare workers' starts were dropped. |  |
| [baseline](measurements/baseline.md) | Changes are compared with the first commit that ran end to end, on one scenario. |  |
| [broken-minutes](measurements/broken-minutes.md) | Runs on real processes that broke the 60 s, up to the first release |  |
| [churn](measurements/churn.md) | An hour of faults is run with a short retention, to show that waits, handles and the heap stay level. |  |
| [cpu-at-600](measurements/cpu-at-600.md) | Signatures are checked in batches and sums, so that 600 validators fit on one machine. |  |
| [cpu-fifth-round](measurements/cpu-fifth-round.md) | A host with hundreds of validators batches its work, and a small network skips its collectors |  |
| [cpu-fourth-round](measurements/cpu-fourth-round.md) | Among 600 validators on one machine, waking threads costs more than any computation but pairings |  |
| [cpu-second-round](measurements/cpu-second-round.md) | Votes and beacon shares travel uncompressed, to save CPU. The aim of 600 validators on 18 cores is missed. |  |
| [cpu-third-round](measurements/cpu-third-round.md) | Events look only at their own blocks, and 20 cores for 600 validators is missed |  |
| [earlier-figures](measurements/earlier-figures.md) | The figures of the first two rounds, and the comparison with Polkadot, are kept here. |  |
| [figures-before-version-4](measurements/figures-before-version-4.md) | The tables that the manual had for versions 1 to 3: 150 machines, one machine, the simulator and single parts. |  |
| [first-fixes-of-version-5](measurements/first-fixes-of-version-5.md) | Many chains, a slow disk and a plain drill, before and after the first fixes of version 5 |  |
| [first-run](measurements/first-run.md) | A fresh virtual machine pays 3 to 5 CPU-seconds for each GB that it first touches, and 600 validators touched 10 GB in their first blocks. What only the first check needs is now made at the start. |  |
| [five-hundred-machines-whole-reports](measurements/five-hundred-machines-whole-reports.md) | The audit's reports of bde2b999 on 500 machines, with every step of a block and of a view. |  |
| [full-load-fifth-round](measurements/full-load-fifth-round.md) | A validator that is behind asks each holder for several blocks at once |  |
| [full-load-fourth-round](measurements/full-load-fourth-round.md) | What bounds the wait on many machines, after credits, compiled runs and summed approvals |  |
| [full-load-second-round](measurements/full-load-second-round.md) | On 64 machines the rebuilt pipeline does fewer checks and waits as long. Packets seem to be the limit, and 1,000 validators still overload it. |  |
| [full-load-third-round](measurements/full-load-third-round.md) | Runs on 245 machines showed that failed fetches made the slowest blocks. Fetches now ask spare holders, and only backers keep bundles. |  |
| [full-target](measurements/full-target.md) | Shortened runs of the target's four simulated scenarios, and where a calm block's time goes. |  |
| [hand-over-scenarios](measurements/hand-over-scenarios.md) | The one-machine scenarios with faults, liars and changes, played whole. None gave a wrong answer. The three of 600 validators had too few cores, and broke the 60 s. |  |
| [hand-over-timings](measurements/hand-over-timings.md) | The final code in turns with earlier commits. `six-hundred` is a fifth faster than on d7b9d78, `wide-area` is no faster, and `steady` is slower than on the baseline. |  |
| [loops-of-real-time-tests](measurements/loops-of-real-time-tests.md) | Loops of the tests on real time that changed with version 5 |  |
| [memory-over-an-hour](measurements/memory-over-an-hour.md) | A validator's memory over an hour |  |
| [power-loss](measurements/power-loss.md) | We cut the power of real machines, since a kill cannot show a missing sync. Nothing was lost. |  |
| [quick-proofs-on-one-machine](measurements/quick-proofs-on-one-machine.md) | Two shortened drills before and after quick proofs. `mixed` waits about half as long and passed two runs of three. `wide-area --slow-start` gains nothing at p99 and still fails. |  |
| [seats-on-one-machine](measurements/seats-on-one-machine.md) | Version 4 with seats, on one machine |  |
| [slowest-blocks](measurements/slowest-blocks.md) | A client keeps two of its polls open on a slow link. `second-crash` misses its limit for want of CPU. |  |
| [small-blocks-on-32-cores](measurements/small-blocks-on-32-cores.md) | Version 5 against version 4 with many small blocks on one machine: a third more past the knee, far more quick proofs, and no higher knee. |  |
| [the-ethereum-chains-targets](measurements/the-ethereum-chains-targets.md) | The Ethereum chain's targets, at the release |  |
| [the-gateways-targets](measurements/the-gateways-targets.md) | The gateway's targets, at the release |  |
| [the-meters-targets](measurements/the-meters-targets.md) | The peaks among 600, the storms and the overloads, each beside its target and its limit. |  |
| [the-pace-among-600](measurements/the-pace-among-600.md) | Three drills before and after the last changes of the pace. Waits are shorter, an overloaded network ends fewer blocks, and two drills still miss their limits. |  |
| [the-path-on-version-4](measurements/the-path-on-version-4.md) | The simulated waits of version 4 beside their aims, why attacks still miss theirs, and two noisy comparisons on one machine. |  |
| [version-5-on-500-machines](measurements/version-5-on-500-machines.md) | Where the time goes in version 5, with a machine for each of 500 validators, before and after the work on speed. |  |
| [what-the-simulator-flatters](measurements/what-the-simulator-flatters.md) | What the simulator flatters, and the floors of saving and fetching |  |
| [where-the-time-goes](measurements/where-the-time-goes.md) | Every step of a block among 500 machines, by the validators' own clocks, beside the hardware's limit, and what stands in the way. |  |
| [wide-area-tail](measurements/wide-area-tail.md) | Why the quick proof moved the median of `wide-area --slow-start`, and not its p99. |  |
| [full-load](measurements/full-load.md) | On 64 machines, fetches are paced, and validators vote on the proof of a third. | The pacing is **replaced** by [data-path](measurements/../decisions/availability/data-path.md). |

## Reviews

| file | what it says | since then |
|---|---|---|
| [a-newcomer-follows-the-manual](reviews/a-newcomer-follows-the-manual.md) | A model that knew nothing of the project followed the manual of version 4. The README's example hung after its first command, and a moved gateway had a new token. |  |
| [arguments-checked](reviews/arguments-checked.md) | Most arguments that a bug has no fix hold, and five claim too much. |  |
| [changed-tests-ethereum](reviews/changed-tests-ethereum.md) | Changed tests: the Ethereum chain |  |
| [changed-tests-evm-4](reviews/changed-tests-evm-4.md) | Changed tests: the Ethereum chain, at the release |  |
| [changed-tests-fetch-3](reviews/changed-tests-fetch-3.md) | Tests that changed with repair and fetching |  |
| [changed-tests-final-or-lost](reviews/changed-tests-final-or-lost.md) | The tests that changed when a post came to be called lost only for a final block. |  |
| [changed-tests-gateway-3](reviews/changed-tests-gateway-3.md) | Tests that changed when reads began to miss no quick proof |  |
| [changed-tests-gateway-core](reviews/changed-tests-gateway-core.md) | Tests changed for the gateway's core |  |
| [changed-tests-gateway-switch](reviews/changed-tests-gateway-switch.md) | Tests that changed when the gateway began to run its core |  |
| [changed-tests-in-version-5](reviews/changed-tests-in-version-5.md) | The tests that changed with the first fixes of version 5 |  |
| [changed-tests-judge](reviews/changed-tests-judge.md) | Rules of the outside judge that changed for version 4 |  |
| [changed-tests-lead-3](reviews/changed-tests-lead-3.md) | Tests that changed with the host function for curves, and one more |  |
| [changed-tests-lead-4](reviews/changed-tests-lead-4.md) | Why the third stage's landing check failed, and the tests that changed for it |  |
| [changed-tests-machines-3](reviews/changed-tests-machines-3.md) | Tests that the leader's load changed |  |
| [changed-tests-mail](reviews/changed-tests-mail.md) | Tests that changed when validators began to keep messages |  |
| [changed-tests-meter](reviews/changed-tests-meter.md) | Tests that changed with the meter |  |
| [changed-tests-meter-3](reviews/changed-tests-meter-3.md) | Tests that changed with the shortage rule |  |
| [changed-tests-migrate](reviews/changed-tests-migrate.md) | Tests that changed when `lattice migrate` replaced the carry-over |  |
| [changed-tests-orders](reviews/changed-tests-orders.md) | Tests changed for plain terms |  |
| [changed-tests-path-4](reviews/changed-tests-path-4.md) | Tests that went with wide parcels |  |
| [changed-tests-quick-proof](reviews/changed-tests-quick-proof.md) | Changed tests: signed refusals and the quick proof |  |
| [changed-tests-quick-proof-clients](reviews/changed-tests-quick-proof-clients.md) | Tests that changed with the quick proof for clients |  |
| [changed-tests-recovery](reviews/changed-tests-recovery.md) | Tests that changed with the fixes of a gateway's recovery |  |
| [changed-tests-revivals](reviews/changed-tests-revivals.md) | Tests that changed with the revivals' fixes |  |
| [changed-tests-seats-3](reviews/changed-tests-seats-3.md) | Tests that seats changed |  |
| [changed-tests-second-reading](reviews/changed-tests-second-reading.md) | A second reading of the tests that changed since aaa20719 |  |
| [changed-tests-settled-states](reviews/changed-tests-settled-states.md) | Changed tests: settled states |  |
| [changed-tests-tester-3](reviews/changed-tests-tester-3.md) | Outside checks that changed in the third stage of version 4 |  |
| [changed-tests-tester-4](reviews/changed-tests-tester-4.md) | Outside checks that changed in the last stage of version 4, and second readings |  |
| [changed-tests-third-reading](reviews/changed-tests-third-reading.md) | A reading of the tests that changed with quick proofs, the meter and the new gateway |  |
| [changed-tests-trust](reviews/changed-tests-trust.md) | Tests changed for signed words, halts and retired keys |  |
| [changed-tests-versions](reviews/changed-tests-versions.md) | Tests changed for one version |  |
| [changes-in-versions-2-and-3](reviews/changes-in-versions-2-and-3.md) | Everything that versions 2 and 3 changed for programs and operators, with the upgrade steps. |  |
| [fixes-in-version-4](reviews/fixes-in-version-4.md) | Version 4's fixes and smaller changes, which the changelog leaves out. |  |
| [fixes-in-versions-2-and-3](reviews/fixes-in-versions-2-and-3.md) | What versions 2 and 3 fixed |  |
| [hand-over-new-user](reviews/hand-over-new-user.md) | A reader who knew nothing of the project used the shortened manual as a team, an operator and a maintainer. All worked as written except a change of validators behind proxies. |  |
| [hand-over-review](reviews/hand-over-review.md) | Somebody who wrote none of the last changes tried to break each, found four bugs, and read each changed test. |  |
| [milder-checks](reviews/milder-checks.md) | The checks that had become milder by version 2, each read against its earlier form. |  |
| [minor-limits](reviews/minor-limits.md) | Version 4's minor limits, and the figures of its delays. The manual has the losses and wrong answers. |  |
| [outside-results-by-promise](reviews/outside-results-by-promise.md) | The checks' results before the first release, by promise |  |
| [outside-second-round](reviews/outside-second-round.md) | The outside check gains a form with 40 validators, and passes after the last fixes. One earlier run failed on a stalled disk. |  |
| [outside-third-round](reviews/outside-third-round.md) | The outside check gains a form that invites false answers. It finds none, but three faults of recovery. It passes after their fixes. |  |
| [promises-across-features](reviews/promises-across-features.md) | The promises, checked where the features meet |  |
| [promises-after-the-first-release](reviews/promises-after-the-first-release.md) | The promises, checked from outside after the first release |  |
| [promises-at-the-hand-over](reviews/promises-at-the-hand-over.md) | The promises, checked from outside at the hand-over |  |
| [promises-before-the-first-release](reviews/promises-before-the-first-release.md) | The promises, checked from outside before the first release |  |
| [promises-of-the-release](reviews/promises-of-the-release.md) | The promises, checked for the release of version 4 |  |
| [promises-under-ticks-and-epochs](reviews/promises-under-ticks-and-epochs.md) | The promises, checked from outside under ticks, lapses and epochs |  |
| [promises-with-messages-and-archives](reviews/promises-with-messages-and-archives.md) | The promises with messages, archives and proven stages |  |
| [promises-with-seats-and-turns](reviews/promises-with-seats-and-turns.md) | The promises, checked with seats, turns and the service |  |
| [review-of-53d84b8](reviews/review-of-53d84b8.md) | Each stall that a review found is a test, and the attacks follow the code that replaced their causes. |  |
| [review-of-f62fe12](reviews/review-of-f62fe12.md) | Each finding is listed with its fix and its test. |  |
| [review-of-halts-anchors-and-revivals](reviews/review-of-halts-anchors-and-revivals.md) | Review of halts, anchors and revivals |  |
| [review-of-quick-proofs-and-lending](reviews/review-of-quick-proofs-and-lending.md) | Review of quick proofs, settled states and lending |  |
| [review-of-revivals-and-room](reviews/review-of-revivals-and-room.md) | Review of bound reports, kept blocks and the keepers' room |  |
| [review-of-terms-lines-and-keepers](reviews/review-of-terms-lines-and-keepers.md) | Review of terms, lines and keepers: a lost message, a false `lost_to`, and two siblings |  |
| [review-of-the-curves](reviews/review-of-the-curves.md) | Review of the host function `curve` |  |
| [review-of-the-glance-and-followers](reviews/review-of-the-glance-and-followers.md) | Review of the glance, quick proofs at a gateway, followers and measured times |  |
| [the-findings-replayed](reviews/the-findings-replayed.md) | The faults that users found in the first release, replayed |  |
| [the-first-fixes-of-version-5](reviews/the-first-fixes-of-version-5.md) | What the first stage of the bug round fixed and left, its testers, and what its fixes cost. |  |
| [the-long-tier-in-parts](reviews/the-long-tier-in-parts.md) | The long tier, played in pieces |  |
| [the-operators-guides-followed](reviews/the-operators-guides-followed.md) | The operators' guides and the upgrades, tried before version 4 |  |
| [the-shortages-tests-seen-to-fail](reviews/the-shortages-tests-seen-to-fail.md) | Each test of the shortage rule against a fault that was planted for it. One simulated test misses its fault. |  |
| [changed-tests](reviews/changed-tests.md) | Somebody else checks every fault test that was changed after it failed. | It covers all rounds. |
| [review](reviews/review.md) | Newcomers read the code, and we list what they found and [what was open then](reviews/review.md#what-was-open-then). | The README has the [known issues](reviews/../../docs/known-issues.md). |
