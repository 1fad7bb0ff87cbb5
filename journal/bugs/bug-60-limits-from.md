# Bug 60: `chain limits --from N` exited with 0 though block N kept a lower limit

**Fixed.**

**How it showed.** A tester of the clients found it on real processes. The registrar raised a limit from block 17, and then again with `--from 1`. Block 1 still got 413.

**The cause.** The relay chain raises only a limit that is at the old allowance, and takes any other for the owner's choice. The command looked only at the allowance.

**The fix.** The command also looks at block N. If that keeps a lower limit, it exits with 1 and says how to lift it. The relay chain's rule is unchanged, since it cannot tell a waiting raise from an owner's plan.

**The test.** `limits_are_said_to_start_only_where_they_do` in `cli/tests/clients/exits.rs` failed before. It also tries that advice. In the tester's case the command now exits with 1.

**The cost.** Bringing a raise forward takes two commands.

## Blocks after N

A tester found on real processes that the command still exited with 0 if block N had the new limit and a later one did not. The registrar had cut a limit from block 2, taken that back from block 17, and then asked for `--from 1`.

The command now looks at every later set of rules too, and names the first block that keeps a lower limit. The same test has this case, and failed before. In the tester's case the command now exits with 1.

It also exits with 1 if the owner chose the later limit on purpose, since the state does not say who did. The message says so, and that the allowance is in force all the same.
