# Bug 4253: repeating a finished `migrate join --change-failed` hung, and broke the home's commands

**Fixed.** Nothing was lost, but `hold`, `leave` and `rotate` failed until the next turn.

An outside tester of the operator's tools found it, in every run. The network had stopped between an adoption and the closing, and was revived.

**The cause.** Commands chose the newest validator by the number of its folder. The revival and the successor that never began both had the number 2.

**The fix.** They read each folder's genesis, and take the newest that is the live one, an ancestor of it, or a revival that follows it. That costs reading up to four files.

**The test** is `an_epoch_that_never_began_is_not_taken_for_the_one_with_its_number`.
