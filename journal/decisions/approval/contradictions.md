---
summary: "Each open dispute shows one liar, and so spares a vote in the others. Jurors go by their tickets, and a flood's collectors call for a bare quorum at once."
---

# A flood of disputes pays for itself

**The problem.** With a third attacking, 500 machines of two cores had a p99 of 13.1 s, against a target of 10. We read each block's steps in the records of that run, of commit 38ec8e39.

| in the three bursts that met the flood | first-hand checks | final after |
|---|---|---|
| A typical disputed block, of which each burst had 34 to 41 | 153 to 193 | 7.6 to 8.8 s |
| The seven slowest of each burst | 68 to 134 | 10.1 to 16.7 s |

**Nobody had accused any of those 21 slowest.** We had taken it for granted that the disputed blocks were the tail. But their checks made every validator overloaded, and so every collector patient.
It called its first checkers at 1.3 s, had half of their approvals by about 4 s, and replaced the no-shows only at 5 to 7 s. The replacements then met the next burst, and were too few, since their margin is one deviation.

## What R7 needs

A validator may vote unchecked once it knows that one of the votes is honest. That took `faulty` + 1 votes, less [the liars who had been disabled](exposed-liars.md). So the first burst had no relief.

But an open dispute shows a liar too. Honest verdicts agree (R1), so of its accuser and anybody who votes for its block, one lies. We need not know which.
Take such pairs that share no member, and have none among a block's voters or the disabled. If that block were invalid, its voters, the disabled and one of each pair would all be liars. So once those are more than `faulty`, it is valid.

Among 500, each of 60 disputes at once then needs 108 votes for 167. Each of 40 needs 128 in the first burst, 88 in the second, and in the third only its certificate. Liars cannot avoid it: each dispute takes an accuser of its own.
One accusation that [joins](joined-disputes.md) many blocks gives only one pair, and so does not get cheaper.

The limits of the older rule stay. It only upholds a block that has its certificate, so whoever beats the assumption must also have won the draw. It takes disputes of under a minute, and never fewer than 32 votes.

## The changes

- **Pairs,** as above.
- **Jurors go by their tickets,** and not by a lot of their own. So the first are the block's approvers, and strata share a flood evenly. The first round is sized from the votes and the certificate that are needed.
- **In a flood, collectors plan for a bare quorum at once.** That is while eight accusations are open. It goes on for a minute if half of all possible liars were disabled, when it costs few checks.

All figures are from [a simulated model](../../../experiments/flood-to-scale/README.md) of 115 blocks among 200. Saving takes twice as long there as among 500, and more behind censors, so the last column leaves it out. Any change makes a seed another run.

| seed 11, seconds | mean | second longest | longest | checks | longest once saved |
|---|---|---|---|---|---|
| Before | 8.3 | 14.4 | 16.0 | 41.6 | 11.3 |
| Tickets alone | 8.1 | 14.8 | 16.3 | 39.7 | 11.6 |
| **And pairs** | 6.5 | 12.1 | 12.6 | 35.1 | 8.8 |
| **And a lone accusation's first round is no wider than others** | 6.1 | 9.1 | 10.6 | 33.9 | 6.4 |
| The same, with collectors that count on no accuser | 6.2 | 9.1 | 13.1 | 33.5 | 6.6 |
| The same, with a bare quorum and the wider margin, as below | 6.5 | 10.9 | 13.8 | 34.8 | 7.5 |

With seed 12 the mean fell from 7.8 s to 6.5, and the longest from 13.4 to 11.5. Those runs accuse nearly every block, so a bare quorum only costs there. In the next, three in ten are left alone, as on the real machines.

| each adds to the last | mean | the longest of each burst | checks |
|---|---|---|---|
| Pairs and tickets | 6.9 | 9.8, 10.8, 11.4, 11.5 | 34.7 |
| A bare quorum while accusations are open | 7.0 | 8.6, 13.5, 13.9, 9.9 | 35.9 |
| A margin of three deviations in the first round, for two | 6.5 | 8.7, 10.3, 11.5, 11.1 | 36.0 |
| **A bare quorum after the flood too** | 6.1 | 8.7, 10.3, 7.4, 6.9 | 37.2 |

In the second row the first burst's undisputed blocks were final 6 s after they were handed in, and not 9 or 10. Its later tails were a dispute that lacked votes, and blocks after the flood with five no-shows left.

**None of this was played on many machines before it was merged.**

## What it costs

- During a flood, an undisputed block gets the checks that a silent third would need, even if nobody is silent. Among 500 that is about twice as many. Eight liars can buy that for the few seconds of their disputes, once. A hostile collector could always do it.
- Where nobody abstains, a lone dispute's first round has 58% of 600 validators, where it had about 50%. Those beyond the need come last in each queue.
- A dispute that opens before its block's draw waits for the beacon, in a network of over 32.

## What failed, and wrong guesses

- **Tickets alone gained nothing,** though we had expected a tenth. They are kept since the first round can shrink only if it includes the approvers.
- **Collectors that count on no accuser** gained nothing. Only a third of the no-shows have accused anybody when the first burst needs its replacements.
- **Disputes already come behind approvals** in the queue, and leaders already leave out votes for a side that has won. Voters also [pass on the accusations](argument-quick-proofs.md) of a skipped view.
- **We found no regression against version 3,** which a note had named. That took 15.7 s from acceptance, and the builds since took 14.8, 14.1, 10.0 and 13.0. The 17.4 s from when due had [a false shortage](../../bugs/bug-2940-a-flood-began-a-shortage.md) in it, and this run had none.

A disputed block still gets no quick proof, by R24, and needs two passes through the relay chain after its checks.
