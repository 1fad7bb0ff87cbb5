---
round: 2
topic: "Checking the result"
summary: "The outside check gains a form with 40 validators, and passes after the last fixes. One earlier run failed on a stalled disk."
---

# The outside check after the second round

The second round rebuilt leaders, relay blocks, approval and admission, so the first round's result said
nothing about the present code. Somebody who wrote none of the system reread the documents, brought
[the list of promises](../../testing/outside/PROMISES.md) up to date, and ran the check before and after the
round's last fixes. It found no fault in the system. One run failed, because the shared disk stalled.

## What the old check could not see

With 16 validators nearly everybody checks every block, so collectors have nobody to call. The budget is never
full, and the only refusal in the record was the gateway's own. No registrar or owner did anything under load.

We could have made the existing plan harder, but then its figures could not be compared with the first round's.
So its plan, seed and limits are unchanged, and a third form, `--wide`, has 40 validators with ten liars, a budget
of 32 MiB, a chain that is suspended again and again, and a hostile owner. Five new checks, 41 to 45, judge all forms.

A gateway hides its backers' refusals, and the check cannot sign a header, because that encoding is not public. So
relays in front of ten validators record what those answer to the gateways.

## Every run

All ran on one machine with 32 cores and one disk, which other work shared. The load is the one-minute average.

| form | commit | load | result | honest blocks final | wait with a quorum: p50, p99, longest |
|---|---|---|---|---|---|
| full | 6b087c7 | 20 to 129 | passed | 747 of 747 | 0.23, 3.4, 4.0 s |
| wide, first draft | 6b087c7 | 27 to 68 | passed | 83 of 83 | 0.44, 3.0, 3.0 s |
| wide | 6b087c7 | 405 to 1,680 | **failed checks 1 and 14** | 126 of 126 | 3.1, 36, 38 s |
| short | 8c4517a | 193 to 503 | passed | 50 of 50 | 0.22, 3.1, 3.1 s |
| **full** | **2f7b2bc** | 5 to 13 | passed | 739 of 739 | 0.22, 3.8, 4.4 s |
| **wide** | **2f7b2bc** | 5 to 47 | passed | 89 of 89 | 0.44, 3.4, 3.4 s |

| on 2f7b2bc | full | wide |
|---|---|---|
| requests, and seconds | 39,638 in 292 | 17,088 in 168 |
| bundles compared, all equal; of these, from the fewest holders | 5,476; 1,314 | 2,091; 468 |
| proofs verified | 3,421 | 1,094 |
| bad blocks sent, none final | 211 | 224 |
| the real and the false dispute ended in | 1.8 and 0.1 s | 0.4 and 0.2 s |
| disabled, all liars | 3 | 6 |
| longest wait, with the time that had no quorum | 21 s | 5.5 s |
| longest time until a victim was back, with all its chunks if it had lost them | 27 s | 14 s |
| certificates; those above the first level | 1,313; 0 | 467; 276 |
| refusals by a gateway; by backers, for the budget | 6,089; not recorded | 2,544; 327 |
| suspensions; posts refused with 403 | | 4; 57 |
| forbidden updates refused; allowed upgrades taken | | 8 of 8; 6 of 8 |
| tampered records caught | 39 of 39 | 46 of 46 |

## The run that failed

A network of 600 processes ran beside it. After the plan had killed and restarted everything, 128 reads got
503 or no answer, although the check counted their servers as settled. The record and the logs show two causes.

- For 30 s the validators had not started. Of the 40, 39 logged that the disk had held up the start for over
  29 s. A start [syncs the whole file system](../decisions/network/operating.md), and the check counts a validator as up once its process exists.
- Three seconds after they were up, the relay chain stood nearly still for 15 s, so validators called themselves
  stale. We suspected hostile leaders, but only three views passed. In the same seconds two gateways needed 5.4 to 7.5 s
  for posts that only write to their disk, and that had taken about 0.05 s just before.

No answer was wrong, every block became final within 39 s, and every bundle came back. The
[operator's guide](../../docs/founding.md#hardware) asks for a file system of its own, with syncs of a few milliseconds, so we
blame the machine. The check could excuse the time of a slow start, but then it would also excuse a validator that is slow by
its own fault. We left it as it is, and did not run that commit again.

## Mistakes in the new checks

- The hostile owner first mixed forbidden updates with its flood. Its debt soon made it wait, so it tried only five
  of eight. It now tries all eight first, and check 44 demands a refusal of each.
- We first took the first level from the protocol's formula, and 1,307 of 1,337 certificates at 16 validators seemed to
  come from calls. In fact at least twelve validators check unasked, which the protocol did not say, and now does. The check now
  uses the highest level that this can give.
- That change crashed the judge on the short form, where there is no such level. We mended it and judged the same record.

## What it still does not show

Backers' refusals were seen only for the budget, the window and a stalled relay chain. The hostile owner's debt lets
through only about six upgrades in a run, and its blocks are invalid, so valid but costly rules are not tried. Loopback
has no narrow links, and 40 validators cannot show a cascade. The list of promises names the rest.
