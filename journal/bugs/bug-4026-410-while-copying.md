# Bug 4026: a follower gave 410 for blocks that it was still copying

**Fixed.** An outside tester of the clients, and one who checked recorded runs, found it. During `--from`, a block's status, bundle and proof got 410 by id, and 200 some seconds later.

**The cause.** A read by id took an absent file for a decision. Only reads by number looked at the filling. Those too gave 410 while the source was merely down, and while the gateway did not know yet that the block was final.

**The fix.** One function, `unless_kept`, decides whether a client gets the validators' denial. It reads the archive again after them. A block is gone only if the validators and the source have both denied it. An id tells no number, so an unknown id is denied only once that holds for every block that is lacking. [The decision](../decisions/gateway/the-archives-ledger.md) has the rest.

**The cost.** A follower whose source is down, or has a bad file, gives 503 for what it lacks and for ids that nobody has a record of. If the source is gone for good, start it without `--from`. Each denial takes a second look at the archive, and with a source up to 2 s more.

**The tests** are `a_sources_bad_file_is_passed_over_and_is_not_denied_until_the_source_denies_it` and `a_block_is_gone_only_once_the_source_has_denied_it_too`. The case `a_follower_begins_with_nothing` had demanded the 410 while the source was down, and now demands 503.
