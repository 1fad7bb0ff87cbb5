# Bug 1030: A validator that could check no block looked healthy

**Fixed.** The test of other systems' reports at 17f47d9e found it. The program's file lost its x bit and the workers ended. Nothing was backed, but `/readyz`, the alerts and the doctor all passed, and the gateway blamed the chain's burst.

**The cause.** A failed run was only logged, and the doctor tried workers in its own process.

**The fix.** After a run or a compilation has failed, the validator runs the toy, at most every 2 s. If that fails twice, `/readyz` gives 503, the status has `workers_fault`, `lattice_workers_fail` is 1, and the doctor fails, until the toy runs again.
Counting failed checks would have let one chain's rules make every validator unready. The validator still votes and serves reads. The gateway's words were mended with [bug 1022](bug-1022-a-cut-of-time.md).

**The test** is `a_validator_that_can_start_no_worker_says_so`.

**The cost.** A balancer that goes by `/readyz` takes such a validator's reads away too. Whether rules are compiled, the doctor still judges by its own process.
