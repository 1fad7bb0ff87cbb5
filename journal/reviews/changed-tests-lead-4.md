# Why the third stage's landing check failed, and the tests that changed for it

Two steps failed, and the check's output named no test, since it showed only the end of each log. It now shows each failure.

| step | what we found | how |
|---|---|---|
| `tests`, in `thirds` | Two faults of the product: [2871](../bugs/bug-2871-terms-behind-a-newer-tip.md) and [2872](../bugs/bug-2872-no-backers-from-one-draw.md). No test changed | One run took 400 s, since stand-ins signed each proof with 600 keys. `finalize_as` now signs once with their sum, which gives the same bytes. A run takes 20 s, so we could repeat it |
| `promises` | `removed_mailboxes` failed once in three runs of all 176 cases. It killed all validators between a quick proof and the ruling | We [held every ruling back](../../experiments/late-rulings/README.md), and played all cases, the tests of the commands and the outside check. That failed the same case, and `mailboxes_by_readyz` |

The case `reads_wait_for_no_unsigned_block`, below, failed more often still. We cannot know that these were the very failures of that check.

## Changed tests

| test | why it was wrong | what it does now |
|---|---|---|
| `removed_mailboxes`, `mailboxes_by_readyz` | They need a tip that is final on the relay chain before a restart. In version 3, the post's answer meant that | They wait for the ruling first, in `make_idle`. What they demand is unchanged. Both hold with rulings a second late |
| `reads_wait_for_no_unsigned_block` | It stops all workers once a block is saved, so that nobody can check it. But among seven, the runs of its three backers are enough. Every server then rightly said `final`, in the landing check of cba5358c and in 9 of 30 runs on crowded cores | It has 31 validators, among whom even all ten backers are too few. Nothing else changed, and it held 32 times of 32. Taking the next block instead failed 1 of 36, and 13 validators 1 of 48. Two readers found the first of those as strict, and nobody has read the last form |
| `a_queue_is_listed_and_shortened` | It was not wrong | Its commands also get two variables of a team's environment |

## A second reading

The judge's rule `recovers` [now counts](changed-tests-tester-4.md) from the end of a validator's last fault. It is as strict: the end of each overlapping fault is still measured, with the same 90 s.
