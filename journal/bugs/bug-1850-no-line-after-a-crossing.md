# Bug 1850: After a change of validators, two lost files let a sibling in

**Fixed.** The test of the gateway's fixes at 620eebe3 found it. Two queued files vanished after a crossing, and another bundle got 200 in their place.

**The cause.** Only a post wrote the file `line`.

**The fix.** Each start and crossing writes it too, which costs one small write.

**The test** is `two_files_that_are_gone_keep_their_places`.
