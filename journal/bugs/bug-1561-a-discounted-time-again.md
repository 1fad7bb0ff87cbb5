# Bug 1561: `chain check` still printed a discounted time

**Fixed.** The test of the earlier fixes at a2351c27 found it. Where compiled code could not start, a block of 40 ms was said to take 6 to 8.

**The cause.** The command asked after the run whether the rules were compiled. A fallback of over 20 ms has them compiled again, which forgets the failure.

**The fix.** The runner notes from each run itself whether it ended in the interpreter. It costs nothing.

**The test** is `chain_check_gives_no_time_for_a_run_that_fell_back_to_the_interpreter`, which now has a long block too.
