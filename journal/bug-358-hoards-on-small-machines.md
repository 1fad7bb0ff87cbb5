# Bug 358: On too small machines, hostile chains keep honest ones waiting for minutes

**Open.** It came with the one credit and the one queue, which gave up equal shares for each chain.

Among 13 simulated validators, 40 chains hoard valid blocks of 3 s, beside 26 honest chains of 0.4 s. The genesis states whatever admits that, which is several times the real workers. A true one would refuse those chains.

An overloaded backer now cuts every chain's credit by the same share. So the honest chains slow with the hostile ones, where they used to keep their rate. On b33f3a37 their longest wait was 224 s, of which the block spent 214 s being refused, and 776 of their 1,300 blocks were final at the end. The test demands 60 s from when a block was due.

That every chain slows in proportion is the rule's intent. But the test has not been changed to say so, since a cheap chain would cost little to spare. What to try: cut the largest reservations first.

**The test.** `slow_chains_leave_a_late_chain_its_turn`.
