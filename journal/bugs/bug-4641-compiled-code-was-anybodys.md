# Bug 4641: whoever could write in the folder of compiled rules decided verdicts

**Fixed.** An outside review found it by reading. A file had only a checksum, which anybody can compute.

| option | what decided it |
|---|---|
| A key from the validator's seed | Validators that share the folder would each compile every module, and gateways have no such key |
| A key file beside the folder | It needs a second place that only this user can read. That user is then trusted anyway |
| **Take only this user's own files** | Chosen. The kernel vouches for the owner, and that user could replace the program too |

**The fix.** A file counts only if it is a plain one with one name, belongs to this user, and nobody else may write it. Its checksum covers its name, so renaming gains nothing. No other file is written either, so a planted link destroys nothing.

**The cost** is one `fstat` for each read. On a file system that shows other owners or wider modes, each process compiles for itself.

**The test** is `code_that_another_user_can_have_written_is_neither_run_nor_written_over`.
