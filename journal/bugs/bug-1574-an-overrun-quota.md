# Bug 1574: an owner overran its module quota

**Fixed.** The test of the rules of version 3 found it in the fix of bug 303. The overrun took the network's last room, which held up other chains' limits and a change of validators.

**The cause.** An upload was vetted like an upgrade from the highest number, so a module that starts at that very number was not counted.

**The fix.** An upload counts the whole schedule. It costs nothing.

**The test** is `an_upload_has_no_room_that_rules_for_the_last_number_take`.
