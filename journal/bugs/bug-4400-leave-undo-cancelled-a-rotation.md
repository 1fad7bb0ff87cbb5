# Bug 4400: `leave --undo` cancelled a rotation

**Fixed.** An outside tester of the operator's tools found it. The command always asked to stay as before, which replaces any plan.

It now leaves a pending rotation as it is, at no cost. The case is `no_command_costs_a_seat`.
