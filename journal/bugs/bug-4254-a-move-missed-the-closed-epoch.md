# Bug 4254: a move never reached the closed epoch, whose bundles then got 503

**Fixed.** An outside tester of the operator's tools found it. Three of four moved soon after the first turn. The closed epoch lost its quorum, with every disk whole.

**The cause.** As in [bug 4248](bug-4248-a-mover-was-cut-off-by-a-turn.md), the service filed the move only through a validator that was cut off. And `lattice move` could not name the first epoch.

**The fix.** The move goes to each running epoch's other validators. Where it needs the registrar's consent, `lattice move` files it in the epoch that the consent is for. No test plays that, since loopback addresses need none.

The case is `no_command_costs_a_seat`. The cost is that of bug 4248.
