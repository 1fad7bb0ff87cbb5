# Bug 1523: `receive` said that no message waits, at a gateway that fetches none

**Fixed.** The check of clients' records at a2351c27 found it.

**How it showed.** A gateway ran without `--senders`, which is the default. A partner's payment was final, and `lattice-payments receive` printed "no message is waiting" and exited with 0.

**The cause.** The inbox did not tell a chain that has sent nothing from one that nobody looks at.

**The fix.** The inbox names its `senders`. `receive` names each partner that is not among them, and fails if it takes nothing. Fetching from all by default would let strangers fill a gateway's blocks.
A gateway of 17f47d9e does not name them, and is believed as before.

**The test** is the case `unfetched_partner`. **The cost:** a team that only imports letters by hand gets exit code 1 when none is there.
