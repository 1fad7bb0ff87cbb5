# Bug 2870: a gateway whose archive was whole gave a follower 410

**Fixed.** It was a wrong answer, and nothing was lost. Version 3 has the same shortcut.

It was seen once, in the landing check of 906507b3. `archives::a_follower_rebuilds_the_state_from_an_archive_and_never_from_one_with_a_gap` failed at `team.follow(whole)`, with "the block is older than the network keeps".

**The cause.** A gateway remembers the last 512 rulings that it has fetched. It took such a block for recent, skipped its archive, and asked the validators for its status. On a slow chain, a remembered block can be older than the retention.
If another producer had made it, the gateway then passed on their 410. A bundle with `body=true` needs that status, and so does a post on that parent.

**The fix.** A remembered ruling answers for the archive. The status still comes from the validators while they have it, since only they have the timeline.

**The test** is `a_remembered_proof_does_not_hide_a_block_that_has_expired_since`, which gave 410 without the fix. The failed run's log does not name the request, so that this was its cause is an inference: it is the only path that we found.

**A wrong guess.** We first thought that the gateway had been killed between a quick proof and the ruling, and so lacked a proof. With rulings held back for a second we made two such blocks, and the follower got its state.

The same log showed a false error: with a relative path to the archive, storing rules also tried to sync the folder with the empty name. The rules had been written. That is mended too.
