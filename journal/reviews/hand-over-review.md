---
topic: "Tests and reviews"
summary: "Somebody who wrote none of the last changes tried to break each, found four bugs, and read each changed test."
---

# The review before the hand-over

The last fixes were each made for one failing run, and little time was left to see what else they changed. So somebody who wrote none of them asked of each:
can liars, a producer or a client use it to lose data, get a false answer, stall an honest chain, have an honest validator punished, cause a panic or fill a queue?

It covers all changes to `crates/` since 754a8bc6, and three earlier ones. **"Held" means that reading found no attack.** Only the four bugs were shown by tests, and nothing here ran on real processes.

## What broke

| rule | attack | result |
|---|---|---|
| A new disk lists what it has restored | The lists end between a write and its report | [Bug 900](../bugs/bug-900-a-restored-chunk-left-unlisted.md), fixed |
| No fetch runs over 4 s ahead of the workers | Costly chains fill the queue before a spared chain | [Bug 901](../bugs/bug-901-spared-chains-were-not-fetched.md), fixed |
| A large block asks its whole group later | Liars refuse its early try, and then are just in time | [Bug 902](../bugs/bug-902-waits-for-large-blocks.md), fixed |
| Held blocks leave one after another | A chain is quicker than the gap | [Bug 903](../bugs/bug-903-a-hold-without-an-end.md), fixed |

Two of these undid an older fix whose tests went on passing, because the new rule was off at the sizes that those tests use.

## What held

| rule | what we tried | why it held |
|---|---|---|
| Chains take turns in the list of unrecorded chunks (746) | A flood against the list, and against a tick's votes | Both are cut from the same order. |
| Chunks that come back are listed (810) | A segment that comes back damaged; a chunk that comes back during a review, or after it was written off; two reviews at once; a vote that is renewed without a write | Each return is counted under the lock that ends the unread segment, and no list is given until that count has been reviewed. |
| An answer is sent whole before its connection closes (850) | A client that never reads; a stale "blocked" | Its connection can be evicted like any other. Each poll writes again. |
| Extra uploads end once the block is saved (852) | A liar's certificate that the relay chain will not take | It happens once for each block, and the withdrawn backers are asked first next time. |
| Commands read `locations.json` (761) | A forged, foreign or old file; control characters in an error | Signatures and numbers are checked, and a validator's words are made printable. |
| A mover chooses no path (880) | `..`, doubled slashes, `\`, `%`, `@`, a query, a redirect | The path must be empty or equal, those marks are refused, and no redirect is followed. |
| Proofs of possession are checked in batches | Signatures that cancel, or lie outside the group | The weights hash all that is checked, and each point is validated. |
| Each epoch has its own port, and an old card is refused (861, 881) | A liar hides a move | The plan is then only as it was before the fix. |
| Hand-ins go by age, and tiny ones first in a sixth (860) | Floods of tiny, old or put-off hand-ins against included blocks | Only those that led anyway change places. |
| Small reservations are spared | A cheap chain overruns; many equal chains | The lead ends when the chain is put off, and the spared reserve a tenth at most. |
| Fetches share packets | A first fetch that is stuck; a lone one; a chain whose measured cost is false | The first keeps its least room, company is awaited for 1 s, and the limit goes as soon as no check waits for a worker. |
| Others of the group are asked in place of a suspect backer | They lack the bundle, or lie | There are still two tries of 0.67 s, and a suspicion only changes whom we ask first. |
| Connections are woken once for each batch | A lost waking | A batch has no `await`, and ends by waking all. |
| Collectors allow for late and slow checkers | A trickle of liars' approvals | It counts only in the first rounds. The allowance for slow ones only calls more. |
| The tuning for crowded hosts | A skipped sync or signature check; a liar who turns it on | It changes only batching, threads, the allocator and the size of parcels. So liars who name our host can cost only time. |
| Tables and the starter are made at the start | A wrong priority for all workers | It runs on a thread for checks, as the first check did. |
| A lookup's thread ends only once it is detached (840) | A thread that waits for ever; a later answer | It waits only for its caller to return, and has published its answer before. |

## What held at a price

- **Slower dispute rounds.** The first round is 44% of the validators. If a third do not help, half of the rest must check, so nearly every dispute needs a second round or a third. A large network that is short of CPU now begins those after 12 and 18 s, and not 4 and 6.
- **A slow backer's grace.** Among up to fourteen, a backer can overstate a block's cost and then be silent. That costs the block up to 4 s, and as much again if one who replaces it is silent too.
- **The list has ends.** A start notes the newest 65,536 chunks that it does not know to be final, and a peer is given 4,096. If the proofs and the records are unreadable too, final blocks take those places.
- **A block that is stored twice and never included.** A new disk that restores it by its first record does not list it for the second saving. If no second record is made and the other disks are replaced too, it may last only a day from the first. We did not test this.

## Tests that were changed after a failure

| test | is it as strict? |
|---|---|
| `slow_backers` | Yes. The old one demanded a verdict by the clock, which the protocol forbids. The new one keeps the block, the pauses, the limit, the ending and the replacement, and adds a block that must not be blamed. |
| `movers`, with `last_mover` deleted | Yes. It has its first order again, which holds all of the deleted case. |
| `lost_losers`, `long_lost`, `zeros` and `chunk_zeros` | Yes. Only the set-up goes on, until a loser is stored. |
| The audit watches a validator beyond 30 s | Yes. It sees more, and the judge's limit is the same. |
| `retires` | Yes, but for unanswered calls in the last second before a due exit. |
| `costly` is played alone in CI | The case is unchanged, but no longer shares its cores. It failed among nine networks on six cores, and holds on four of its own. |
| The judge's rule `valid`, for chains with messages | Yes. Both modules that count their blocks are still judged so. The old formula could fit no other. |
| The judge's rule `closed` | Yes. It crashed on a block that was not final, and still covers every final one. |
| The judge's rule `earned` | Yes up to 17 validators. Above that it demands R6, where the old one demanded more than the protocol promises. |
| `ci_plays_every_behaviour_on_real_processes` | Stricter. It replaces an expected failure that only counted the drills. |
| `a_starved_checker_takes_the_whole_bundle_and_waits_no_longer_for_it` | Yes. It changed with its rule, and pins the time to within 100 ms. |
| Two tests of bug 851's first fix | They went with their rule. |
| `liars_move_a_block_neither_forward_nor_back`, with `one_proof_outweighs_a_third_who_are_all_asked_first` | Yes. The old one had over a third lie. The new one meets all 199 liars first, has one true answer, and compares the whole status. A hasty client still meets only one liar. |
| The executor's `generated.rs` | Yes. It is unchanged since 1496c9eb. Before that, 6d18865d moved its generator to another file, word for word. |
| `endless_blocks_that_were_never_saved_do_not_hold_repair_up` | **No.** b499d879 raised its limit from 60 s to 90. It passes with 60, which is back. |
| The time-out of set-up commands in `net.py` | Yes. It is the same 120 s up to 24 validators, and no promise bounds a ceremony. |
| `inventions.rs` | **It lacked a control,** so it would have passed if the liars' messages had gone nowhere. Now three inventions within the chain's limits must get records and reach the victim's disk. The same size from a stranger must not, where its size alone had been enough to refuse it. |
