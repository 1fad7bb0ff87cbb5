# Bug 246: `LATTICE_GENESIS` silently replaced a validator's configured genesis

**Fixed.** The tutorial exports it for clients. A validator in that shell then ignored every edit of its own file, such as a peer's move.

**The fix.** A genesis that the configuration names wins. The log names each variable that overrides a setting, or is not used.

**What was not chosen.** A warning alone would leave the edit ignored. Refusing to start when the two differ would stop a validator over a client's copy.

**The test.** The end of `it_refuses_to_start_wrongly_and_says_why`.
