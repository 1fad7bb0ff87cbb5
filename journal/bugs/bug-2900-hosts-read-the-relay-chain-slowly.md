# Bug 2900: some hosts of a drill ended 20 to 40 s after the others

**Fixed.** It was the drill's fault, and changed no wait. It lengthened each drill among 500 by a quarter, and a time limit then cost records.

**We guessed wrongly** that those hosts waited out their 20 s for the last blocks. The records showed delays of 12, 17 and 27 s or more in three scenarios, whose relay chains had 160, 217 and 267 blocks. That is about a round trip for each.

A host puts off its audit until the load is over, and then read the relay blocks one by one from whichever validator it had last asked. That was a far one if the network had taken over 3 s to start, and always if its own validator was an attacker.
Most of those asked the same one, too.

It now asks its own validator, or one that few others ask, for 16 blocks at once. In six drills among 200 all hosts ended within 2 s of each other, or 7 s under attack. Among 500 the reference took 4 s from the first to the last, where it had taken 26. No test covers this, since it needs real distance.
