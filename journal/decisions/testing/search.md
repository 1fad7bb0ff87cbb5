---
round: 3
summary: "The simulator searches for stalls by itself. It finds four of five planted ones, but found only one of a review's in its original form."
---

# A liar that nobody scripted

Two reviews found stalls that none of our scripted liars could cause, and random seeds allowed a block 120 s, so they could
not fail the promise of 60. Seeds now fail at 60 s, and [a search](../../../docs/testing.md#the-search) looks for the liars' best strategy.
The aim was that it finds five of the stalls of commit 53d84b8. **On that commit it found one.**

## Choices

Rules name kinds and fields through Borsh's schema, which costs one derive on each wire type. Serde would have given names
but no way to invent a message that nobody sent. Changing raw bytes, as the fuzzer does, gives files that nobody can read.
Neither was built.

The first search was won by luck: in one run of some hundreds an unlucky draw kept a block waiting 35 s, with liars who merely
abstained. So a winner must now also score with a second seed. The second search was won by plain overload: forty flooding chains
left an honest one less than the share of the workers that it needed, for waits of 18 s and ratios of 13. So hostile chains are
now limited to what leaves an honest one twice its need. That also rules out the load with which the review showed liveness 3.

## On 53d84b8

Each of the review's fixes was put behind a switch. A stall counts as found if its fix shortens a winner's wait by half.
Four searches, made while the search itself was changing, had about 1,300 runs in all, on 4 to 31 validators.
To tell a weak search from a weak language, strategies were also written by hand.

| stall | by the search | by hand: without and with the fix |
|---|---|---|
| liveness 7, repeated hand-ins | **run 160, ratio 8.9.** Shrunk: 39.7 s, and 20.0 s with the fix. The rest is overload. | 10.1 and 4.4 s |
| liveness 4, a ceiling that hostile leaders slow | In part: the 35 s above, in run 371, ratio 10.1. The review's fix does not cure it. | not tried; the review's form needs 1,024 blocks first |
| consensus 1, forged certificates | no | 18.1 and 14.9 s at best. A simulated validator has one thread, so its ban is hardly late. |
| consensus 2, an absence | no | No difference in sixteen tries. A certificate and its own block must arrive within one round trip. |
| consensus 3 and liveness 1, names | no | No difference at 31 or 64. By arithmetic it needs 25 liars in two roles. |
| liveness 3, admission | no | No difference in nine tries. |
| liveness 6, disputes in series | no | No difference at 31, where a dispute can end in 0.6 s. |
| consensus 4 and 5, liveness 2 and 5 | no | Not tried. They need exact timing, a large network, a liar's own false state, or a growing delay. |

The wrong guess was that the ratio would show in a small network what lasts minutes in a large one. That holds for a stall that
lasts a lap of leaders. But most of these have a threshold, below which they do nothing at all. Those attempts by hand also shaped
the language: it gained late abstention, accusations in turn, and hand-ins at an even pace, and floods became likelier.

## Planted bugs

The causes were then put back into the present code, mostly in blunter forms that need fewer exact moves. A bug counts as found if
a block waits 40 s, that is three times the control's wait, and the same strategy causes less than 20 s without the patch.
**The search found four of five, and on 8fc7408 it finds three,** which `experiments/planted-bugs/run` repeats. There its first wait of 40 s with the late chain's patch
is also 20 s or more without it, so it does not count. We changed neither the seed nor the limit, and moved the patch to `missed/`. The runner should go on past such a winner.

| planted cause | from | runs | ratio at 40 s | without the patch |
|---|---|---|---|---|
| announcements are doubted | consensus 4 | 15 | 12.0 | 17.1 s |
| a late chain is shut out | liveness 3 | 19 | 9.1 | 10.9 s |
| forged certificates are checked | consensus 1 | 63 | 16.7 | 7.3 s |
| entries go to two leaders | consensus 3, liveness 1 | 269 | 4.1 | 14.1 s |
| hand-ins repeat the backing | liveness 7 | not found | | |

The fifth can be said in the language: `repeated-hand-ins.toml`, written by hand, gives over 60 s with it and 4.3 s without.
It needs six choices at once. Before the scheduler was rewritten, run 972 of 1,000 gave 27.8 s against 8.4 s without the patch, through a
thin link that loses a backing, but no run reached 40 s. A limit of 25 s was tried then, and was a mistake: the search "found" the
bug in 52 runs with a strategy that gives 24.0 s without it. That is why a strategy must now lose half of its wait with the patch.

The figures flatter the search, since both it and the patches were changed after misses:

- After the fifth was missed, liars abstain in seven strategies of ten and not five, and producers repeat at the full rate or not at all.
- A late chain's blocks in flight could at first clear its lateness. That was found in 38 runs once, and then not in 367.
- Doubted announcements were not found in 180 runs once leaders were waited for after an unannounced proposal. The patch now removes that too.

Two still blunter forms were thrown away, because silent liars set them off too. An uncapped time-out for fetches (liveness 5) was not found in
174 runs. Accusing approved blocks (liveness 6) made little difference even by hand: 18.7 s against 16.8 s, among 46 validators.

## On the present code

Before the scheduler was rewritten, 500 runs took 28 CPU-minutes. The best ratio on two seeds was 3.7, and the longest wait of a winner was 24.1 s
among 22 validators, which became 20.7 s among 151. Two runs in five were cut short, so a run now goes on while a block seems stalled.

With the new scheduler, run 52 among 4 validators kept a cheap honest block waiting 25 s, or 11 times its control. Forty chains hand in
batches of valid 400 ms blocks, and no rule over messages is needed. The wait is the same after 20 s and after 80 s of load. A variation among 7 gave 41.1 s,
and **over 60 s with another seed or a longer load, which breaks the promise.** [The cause](../capacity/fair-share.md) was a backer that refused every chain whose cost it had not measured, and it is removed. Such winners also draw the search away from the fifth planted bug.

A search of 20 core-hours on 730715e made 7,960 runs among 4 to 64 validators, with the dice as they were before the changes above. No run broke a promise, and the longest wait was 37.7 s.
Its best are forty hostile chains in a network of four or seven, each of which may use a worker for 500 ms before it counts as slow. We replayed the 21 best at 151 validators. The longest wait
was 20.8 s, but the one with the best ratio did not end within 330 s of real time, and has no figure. That search missed the stall above, so it should be repeated.

With every hint dropped and the liars' falsified, the longest wait among 31 validators is 27.6 s. Announcements were at first no hint:
without them every leader was passed over, and the relay chain stopped. Leaders are now waited for once one has proposed unannounced.
