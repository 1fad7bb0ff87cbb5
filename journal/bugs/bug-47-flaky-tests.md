# Bug 47: tests failed now and then, with nothing wrong in the system

**Fixed.**

**How it showed.** Three tests of `client/tests/fuzz` failed together in one CI run, and in 1 of 32 runs on a crowded core. `a_healthy_network` failed 14 times in 17 when it was starved.

**The causes.**

- On a busy machine the gateway measures a long round trip, and begins its hand-ins ahead. The fuzzer's stand-in for the validators took such a chunked body for the next request, and panicked.
- The same fuzzer read the answer after a `HEAD`'s as its body.
- `a_healthy_network` waits 60 s for the bundle "Loop" to use up the default fuel. Checks run at a low priority, so a starved backer never got that far.

**The fix.** The stand-in closes such a connection, and a `HEAD` has no body.
`a_healthy_network` stays as it was, and CI runs nothing beside it. That a starved validator is so slow is a bug of the system, number 45.

`new_seeds_keep_every_promise` took its three seeds from the clock, so one commit could pass and then fail. They now follow from the commit's tree. Each commit still plays new seeds, and a run before the push plays the same ones as CI.

`fixed_seeds_keep_every_promise` also requires that its seeds get an invalid block included. That rested on the timing of one seed, and failed once the fix of bug 12 had shifted every run, although no promise broke.
All fourteen seeds and the assertion stay. Four more were added, in each of which liars get several invalid blocks included.

**The tests.** With 25 ms added to each of the stand-in's answers, the three failed 3 times in 3 before, and none in 3 afterwards. Under contention none of 64 runs failed. Those figures are of 5a09828.

**What it cost.** Nothing in the product changed.

## The second reading

- **The fuzzer** is as strict. An answer to `HEAD` has no body to check, and a hand-in that is begun ahead only made the stand-in panic.
- **A tenth of the fuel for "Loop"** was tried in `a_healthy_network`, and was less strict, so it was undone. The test no longer showed that the *default* fuel runs out within 60 s,
  and it took the branch in which the child is orphaned less surely.
- **The seeds** are as many, and judged alike. But running one commit again no longer tries new ones.

## A later search

On 125200a, 29 test programs that use real time were each run 8 to 79 times, on cores with about ten times too much to do. Only `a_healthy_network` failed, always on the bundle "Loop" as above.
Reading found three small races, none of which was seen to strike. `free_port` of `cli/clients` reserved nothing, and now holds the port's UDP twin. [The other two](../reviews/changed-tests.md#reproducers-that-ci-did-not-run) were in `old_certificates` and in a test of uploads.

**Who found it.** The review of commit 5a09828.
