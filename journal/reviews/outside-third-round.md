---
round: 3
summary: "The outside check gains a form that invites false answers. It finds none, but three faults of recovery. It passes after their fixes."
---

# The outside check after the third round

The third round replaced the engine, admission, fetching and the client's delivery, and it made [each "no" a promise](../../docs/api.md#what-an-answer-proves).
The older forms rarely ask a server that knows little. So a fourth form, `--answers`, asks about each block the moment that it is saved, asks
failed servers many times a second, and lets rival blocks compete. Checks 50 to 52 judge all forms. No run had a false answer.

## Every run

All ran on six cores of a machine that other work shared.

| form | commit | result |
|---|---|---|
| short | d73f071, 53458ec | passed both times |
| answers | d73f071, 18bacac | **failed check 18** both times: repair stayed in doubt |
| answers | 53458ec | passed, after the fix below |
| full | d73f071, 18bacac | passed; the slowest recoveries took 73 and 37 s |
| full | 53458ec | **failed check 18:** a repair took 108 s |
| wide | 18bacac | **failed checks 42 and 43,** both by [faults of the check](changed-tests.md#the-outside-check-of-the-third-round) |
| wide, by mistake without its repairs | 53458ec | failed check 42 again: it provoked no refusal by admission |
| wide | 53458ec | failed check 18, because our new client crashed on a missing import |
| wide, repaired | 53458ec | passed |
| full, wide and answers, once each | ea42361 | passed, after the other two fixes below; the slowest recoveries took 27, 10 and 16 s |

## What it found

**Repair could stay in doubt for a day with every validator up. This is fixed.** A block that lost to its sibling was held by four honest validators and two
liars. That is too few to rebuild it, and it left one denial too few to prove that it was never saved. Both liars were disabled, and
such validators now count as denying (0547385). Liars who are not disabled can still do this, as the protocol says.

**On a busy and quick network a wiped validator may not begin to catch up. This is fixed.** Three runs had one at height 0 for 40 to 54 s. It does not know the order of leaders, so it must pull
a block to learn how far behind it is. It wants only the newest final block, and a pull first waits 189 ms. While relay blocks come more often than that,
each pull is dropped before it is sent. With ten honest validators under a steady load, the counter of pulls stayed at zero for the 20 s that this lasted.
One finalized block is now wanted until it has come (5606e9c). On ea42361, each of 23 validators that had lost a disk was synced within about 5 s.

**A repair can be four times slower than usual. The likely cause is removed.** One validator restored a steady 14 blocks a second, where others did about 55. Six rebuilds at once, each waiting
out the least time-out of 400 ms, would give that rate. So we suspect a liar who stays at the front of the secret order of holders, but we have not shown it.
Only checks used to send a late holder to the back. Now repairs do too, and disabled validators stay there (278bfa7). On ea42361 the same validator, after the same fault, restored 45 blocks a second.
The slow repair came in only one of three earlier runs of that form, so one pass is weak evidence. The fix has a unit test of its own.

**A warm connection may be used again sooner than was documented.** The API's page said that a backer gets nothing unasked for 15 s after a refusal. By the code that rest ends as soon as
the backer saves a block of that chain. In the wide form one backer refused two warm hand-ins 1.2 s apart, with 5 MiB sent for each, though the record does not say of which chains. We corrected the page.

## Wrong guesses

- We first blamed the repair of 108 s on the late start. That validator had caught up at once.
- We took `--idle-blocks 0` to be as narrow as the old small budget. A chain with a short interval never meets that limit.
