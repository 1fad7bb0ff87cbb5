# Bug 1853: A standby refused the second of two stored blocks

**Fixed.** The test of the gateway's fixes at 620eebe3 found it. After an upgrade it took the first as a twin, and gave 422 to the second, which became final.

**The cause.** It looked only for stored children of its own newest block.

**The fix.** If that body is stored at that number on another parent, the answer is 500 until the named parent is included.

**The test** is `a_body_that_is_stored_on_its_parents_twin_is_not_refused`.
