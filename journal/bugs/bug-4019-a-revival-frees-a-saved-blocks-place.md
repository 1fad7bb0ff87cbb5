# Bug 4019: a revival gives a saved block's place to a sibling

**Open.** An outside tester who recorded clients' requests showed it. No fix was tried.

**How it shows.** A block is called saved, and all validators stop before it is approved. After a revival with whole disks, a standby's sibling becomes final in its place (P85).

**The cause.** A successor takes over each chain's final tip, and none of its pending blocks. It would have to carry them over, or reserve their places.

**Test.** The case `saved_before_a_revival`, which is expected to fail.
