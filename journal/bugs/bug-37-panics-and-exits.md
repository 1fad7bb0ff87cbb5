# Bug 37: The guard against a module's panic did nothing, and exits went unexplained

**Fixed.** Runs are in [workers](../decisions/rules/confined-workers.md), and admission is guarded. The old exits were never explained, and have not come again.

**The guard.** Admission caught a panic of the interpreter. But a validator's panic hook ends the process, and a hook runs before any unwinding. Now `executor/src/guard.rs` marks
the thread, and the hook returns while it is marked. All of preparing is guarded, and so is each slice of a run. A panic refuses the module, or ends the run without a verdict. A panic for
want of memory still aborts, since one machine must not refuse what the others admit.

No module is known that makes the interpreter panic. So two tests in `cli/tests/validator.rs` panic in its place, inside the guard, on a worker of a real validator process with its real hook.
One in `executor/src/run.rs` does so for a run. A valid block whose run always panics would stay without a verdict.

**Slow admission.** In unreachable code a call needs no operands, so two bytes made both WebAssembly validators pop 64 values, and admission took three to four times the stated worst.
A function's instructions may now take twice as many operands as it has bytes, and 64 more. Reachable code takes one for each byte at most. `executor/tests/dead_calls.rs` keeps its comparison of CPU times,
whose margin is now that of a refusal in the first function, and gains a test of the cap's exact edge that reads no clock.

**Exits.** Honest validators had exited three times with their message lost, and 1,248 restarts did not repeat it. A drill lost an exit if it killed or restarted that validator before it next looked. It also kept only
three lines, which after a panic are its backtrace's, and none if the log was not UTF-8. Now each exit is noted before a kill or a restart, with 20 lines that are not a backtrace's. The test is in `devnet/src/machine/fleet.rs`.

**The cost.** One more cap on modules, which is part of the protocol.

## The second reading

It held, by reading. No instruction gives more than one operand, so reachable code cannot meet the new cap. A block whose run always faults stays pending by design (R1).
Honest backers decline it, and `stalls/unchecked.rs` shows that it stops no other chain when liars back it.

`dead_calls.rs` keeps its workload and its limit, and measures the thread's CPU time. `a_panic_in_any_task_ends_the_process` only moved into a shared function, and still needs exit code 70.

## The guard did nothing for runs either

On x86-64 the interpreter's handlers are `extern "sysv64"`, through which a panic cannot unwind. So a panic in an instruction or a host function aborted the validator.
Our test had panicked outside the interpreter. A tester found it by making `sha256` panic under gdb. Done to a worker, the same now logs one failed check, and later blocks become final.
The guard around runs and its test are gone, and `cli/tests` kills the workers of real validators and of a gateway.

**Who found it.** The review of commit 5a09828.
