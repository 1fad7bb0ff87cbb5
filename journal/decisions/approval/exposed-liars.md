---
summary: "Validators that were just disabled count among the faulty, so fewer votes of the others uphold an approved block."
---

# Exposed liars make disputes cheaper

**The problem.** With a third attacking, 117 false disputes held three bursts up for 6 to 8 s each. Simulated among 600, a dispute took about 230 first-hand checks where `faulty`+1 is 201, and links or cores were full. So only that number could fall.

| option | verdict |
|---|---|
| Uphold a block on a second, larger draw | Honest accusers would then be safe only by odds |
| Put disputes behind other blocks' checks | They are already. The blocks that wait longest are the disputed ones |
| [Wide parcels](../availability/wide-parcels.md#where-they-lose) | Slower |
| **Count the liars who are already known** | Chosen |

Each lost dispute disables a liar. With d of them, at most `faulty` − d of the others lie, so `faulty` + 1 − d of their votes hold an honest one. The first honest validator to follow them has only first-hand votes before it.
The first round of jurors shrinks to match, and those who are spared join in the second.

A disabled validator may be mended while another is corrupted. So it counts for a minute, only in disputes of under a minute, and only for a block with its approval certificate. An attacker who beats that assumption must also win the draw.
A verdict of "invalid" still takes `faulty`+1, no validator follows fewer than 32 votes, and a restart forgets who is exposed.

Simulated, with one seed, and without wide parcels:

| | checks a block | mean wait, s | the longest wait of each burst |
|---|---|---|---|
| 500 rented machines, before | 139 | 9.6 | 13.5, 15.6, 10.4 |
| after | 121 | 8.3 | 13.4, 11.3, 8.0 |
| 300 with three workers, before | 100 | 4.9 | 5.7, 5.5, 5.1 |
| after, counting accusers as soon as their disputes were proven | 97 | 4.7 | 5.7, 5.6, 4.6 |

**It does nothing for the first burst,** which now sets the p99 at 13.4 s, against a target of 12. That burst has 56 disputes of 168 first-hand checks among 334 honest validators: 28 checks each, or 5.3 s of those machines, while the next burst's approvals go first.
Small networks gain little, since their approvers are nearly a third already.

## With the shortage rule

We played the 500 once more on a later commit, which had the shortage rule and kept wide parcels out of disputes. From acceptance the mean was 7.5 s and the p99 12.5, for 7.9 and 13.1 above.
But blocks now waited 4.5 s to be accepted, where it had been 0.4, and validators said 2,667 times that they were busy. **So from when due, the mean was 12.1 s and the p99 17.5.**
The flood probably sets off a shortage. We did not play it with that rule off.
