# Bug 780: The long tier has not passed as a whole

**Open.** [The newest run](#step-by-step-on-a33eabe7) is at the end. At first, its steps were run one by one on a machine that drills kept full, so none of their times means anything.

| step | commit | result |
|---|---|---|
| `attacks`, `generated` | c6487364 | passed |
| `long_real_time` | fcc07594 | passed |
| `long_promises` | e3e08028 | [two cases failed](../reviews/promises-at-the-hand-over.md), and held on 1cc2ade6 |
| `long_simulated` | fcc07594 | 17 of 24 tests had passed when this was written |
| `mechanisms` | eab98e14 | 323 of 326 rows. Three switches had been ported to the wrong lines, and all rows hold on d1280f29 |
| `planted_bugs` | eab98e14 | did not end |

**The planted stalls are the doubtful part.** `stall-a-late-chain-is-shut-out` no longer compiled, and was ported. `stall-announcements-are-doubted` was not found in 55 CPU-minutes, where the first run used to find it.
`stall-entries-go-to-two-leaders` was not found in 562 runs on f962f84c. Neither search had used up its runs.
Our guess is that the hurry ends a stalled view too soon for these faults to bite. If so, they need stronger forms.

**A wrong idea.** To compare 754a8bc6 with 1cc2ade6 under equal conditions, we played `six-hundred-overloaded` on both at once, on 11 cores each. The 1,200 validators used up the machine's 32,768 process ids,
and 75 and 105 of them ended for want of a thread. Accepted blocks waited 113 and 85 s, which says nothing about either commit.

## The stalls are planted anew

On a2351c27, three searches had found nothing after 3 to 16 CPU-minutes. The guess above was right for at least one: the hurry hides it. So both patches of the consensus now take the hurry out too, which the commit that had those bugs did not have.
The late chain's patch now strikes after 2 s, and not 5. That makes all three easier to find. The limits and seeds are the same.

| planted stall | found in run | the same strategy without the patch |
|---|---|---|
| a late chain is shut out | 2 | 6.4 s |
| announcements are doubted | 8 | 5.3 s, and 8.5 s with only the hurry out |
| entries go to two leaders | not in 60 CPU-minutes; run 241 gave 36.1 s | |
| forged certificates are checked, unchanged | not in 8 CPU-minutes | |

## Every step but two, on 57e10ceb

The steps ran one by one beside many builds, with a load average of 150 to 350. The simulations had the lowest priority. `mechanisms` and `install_line` did not run.

| step | result |
|---|---|
| `planted_bugs` | 25 of 26 were caught. The forged certificates were found in run 115. |
| `search`, `small_attacks` | passed |
| `long_real_time` | 39 of 41 passed. The whole carry-over met a new 429, which its harness [now repeats](../reviews/changed-tests.md). `a_validator_with_a_full_day…` freed no segment of records, after starts of 40 and 50 s. |
| `long_promises` | Four cases failed. `sluggish` is [bug 1790](bug-1790-posts-behind-a-distant-quorum.md), and `late_successor` was the judge's mistake. `retires` waited 100 s, and `no_hints` could not register a chain within 60 s. |
| `acts` | Nine of eleven held, and all 49 tamperings were caught. `ageing` and `freeing` waited 112 and 120 s, with posts of 0.1 s and a block due every 0.15 s. |
| `long_simulated`, `attacks`, `generated` | 32 of 40, 12 of 23 and 0 of 1 passed. The others had not ended after their hour. |

**Entries go to two leaders.** Among 22 and 31 validators, about 700 runs and over three core-hours gave at most 37.2 s, which was 27 times the control. The stall lasts a lap of leaders at most.
A stall four times as long was a wrong idea: silent liars set it off too, so it was undone. The unchanged patch is now sought among 64 validators, and found in run 12.

On quieter cores, `retires` and `no_hints` then held on 71161f8b, with longest waits of 5.9 and 11.2 s.

**The runner** now builds incrementally, and judges each patch while it builds the next. The real networks have three lines of quiet cores, since two of their steps took 38 and 68 minutes. The first release is built before them, and not inside a test.

## Step by step, on a33eabe7

The steps on real time had 4, 3 and 2 cores to themselves, where the tier gives each 5 or 6. The others shared 14 with many builds.

| step | result |
|---|---|
| `long_simulated`, `generated`, `mechanisms`, `search`, `attacks` | passed |
| `planted_bugs` | All 26 were caught. |
| `every_test_runs`, `install_line` | did not run |
| `long_promises` | passed, with the case `upgrade` |
| `acts` | Nine of eleven held, and all 49 tamperings were caught. `ageing` and `freeing` failed by the harness's fault. |
| `small_attacks` | Three of four passed. `lax-backers` asks for four cores, and had three. It failed again on three, and passed twice on four. That is [bug 2183](bug-2183-a-short-deep-overload.md). |
| `long_real_time` | 38 of 42 passed. The four are explained below. |

### Ageing and freeing

The rule `minute` counted 119.2 and 91.3 s. But in the same records, a reader saw each block of that chain final within 6.3 and 10.7 s of when it was due.
The producer had one thread, and asked for no proof while a post was due. In `freeing` it fetched one in a whole minute, while the final tip stayed within five blocks of its newest post.
That began with the fix of [bug 1020](bug-1020-sibling-of-a-final-block.md), we believe, since a post now takes most of the 0.15 s between two blocks.

The producer [now fetches proofs beside its posts](../reviews/changed-tests.md#the-producer-of-the-acts). Both acts were then played twice, and held. The waits were 2.3 and 1.6 s on the shared cores, and 15.0 and 39.8 s as two of four acts on three cores.
With that producer `restarts`, `crowds` and `long_queues` held too, and all 49 tamperings were caught.

### The tests on real time

**Two carry-over tests** failed at once, since the folder that `LATTICE_RELEASE_1` named lacked `lattice-rogue`. With the whole folder, the same test program passed both. One is `a_network_of_the_first_release_is_carried_over_whole`.

**Both tests of `false_pieces`** had too few cores. They run 301 validators, a flood and a clock that keeps a core busy. Each row is one run, and the limit is 30 s.

| cores | pieces | cores used | relay blocks | the slowest three, s |
|---|---|---|---|---|
| 2 | of a proposed block | | 37 | 30.6 |
| 2 | that nobody wants | | 39 | 35.5 |
| 2 | none | 1.6 | 47 | 26.4 |
| 4 | of a proposed block | 3.3 | 98 | 14.0 |
| 4 | that nobody wants | 3.3 | 98 | 13.9 |

Their clock should allow for that, and does not: it slowed by a sixth, while the validators lost three fifths of their speed. So they need four cores.

**`a_validator_with_a_full_day…`** passed, after starts of 50 and 20 s. Its records shrank from 264 to 242 MB, which is only two segments. Its failure on 57e10ceb is **still unexplained,** and we no longer have that log.
By reading, records are pruned in the same call as chunks, and by the same floor.
