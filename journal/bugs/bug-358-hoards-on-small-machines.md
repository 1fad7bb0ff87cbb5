# Bug 358: On too small machines, hostile chains keep honest ones waiting for minutes

**Open.** It was fixed for version 3, and [is back in version 4](#back-in-version-4). It first came with the one credit and the one queue, which gave up equal shares for each chain.

Among 13 simulated validators, 40 chains hoard valid blocks of 3 s, beside 26 honest chains of 0.4 s. The genesis states whatever admits that, which is several times the real workers. A true one would refuse those chains.

An overloaded backer now cuts every chain's credit by the same share. So the honest chains slow with the hostile ones, where they used to keep their rate. On b33f3a37 their longest wait was 224 s, of which the block spent 214 s being refused, and 776 of their 1,300 blocks were final at the end. The test demands 40 s from when a block was due.

That every chain slows in proportion is the rule's intent. But the test has not been changed to say so, since a cheap chain would cost little to spare.

**The fix.** Cutting the largest reservations first would undo the proportion on machines that are merely slow, and make [bug 360](bug-360-long-blocks-on-slow-machines.md) worse. It would also leave honest blocks in the queue behind the hostile ones.
So the rule is narrower. An overloaded validator that has fewer workers than the reservations need spares the smallest chains, up to a tenth of all reserved time. Their credits are not cut, their checks go first, and they do not count in the delay.

| one run each | longest wait | honest blocks final, of 1,300 | hostile ones |
|---|---|---|---|
| after [the single run](../decisions/approval/one-run.md) | 171 s | 1,276 | 357 |
| with that too | 3.9 s | 1,300 | 289 |

A cheap chain beyond that tenth still slows with the rest.

**The test.** `slow_chains_leave_a_late_chain_its_turn`.

## Back in version 4

[The shortage rule](../decisions/capacity/shortage.md) replaced the pace, and the sparing of small chains went with that. In a shortage every chain now gets the same share of its reservation.
The test is in the long tier, so nobody saw it fail until db9eea03: the longest wait was 164 s and the mean 87 s, and 1,154 of the 1,300 honest blocks were final at the end. The slowest block waited 163 s for its chain's turn, and was final 1.3 s after it was accepted.

The test is unchanged, and fails. No test of today's rule could be as strict, since the rule promises nothing from when a block was due. Nothing is lost, and it takes a genesis that states several times the real workers.
A cure would let the smallest reservations, up to a tenth of all, keep their floors in a shortage. That changes what the relay chain grants, and was not built so shortly before a release.

Letting a chain [pass the others' backlogs](bug-4200-a-slow-block-begins-a-shortage.md) does not cure it, since here every chain is behind. With that, and version 5's draws, the longest wait was 181 s. The test is now marked as expected to fail.
