# Bug 1825: A final bundle was called refused if its head depends on its parts

**Fixed.** The test of the clients at 57e10ceb found it, with a repeat that had four parts where the first try had two.

**The cause.** Another head under the same rules counted as evidence of another bundle.

**The fix** is [that of 1821](bug-1821-twins-with-other-heads.md): the parts must be the same too. It costs nothing.

**The test** is in `a_block_is_not_refused_for_being_final_with_another_stated_time`.
