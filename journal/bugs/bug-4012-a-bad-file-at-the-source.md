# Bug 4012: one unreadable file at the source ended a follower's copy

**Fixed.** An outside tester of the clients found it. The source served 29 of 30 bundles, and its follower got 2. Each later pass stopped at the same block.

**The cause.** The first 503, or the first block that did not verify, ended the whole pass.

**The fix.** Only a source that does not answer ends a pass. Any other block is passed over, and asked for again after 10 s, and then ever more seldom, down to once an hour. A block that is newly lost or unreadable is asked for at once. Each block that is passed over costs a request and 50 ms.

**The test** is `a_sources_bad_file_is_passed_over_and_is_not_denied_until_the_source_denies_it`.
