# Bug 2643: a gateway's tip falls behind a quick proof that it has told of

**Fixed.** No release had it. The case `tip_while_the_ruling_comes` tests it. The act `crossed` found it, by the rules `vouched` and `certain`.

1. A gateway calls block *N* final, on its quick proof.
2. A read of the chain begins at that gateway 4 to 23 ms later. It takes 260 ms, because one validator is paused.
3. It gives *N* − 1 as the final tip.

That happened three times among 1,132 quick proofs. The block stays final, but a team that builds on that tip loses its post.

**The cause.** The library raises a look's tip to the newest quick proof that it remembers when the look has ended. It forgets a quick proof once it has the ruling. If that comes during the look, neither counts.

**The fix.** The tip is raised to the highest that is proven in either way.
