# Bug 1900: a registration that had taken effect was called rejected

**Fixed.** A review of the fix of [bug 1019](bug-1019-a-rejected-order-comes-back.md) suspected it, and proxies showed it on real processes.
They lost the command's reads of the new chain, and delayed its next try. It said "the order is rejected: the registration's last height is 191", and the chain existed.

**The cause.** Validators looked at the last height before the name. The command took any lasting refusal for the end, even one that only its own choice of a height had earned.

**The fix.** A taken name is named first. The command says `rejected` only if the refused order's last height has not passed, and the chain is certainly unknown after that. Otherwise it tries again.

**The tests** are the case `unseen_registration`, which failed before, and `a_rejected_registration_ends_at_its_last_height`. **The cost** is two reads before a rejection.
