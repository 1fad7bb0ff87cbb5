# Bug 1820: `lattice-payments` ignored `LATTICE_CA_FILE`

**Fixed.** The test of the clients at 57e10ceb found it. It refused a gateway whose authority that file named.

**The cause.** It has an HTTP client of its own, since it shows how to do without our library.

**The fix.** That client believes the file's authorities too, which costs nothing. The test is the case `payments_over_https`, which failed before.
