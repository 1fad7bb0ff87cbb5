# Bug 113: `chain limits` exited with 0, and the limits started at another block

**Fixed.** It is a sibling of [bug 60](bug-60-limits-from.md).

**How it showed.** A tester of the operator's tools found it on real processes, after an order with `--from 1000`. A later raise without `--from` did not start at block 17. And an order about the burst alone brought a cut forward to block 17.

**The causes.** The command looked at the schedule only if `--from` was given. And the relay chain applied every limit of an order, also those that it only repeated.

**The fix.** An order that names no block leaves the schedule of an unchanged limit alone. The command looks at the schedule in every case, and exits with 1 if a block keeps another limit than the one that was named.

**The tests.** `an_order_about_the_burst_does_not_bring_a_later_cut_forward` in `relay/tests/machine/tenants.rs` fails without the fix. `limits_are_said_to_start_only_where_they_do` in `cli/tests/clients/exits.rs` has the command's cases.

**What it cost.** Bringing a cut forward needs `--from`.

**What it broke.** A tester found on real processes that the check of [bug 89](bug-89-rate-without-room.md) still took every order to cut all later rules. A rate was granted that a later stretch of costly rules had no room for,
and every other chain's order was then refused. The check now looks at the schedule as it will be (`a_shorter_interval_must_fit_the_later_rules_that_its_order_leaves_alone`).
