# Bug 1560: a second `chain limits` on a slowed chain was called incomplete

**Fixed.** The test of the earlier fixes at a2351c27 found it. The order was carried out, but the command exited with 1 and advised a `--from` inside the window.

**The cause.** The proven terms lack the window, and [the first fix](bug-1280-limits-of-a-slowed-chain.md) read it from a new start in the schedule. A second order shares the first one's start.

**The fix.** Without a new start, the command goes by one at which outgoing rules begin, since only an order that names no block leaves those. To take any start that a window could reach would have passed a cut that an earlier `--from` holds back. It costs nothing.

Under version 2 a cut leaves no outgoing rules. But it lowers every block that it reaches, so a block that keeps more lies inside the window.
An order that changes nothing shows nothing of the window there. The command then says, truly, that a block keeps a higher limit, and what `--from` would drop.

**The tests** are the end of `limits_are_said_to_start_only_where_they_do`, and the case `second_cut` for version 2, which failed before.
