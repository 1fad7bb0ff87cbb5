# Bug 4031: `wrong-head` is said of a body that is nowhere

**Fixed.** An outside tester of the clients posted a false `head` on a chain with a lower mean time. The answer was `wrong-head`, which tells a team that its body is final.

**The cause.** Such a gateway runs the rules to measure them, and used that code when they gave another head.

**The fix.** It says `invalid-block`, with the true head. The three other uses of `wrong-head` each have a final block in hand. It costs nothing.

**The test** is `a_head_that_the_rules_do_not_give_makes_a_measured_block_invalid`.
