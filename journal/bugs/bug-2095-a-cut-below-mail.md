# Bug 2095: A cut below the least limits for mail stops a chain, despite a raise

**Fixed.** The last check of the record found it, and a33eabe7 has it too. `chain limits --bundle-bytes 500000` exits with 0 for a chain with mail, and so does a raise two blocks later.
The chain stops where the cut begins, with `wrong-mail` for each `/prepare`. Nothing is lost. Under a cut to 1,000 bytes, `/prepare?take=` gives 422 to a valid body.

**The cause.** Each block with mail needs those limits, but no order is checked against them. A plain raise begins beyond the window, where a stopped chain never arrives.

**No fix was tried.** The command could refuse such a cut for a chain that has a mailbox.

**The test** is the case `cut_below_mail`, which is expected to fail.

## In version 4

The relay chain refuses that order if the chain has a mailbox, or a module that imports mail. With [plain terms](../decisions/rules/terms-and-next.md), a raise also begins with the next block. `cut_below_mail` holds.
