# Bug 1551: A plan that turned HTTPS on took the running validator's port

**Fixed.** The second test of the operator's tools found it. `join` failed after the whole ceremony.

**The cause.** A plan compared whole URLs. **The fix.** It compares the host, the port and the path, and a scheme only gives the default port.

**The test** is `a_plan_that_turns_https_on_leaves_the_running_validators_their_ports`. It cost nothing.
