# Bug 1560: a second `chain limits` on a slowed chain was called incomplete

**Fixed in part.** The test of the earlier fixes at a2351c27 found it. The order was carried out, but the command exited with 1 and advised a `--from` inside the window.

**The cause.** The proven terms lack the window, and [the first fix](bug-1280-limits-of-a-slowed-chain.md) read it from a new start in the schedule. A second order shares the first one's start.

**The fix.** Without a new start, the command goes by one at which outgoing rules begin, since only an order that names no block leaves those. To take any start that a window could reach would have passed a cut that an earlier `--from` holds back. It costs nothing.

**What is left.** Under a genesis of version 2 a cut leaves no outgoing rules, so a second cut still gets that advice.

**The test** is the end of `limits_are_said_to_start_only_where_they_do`.
