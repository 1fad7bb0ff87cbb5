# Bug 41: nothing bounds the cost of the blocks that are included

**Open.** No fix has been tried.

**How it shows.** Five chains and two lying backers kept a block pending for 126 s at the default limits. One invalid block at the cap on fuel took 210 s. This is why `hostile-owners` fails.

**The cause.** The relay chain counts a chain's blocks, and never their cost. Only honest backers look at that.

**The plan.** A header declares its fuel, and the relay chain bounds the fuel that a chain may have open. The default cap falls to about 2 × 10⁹, and the genesis refuses allowances that add up to more than its validators can check.
One shared bound on worst-case cost would refuse the intended load, and a limit from measured cost is beaten by cheap blocks followed by a burst.

**The tests.** Three in `sim/costly_neighbours` are expected to fail. On real processes, so is the case `costly` of `testing/promises/cases.py`, and the act `hostile` fails.
