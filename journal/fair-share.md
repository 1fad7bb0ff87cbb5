# One place decides whose check runs next

**The problem.** A review counted six ideas of a fair share between a hand-in and a worker. The backer kept its own record of what each chain's
checks cost, the checker its own count of held bundles, and the scheduler had two rules for forgiving a chain's use. One had gone with the compiler.

The review proposed one weighted fair queue that reserves memory on entry and refuses when it is full. We did not build that, for two reasons.
A checker cannot refuse an included block. And slow runs that hold their memory for minutes [were the attack](tenants.md) that eviction cured.

The scheduler now answers all three questions, in 115 fewer lines:

- One key orders a share's checks: the whole leads of 500 ms that their chain has used, and then urgency. The checker gives out room in that same order.
- One type counts held bundles for backers and checkers. A chain may hold half as much as is still free, where a checker allowed it three blocks.
- A backer asks the scheduler how long a chain's next hand-in would wait.

It was judged by `costly_rules.rs`, `overload.rs`, the stall tests and `every-owner-attack`, none of which changed.
