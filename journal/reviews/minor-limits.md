---
summary: "Version 4's minor limits, and the figures of its delays. The manual has the losses and wrong answers."
---
# Minor limits of version 4

[The known issues](../../docs/known-issues.md) have every loss and wrong answer. This page has what is rarer or milder, and the bugs behind each delay.
A linked number leads to the bug's page. Some have a test that is expected to fail, which `git grep -A2 'Open bug 45'` finds.

## Delays

These delay blocks, some beyond the promised 60 s. None loses a block or finalizes a wrong one. [The last measurements](../measurements/the-meters-targets.md#the-delays-that-stay-open) have most of their figures.

| bug | what can happen | what to do |
|---|---|---|
| [45](../bugs/bug-45-too-little-cpu.md), [1321](../bugs/bug-1321-too-little-link.md), [560](../bugs/bug-560-a-thousand-short-of-cpu.md), [38](../bugs/bug-38-thin-links.md), [851](../bugs/bug-851-a-queue-leaves-at-once.md), [50](../bugs/bug-50-documents.md) | If the machines or links are far short of the genesis, blocks wait for [their turn](../decisions/capacity/argument-capacity.md#overload) without a bound. Those accepted before that showed can miss the 60 s too: simulated, one block of each chain took 75 s on links of 6 Mbit/s. Before there were turns, `thin-links` took 60 to 73 s on real processes. A chain with lying backers can use up its credit once more. | State your machines and links truthfully. `lattice doctor` compares them. |
| | If some validators' links cannot carry their share, blocks get nearly twice the checks that they need, with no fault. Simulated among 600, the p99 was then 14 s ([the runs](../decisions/approval/running-and-queued-checkers.md)). | Give every validator the stated link. |
| [1790](../bugs/bug-1790-posts-behind-a-distant-quorum.md) | Each post waits for a round trip to a quorum. A producer that awaits each answer, and whose blocks are due more often than that, falls ever further behind. | Run the gateway nearer. If it is the chain's only producer, post with `current=false`. |
| [2180](../bugs/bug-2180-a-shorter-queue.md) | A gateway gives 429 after 21 queued blocks of a default chain, or after as few as 5 if it has just started on a busy chain. It was promised to take 64. | Repeat the post after `Retry-After`, or ask for a larger burst. |
| [360](../bugs/bug-360-long-blocks-on-slow-machines.md), [2183](../bugs/bug-2183-a-short-deep-overload.md) | In a shortage, a chain can get under half of the mean share, if its blocks take seconds to back or the shortage is only two rounds long. | The same. |
| [380](../bugs/bug-380-late-lapses.md) | A block that overruns its time can be pending for minutes, if only some machines are slow on it while liars withhold their verdicts, or if validators still await its compiled code or cannot compile at all. Only its own chain waits. | Keep blocks within their time. `lattice chain check` shows it. |
| [853](../bugs/bug-853-an-outages-backlog.md), [863](../bugs/bug-863-a-backlog-that-stays.md), [1981](../bugs/bug-1981-cascade-heavy-recovers-later.md), [212](../bugs/bug-212-dispute-flood-is-slow.md), [440](../bugs/bug-440-six-hundred-misses-its-limit.md), [745](../bugs/bug-745-liars-on-starved-hosts.md) | Hundreds of validators on one machine miss the limits of `second-crash`, `cascade-heavy`, `dispute-flood` and `six-hundred`, for [want of CPU](../../docs/performance.md). On 22 cores, blocks have waited up to 110 s. Stalling leaders cost over twice as much there. | Give validators [the stated hardware](../../docs/founding.md#hardware) to themselves. |
| [46](../bugs/bug-46-the-odds.md), [741](../bugs/bug-741-a-sudden-slowing-in-a-hurry.md) | Under attack the 60 s are [odds](../../docs/protocol/bound.md). A founder can choose the leaders of the first chain's first ten views, and a leader can pick among a few later orders. If relay blocks suddenly slow down in [a hurry](../decisions/consensus/argument-relay-chain.md#a-hurry), honest leaders lose their views for some seconds. | Nothing. |
| [39](../bugs/bug-39-waits-for-backers.md) | Once honest backers have needed over 4 s for two of a chain's queued blocks in a row, lying backers can delay the rest by 48 s in all. It takes blocks of over 300 kB, or seven backers who say that they are busy. | Keep a queue of large blocks short. |
| [503](../bugs/bug-503-waits-across-two-changes.md), [2140](../bugs/bug-2140-two-stalls-at-a-change.md) | A change doubles the validators on each machine. On under half of the CPU that they needed, blocks waited over 60 s across two changes in quick succession, and in some drills most never became final. | Change validators when the load is light, and let the chains catch up before the next change. |
| [2301](../bugs/bug-2301-a-silent-leader-after-a-long-stall.md) | After a long stall, a silent leader costs a whole long deadline. | Nothing. |

## Halts and surprises

| bug | what can happen | what to do |
|---|---|---|
| | In an upgrade from version 2 or 3, a chain stands still from the old epoch's closing until its team has moved its gateway. | Agree on a time, and [move it](../../docs/upgrading.md#a-gateway) at once. |
| | A later genesis takes an earlier epoch's proof only for an idle chain's newest block, or a chain's last 1,024 blocks before a change of validators. | For older ones, use their own genesis or `--trust-epoch`. |
| [1622](../bugs/bug-1622-refused-by-new-rules.md) | A gateway cannot see another's queue. So 413, 422, `dropped` and `expired` say nothing of whether a body is final, or will be. A repeat without `parent` is a second block. | Always name the parent, and send a body on another only after `lost_to`. |
| | After an upgrade of its rules, a producer that names none switches at the first block on which both modules agree. | To choose the moment, post with `rules=HASH`. |
| [2182](../bugs/bug-2182-an-idle-chains-upgrade.md) | On an idle chain, a second new module waits for a block if the chain's quota and the network's spare room are both full. | Post a block. |
| [1629](../bugs/bug-1629-trials-wait-for-each-other.md) | A trial of over 20 s waits for other chains' long trials, which take up to 16 minutes each. Its chain stands still meanwhile. | Keep blocks within their time. |
| [1151](../bugs/bug-1151-a-dispute-on-trial.md) | A validator can open a second dispute once the block of its first has lapsed. | Nothing. A false accuser is still disabled when the trial ends, and a stricter rule would tie up honest ones. |

## Revivals

[The argument](../decisions/epochs-and-versions/argument-revivals.md#limits) has all their limits.

| what can happen | what to do |
|---|---|
| If an epoch is revived soon after a change, the validators of the one before may never end by themselves. | Switch them off two days after the change. |
| For versions 1 to 3, a revival leaves out trials, and does not punish version 1's last approvers. | Nothing. |

## Operating

| what can happen | what to do |
|---|---|
| A gateway that starts on an empty disk after every validator has moved cannot find the network. | Give it a genesis with a current address. |
| A restarted validator sits out two views, to narrow what an old disk can do. That can cost a second deadline if it completes the quorum. | Nothing. |
| A new disk cannot tell a half-spread block from a saved one whose holders are silent. After a restart, `chunks_missing` waits for those only for blocks from around the downtime ([90](../bugs/bug-90-doubt-for-a-day.md)). | Bring silent validators back. |
| With `lattice validator`, each epoch of a change by ceremony takes the next of three pairs of ports, 100 apart, and `change join` becomes the new validator. | Back up its key with the notes beside it, and leave the old one running until it ends by itself. |
| `lattice migrate join` leaves a note beside the key, and renames the configuration to `config.toml.migrating` until it is done. Relay heights then begin again. | Use `migrate withdraw` to undo both. |
| After lower limits, a producer can keep to the old ones for its window and 48 blocks more, and its chain holds room for one such block until it switches. A chain with messages cannot be cut below 512 KiB or 10⁷ fuel. | Give `--from` to cut sooner, or to free that room on an idle chain. |
| The repair of a full new disk among 600 is [calculated](../decisions/storage/peers-rebuild.md) to take two hours if a third lie. Without peers' help it uses half of its link, and ends within a day. | Wait until `chunks_missing` is 0. |

## Gaps by part

Most of these were found by reading, and have no test.

### Gateways and clients

| what can happen | what to do |
|---|---|
| A new disk takes no other block while silent validators leave a half-spread one in doubt ([1924](../bugs/bug-1924-a-half-spread-block.md)). A full archive stops posts. | Post that block again, use `--force-block`, or make room. |
| A liar can make a client download a padded proof of 16 MiB before it takes a short one. A hostile leader can spoil single certificates of saving, so that only their sum verifies ([158](../bugs/bug-158-padded-proofs.md)). | An auditor should check the sum. |
| An EventSource ends for good on a proxy's 502 ([317](../bugs/bug-317-an-outage-ends-event-sources.md)). | Use `deploy/nginx.conf`, and reopen a closed source. |
| Traefik has cut off the answer to a hand-in, and the cure is unproven. | Nothing. The hand-in is repeated. |

### Quick proofs

| what can happen | what to do |
|---|---|
| A lying leader can cancel the quick proofs of pending blocks, and is not punished. | Nothing. They get the relay chain's proof, about half a second later. |

### Changes of validators

| what can happen | what to do |
|---|---|
| If over a third of either set stops, the chains wait. A plan that they cease to fit after its endorsement holds up their orders for 15 minutes. A snapshot then has all modules twice, and may not exceed 1 GiB. | Keep both sets up, and withdraw such a plan. |
| A service that has lost its whole folder takes no seat in a closed epoch if a ceremony ended that one, unless its backup's genesis is that epoch's. | Replace no disks for two days after it. |
| If over a third lose their disks while a closed epoch serves, that epoch has no quorum and cannot be revived. It still serves and repairs final blocks, but denies none, so an unknown id gets 503. Unless the live epoch was revived, `chunks_missing` also stays above 0. | Wait two days. |
| Without `lattice run`, a validator that was down at its epoch's retirement never ends, if it stays down until the next epoch has retired too ([1665](../bugs/bug-1665-down-at-retirement.md)). | Stop it and delete its data by hand. |
| Each turn adds about 1 kB to every proof that a gateway stores or gives, and a rotated key 560 bytes. Among 600, liars who rotate at every turn would add 6 MB a year. | Ask with `since`, and verify with a recent genesis. |
| A gateway, a command or an empty validator cannot find the network with the genesis of a retired epoch if all of its validators have left or moved. | Give it the present genesis. |

### Validators

| what can happen | what to do |
|---|---|
| A valid block whose run always faults gets no verdict. A trial stops its chain for up to 16 minutes, and after a change of validators holds up the next one ([1600](../bugs/bug-1600-a-trial-holds-up-a-change.md)). | Nothing. Other chains go on. |
| Under overload, the repair of a stored block can wait 55 s longer ([1666](../bugs/bug-1666-repair-yields-to-checks.md)). | Replace one disk at a time, under light load. |
| Three exits of validators, and two stalls of over 100 s, were never explained, and have not recurred. | Run validators under a supervisor. |

### Security

| what can happen | what to do |
|---|---|
| Nothing limits how fast an address opens connections, and sixteen can use up a validator's lookups. Behind a proxy, all clients share one address's limits ([1642](../bugs/bug-1642-a-flood-of-posts.md)). | Limit rates at a proxy or a firewall. |
| The backers of a lapsed invalid block keep their standing until its trial ends ([1602](../bugs/bug-1602-padded-votes.md)). | Nothing. |
| Each liar can ask for a new disk's help with repair every day. Many who take turns can so keep 50 Mbit/s of each honest validator busy ([1662](../bugs/bug-1662-help-without-end.md)). | Leave that much room on the link. |
| A late founder's share of the randomness becomes public. Whoever can write to the ceremony's folder can stall it. | Start together, and let only founders write there. |
| The genesis hash does not cover addresses. | Take the genesis from a source that you trust. |

## Testing

CI leaves out a third of the long plans of faults (bug [49](../bugs/bug-49-mild-checkers.md)).
