# Bug 1622: A standby refused a bundle that then became final

**Fixed,** by changing what a refusal says: [only `lost_to` frees a body](../decisions/gateway/final-or-lost.md). A standby can still give 413 or 422 to a body that then becomes final, and the manual has the team keep its parent.

A review of the gateway's fixes found it by reading. One gateway had a block stored and died. After a stricter upgrade, the repeat at a standby got 413 or 422, and the block became final under the outgoing rules.

**The cause.** A gateway read the lists of held blocks only at its start.

**The fix.** Before it refuses a post on its newest block while outgoing rules cover that number, it reads the lists again. If they have the bundle there, it takes that block up.
To sign under the outgoing rules instead would undo the upgrade. `a_stored_block_of_outgoing_rules_is_not_refused_by_the_new_ones` failed before.

**What has no fix.** A block that is only in the other gateway's queue cannot be seen. Only one child of a parent is final, so a team that posts its replacement on the same parent is safe.
To answer 500 or 410 whenever outgoing rules cover the number would not do. They end only with the next block, so a team that repeats as the manual says would never get past a bundle that is truly invalid.
`a_refusal_by_new_limits_frees_no_body_that_another_gateway_has` plays that to its end.

**The cost.** Such a refusal takes a list from a quorum, and is 503 if none comes within 5 s.

**A try that failed.** The gateway gave 410 `dropped` only to a body that the outgoing rules accept, so a truly invalid one kept its 422. The expected failure then passed.
But a body that nobody had ever posted got that 410 too, where `a_body_that_is_stored_on_its_parents_twin_is_not_refused` demands 413. The manual has a team post a dropped block again, so it would do that for ever. This was not kept.

## Why what is left is no wrong answer

A gateway that takes a post while it is cut off, and one that never got it, look the same to everybody else. So no "never" about a body can be true before a block with its number is final, and `lost_to` is the only answer that says it.
413 and 422 say that these rules reject the body, and that nothing was signed here. `dropped` says that this gateway no longer offers the block, and `expired` that no proof is left. Each is true when it is given, and [the manual](../../docs/api.md#errors-and-limits) has the team keep its parent after each.
The simulator's checker and the judge's rule `lost` demand that a team which does so never has a body final twice. So the known issues list this among the surprises.
