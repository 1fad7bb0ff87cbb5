# Bug 4013: a follower that was down for a day lacks those blocks

**Open.** An outside tester who checked recorded runs showed it on real processes: the follower gives 410, although the producing gateway's archive has the blocks.

**The cause.** Validators have forgotten those bundles, and the follower knows nobody else. The network has no list of archives, and a gateway's archive is behind its token.

A follower with `--from` does get such blocks, by itself and at any later time, and an import brings them too. Without either, a fix needs a way for archives to find each other. That is a new feature, and was not tried.

**The test** is the case `a_follower_that_was_down_for_a_day`, which is expected to fail.
