# Bug 4201: a block on which compiled code fails never lapsed

**Fixed.** A tester of the core found it. It came with the fix of [bug 1601](bug-1601-a-valid-block-lapses.md), after version 4.

**How it showed.** A block declared 40 ms and ran for minutes. Its module compiles, and overflows the native stack, so validators interpreted it. After 101 s none had called it late.

**The cause.** Interpreted time was excused unless the rules could not be compiled at all.

**The fix.** A run is no longer excused once native code has failed on that very block. One machine's dead worker can do that too, but a lapse takes two thirds. A block in parts is excused only if every part is, or one sound part would cover for the rest.

**The cost.** An honest block whose native code fails everywhere is held to a 16th of its interpreted time, as in version 4.

**The test** is `a_run_on_which_native_code_has_failed_is_not_excused`.
