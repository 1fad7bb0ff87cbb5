---
round: 3
summary: "The scheduler alone decides which chain's check runs next, and how much each may hold."
---

# One place decides whose check runs next

**The problem.** A review counted six ideas of a fair share between a hand-in and a worker. The backer kept its own record of what each chain's
checks cost, the checker its own count of held bundles, and the scheduler had two rules for forgiving a chain's use. One had gone with the compiler.

The review proposed one weighted fair queue that reserves memory on entry and refuses when it is full. We did not build that, for two reasons.
A checker cannot refuse an included block. And slow runs that hold their memory for minutes [were the attack](tenants.md) that eviction cured.

The scheduler now answers all three questions, in 115 fewer lines:

- One key orders a share's checks: the whole leads of 500 ms that their chain has used, and then urgency. The checker gives out room in that same order.
- One type counts held bundles for backers and checkers. A chain may hold half as much as is still free, where a checker allowed it three blocks.
- A backer asks the scheduler how long a chain's next hand-in would wait.

`overload.rs` failed on the first form of that estimate. The longest wait from acceptance, 21 to 25 s on four seeds before, had risen to between 27 and 39 s.
Two guesses at the cause were wrong, and their fixes gave up to 48 and 75 s: that other chains' further blocks should count, and that chains which had used less should. One block's log
then showed that a chain looked free after its first short slice. So a backer took a block whose five ancestors had no backer yet. Until a
check of its own has ended, a chain now counts as costing the mean. Eight seeds give 22 to 30 s.

That fix had a flaw, which the old estimate shared, and the search found it. A chain that counts as costing the mean is refused while hostile chains keep the
queue full, so it is never measured. An honest block of 1 ms waited 26 to 57 s among seven validators, and once over 60 s. Taking every unmeasured chain to be cheap gave
19 to 22 s, but let forty in at once after a cold start, and `overload.rs` got 33 s. So a backer takes one unmeasured chain at a time: 19 to 32 s, and 21 to 27 s.
`testing/sim/strategies/unmeasured-chain.toml` tests it.

What is left is that a block which one backer has accepted must win a second in the same lottery as new blocks.

It was judged by `costly_rules.rs`, `overload.rs`, the stall tests and `every-owner-attack`, none of which changed. `hostile-owners` [fails](../../measurements/full-load-third-round.md#what-failed), and this may be why.
