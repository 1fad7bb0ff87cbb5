# Bug 4221: an import left out rules that it could not read, and said that it was done

**Fixed.** An outside tester of the clients found it. One read of a module failed, the log said "imported", and the operator removed the source. Those rules were then gone.

**The cause.** The read of a module turned any error into "absent".

**The fix.** It is an error now, as for every other file. The import takes the other modules, and tries again. It costs nothing.

**The test** is `an_import_is_not_done_without_rules_that_it_cannot_read`.
