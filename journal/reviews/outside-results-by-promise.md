# The checks' results before the first release, by promise

## The outside check at the end of the third round

**These results are older than the last round's fixes.** [The second check's record](promises-before-the-first-release.md) has the runs since, each with its commit.

Each form ran once on commit ea42361, on six cores of a busy machine, and all three passed. The run before it, on 53458ec,
[failed](outside-third-round.md#what-it-found): a repair took 108 s, where the check allows 90. The system was changed for that, and the limit was not.
One check [was narrowed](changed-tests.md#the-last-outside-check-of-the-third-round), because a warm connection now sends its bundle unasked.

    cargo build --release && python3 testing/outside/check.py --all    # about 20 minutes

| promise | in full: 16 validators, 3 malicious | `--wide`: 40, and 10 | `--answers`: 16, and 2 |
|---|---|---|---|
| saved blocks come back | 5,424 bundles compared, all equal; 1,307 from the fewest holders | 2,201; 508 | 5,484; 1,248 |
| nothing wrong is final | 3,406 proofs verified; 198 bad blocks sent, none final | 1,201; 129 | 6,265; 139 |
| disputes end, and spare the honest | both ended within 1 s; only the 3 liars disabled | all three within 3 s; 6 liars | one, within 1 s; 2 liars |
| no contradiction after a restart | none seen, through kills, wipes, rollbacks and a blackout | the same | the same |
| under 60 s with a quorum | 738 of 738 final; at most 3.9 s of any wait had a quorum | 90 of 90; 5.2 s | 503 of 503; 3.6 s |
| no "no" is false | 105 blocks were said to have failed, each with a cause | 88 | 136, and 90 deliveries by the command |
| a refusal gives a time to retry | 5,131 by gateways | 1,403, and 98 by backers, 28 of them for admission | 3,362, and 386 by backers |
| a suspension loses nothing; an owner keeps to its allowance | not provoked | 4 suspensions; 8 of 8 forbidden updates refused | not provoked |
| a validator is whole 90 s after losing its disk | 27 s | 10 s | 16 s |
| the check can fail | 45 of 45 tampered records caught | 55 of 55 | 45 of 45 |

No run lasts long enough for a true "expired", so the check shows only that none was said. [The journal](outside-third-round.md)
has every run of that round, and [those of the second](outside-second-round.md).

Two small changes to the scheduler came after that run. The full and the short form were repeated on 8fc7408, and passed.

## The last run of the first round

Each of these ran once on commit fa6d848. Approval, admission and the relay chain have been rebuilt since,
so **these are not results for the present code.** The small ones ran side by side, on eight cores each.

| check | result |
|---|---|
| the outside check, in full | passed: 39,307 requests in 291 s, with 3 of 16 validators malicious; 34 of 34 tampered records caught. It passed again after [a fault of its own was mended](changed-tests.md) |
| the simulator | 5,000 new seeds: none failed |
| `smoke`, on two cores | passed: p99 0.61 s |
| `steady`, `liars` | passed: p99 1.35 and 3.2 s |
| `crashes` | passed: longest wait 48 s, which includes 40 s without a quorum |
| `six-hundred`, `fetch-storm`, `cascade`, `dispute-flood` | passed: p99 3.8, 3.9, 24.0 and 10.2 s |
| `amnesia`, `flapping`, `interrupted-trials`, `split-jury`, `cascade-heavy` | passed: longest waits 29, 5.4, 18, 17 and 30 s |
| [`churn-hour`](../measurements/churn.md#the-fourth-hour), with a retention of 10 minutes | passed: 14,880 of 14,880 final, longest 4.2 s; the wait, handles and live heap level |

| promise | in the outside check | in `dispute-flood`: 600 validators, 199 attacking |
|---|---|---|
| saved blocks come back | 5,457 bundles compared, all equal; 1,308 from the fewest holders | 541 rebuilt |
| nothing wrong is final | 3,360 proofs verified; 201 bad blocks sent, none final | 4 invalid blocks included, none final |
| disputes end, and spare the honest | both ended; only the 3 liars disabled | 183 of 183 ended; 199 liars disabled, nobody else |
| no contradiction after a restart | none seen, through kills, wipes, rollbacks and a blackout | no restarts; `crashes` overheard 105,655 statements and no contradiction |
| under 60 s with a quorum | 736 of 736 final; at most 4.8 s of any wait had a quorum | 480 of 480 final; longest 10.6 s |
