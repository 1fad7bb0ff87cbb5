---
round: 3
summary: "Holders do not sign while relay time is far behind, so that the age of a ruling proves the age of the saving."
---

# "Expired" only when it is certain

**The problem.** A review of 53d84b8 made validators say "expired" about a block that was still owed, in two ways.

1. Voters bound relay time only from above. After an outage, hostile leaders could keep it a day old while a block was saved and made
   final. Relay time then jumped to the present, and the ruling looked a day old at once.
2. A validator that jumps to a snapshot never files the rulings that it skipped. Enough such validators truthfully denied having a
   proof, and their denials counted as proof that it had expired.

| option for the first | outcome |
|---|---|
| Say "expired" only on denials, and never from the age of a ruling. | Not built. Silent liars could then hold off every "expired", and repair could not tell which blocks to skip. |
| Voters refuse a relay time that is far behind their clocks. | Not built. It adds a way for wrong clocks to halt the relay chain, which has already happened once. |
| Keep each chunk for a day past its ruling by the local clock too. | Built and taken out again. The tests that space is freed after a jump of the clocks failed. |
| **Holders sign no availability vote while their clock is over an hour ahead of relay time.** | Chosen. The guard existed, with a whole day as its limit, so this changes one value. |

A saved certificate has honest signers, and a ruling comes after it. So the ruling's relay time is at most an hour before the real time of saving,
and "a day and an hour past the ruling" proves that the promise has run out. One honest leader brings relay time up to date, so the guard costs a view or two after an outage.

For the second, each chain's state now keeps its final number at the last two multiples of the retention time. A missing proof is
"expired" only if that shows its number to be old, and otherwise the answer is "try again". `sim/early_expiry` has both cases.

**What is left.** R3's "24 hours past the last ruling" is in relay time. If a ruling is notarized just before an outage of over a day, and
finalized after it, the bundle can expire at once. The promise itself, 24 hours from saving, holds in that case too.

Both tests of `sim/early_expiry` were seen to fail on 53d84b8, with one pattern adapted to its messages: a validator called a saved block expired, and another a proof.
The first no longer reaches the holders' refusal to sign, which `sim/lag` tests by itself.

## Disabled validators count as deniers

The outside check found a repair that never said "done". Two rival blocks had been half distributed and never saved. Each drew ten denials where eleven
prove that a block is not owed, and the two who kept quiet were liars that had long been disabled. A liar could have sent a denial, so counting a proven
one as a denier weakens no proof. A liar that is not disabled can still keep such a doubt open until the block expires.
