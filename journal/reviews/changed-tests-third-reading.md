# A reading of the tests that changed with quick proofs, the meter and the new gateway

A model that wrote none of the product read each list beside the diff from 8558b56c. It also went back to what [the second reading](changed-tests-second-reading.md) had left.

## What the second reading called milder

| test | now |
|---|---|
| `overtaken.rs` | **Strict again.** Its floors of 100 and 1,500 also hold for confirmed blocks, of which there are 166 and 2,435 |
| `late.rs` | **Strict again.** A 200 must verify as that very block, and the gateway must give the 410 too. Both tests pass |
| A suspended chain's saved blocks in a migration | **Strict again,** in the long tier. Each revival of the acts `crossed`, `revivals` and `from_3` suspends a chain with a queue, whose team never posts twice |
| A change of version in a storm | **Strict again** for version 3, on real processes: `from_3`. Version 2 has no storm |
| Only one set of replaced rules crossed | The product was fixed. `overtaken_queues_from_2` and `_3` show it |
| `far_behind` | As before: the slow moment is the expected failure of bug 2301 |
| The gate's `quarter-down`, and the batch of 96 seeds | Still milder. The gate plays four seeds, and sixteen would take four times as long |
| 1622 and 2022 | Still milder, because the promise is narrower. No test can mend that |
| `LeftBehind` at a server | Still no test. It needs the seal, which only earlier releases have |
| `nothing_new_is_signed_…`, `lattice-sim --mail` | Not touched. Neither existed at aaa20719 |

## The two set-ups that had no reader

| set-up | verdict |
|---|---|
| `restored.rs` reads `head` among other parameters | As strict. It took all that followed `&head=` for the head, and now takes that one value |
| `carry_over/changes` gives `--trust-leavers` | As strict. The same members leave, and `expect_refusals` demands the refusal without it. It is given to every plan there, so those that need none no longer show that they pass without it. `changes.py` does show that |

## This stage's lists

| test | verdict | why |
|---|---|---|
| `fenced::they_sign_nothing_until_every_one_…` | **Milder,** as its list says | Its two liars and the deaf validator now give the answer that helps. So it no longer shows that the fenced recover against liars, and the new test beside it shows that one validator can keep them waiting. That takes over a third faulty |
| The outside check's rate, promise 16 | **Milder,** as its list says | Only four chains are replayed. Nothing outside bounds a loan |
| `a_chain_of_100_ms_…` | **Milder,** as its list says | 80 ms from the validators, where it had 100 |
| `it_is_not_ready_from_a_failed_write_…` | **Milder,** and listed only as a change of files | Its fault was a full disk, and is now a missing folder. The acts `gateways` and `crossed` still fill a gateway's disk, but do not ask `/readyz` |
| `crossing_mail` | Unsure | It killed the gateway once its old queue was gone, and now once the folder of the new epoch exists. That can be earlier, so the blocked letter may not have been tried yet |
| `waits_for` in `gaps.rs` | Slightly milder | Every caller now accepts a number in place of the id, although only damaged files need that |
| Twins that go on, `undecided_parent`, `posts_during_a_change`, repeats that write their file | As strict | Each demands one true answer, where it demanded a doubt |
| The damaged backups, `a_backup_hides_no_death`, `expect_the_same_from`, `end_of_a_slow_block` | As strict | Each kind of file that remains is damaged, and the ends are the same |
| A burst of 15, and `Net::without_loans` | As strict | The same limits bind. Few cases now meet a queue with the default burst |
| Signed refusals, `EarlyShare`, the schema of the quick proof's route, the long links, the Ethereum harness | As strict, by their lists and the diffs in `testing/promises` | |

Not reached: the gateway's deleted unit tests against the core's, and the simulator's checker.
The reader wrote [the judge's own changes](changed-tests-judge.md), which so have had no second reader.

## After the features had closed

| test | verdict | why |
|---|---|---|
| `a_block_that_a_gateway_calls_refused_does_not_become_final` | **Milder** | Its read of the frozen network may now get 503, which has no stage, and that half then checks nothing. Waiting for the ruling before the freeze would keep the old demand |
| `the_same_bundle_after_a_dropped_parents_rival_is_no_twin` | As strict | It demands `lost_to`, where it demanded `dropped` |
