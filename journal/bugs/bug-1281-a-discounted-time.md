# Bug 1281: `chain check` gave a discounted time as the true one

**Fixed.** The test of verdicts and capacity at 17f47d9e suspected it by reading. If the rules compiled but their code failed to run, the command printed a sixteenth of the interpreter's time.

**The cause.** It asked whether the rules were compiled before the run.

**The fix.** It asks afterwards, and calls the time unknown if the code has failed. It costs nothing.

**The test** is `chain_check_gives_no_time_for_a_run_that_fell_back_to_the_interpreter`.
