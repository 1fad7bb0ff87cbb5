# Bug 2843: a dismissal ripened while nobody could answer it

**Fixed.** A reader of the rule found it.

The roll takes nothing from an adoption until every chain has arrived, and its time ran on. After a long trial or stall, a running validator could lose its seat before its answer was taken, and an admission could count before anybody could hold it up.
The roll's time now stands still meanwhile. `a_dismissal_does_not_ripen_while_nobody_can_answer_it` shows it.
