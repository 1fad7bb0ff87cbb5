# Bug 1590: `/readyz` passed without the idle chains' mailboxes

**Fixed.** The test of the validators' fixes at 16a10202 found this way around the fix of bug 207.

**How it showed.** Four validators restarted in turn without their folder `mailboxes`. Each was ready within 2 s, and the mailbox was lost.

**The cause.** Mailboxes counted only if the store of chunks had lost data. By reading, inherited proofs never counted.

**The fix.** Both count at every start. As for chunks, a disk that seems whole waits for 30 s at most, since peers' APIs may be out of reach. Nothing else was tried.

**The test** is the case `mailboxes_by_readyz`. None shows the wait for inherited proofs. **The cost** is that a plain restart is ready up to 16 s later, if a chain with messages has just made a block.
