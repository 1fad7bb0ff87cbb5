# Bug 97: a post that got 503 became final after a restart

**Fixed.**

**How it showed.** A tester of the clients found it on real processes. The sync of the queue's folder failed, and the file system turned read-only. The post got 503, which means "not taken".
After a restart it was sent again, and its contents were final twice.

**The cause.** The block's file already had its name. The gateway tried to remove it ([bug 8](bug-08-gateway-disk.md)), and gave the same answer whether or not that worked.

**The fix.** The answer is 503 only once the removal is synced. Otherwise it is 500, which claims nothing, and names the parent on which a repeat is safe. No better answer exists, since a failing disk does not tell what it has kept.
Later posts get 503 while the removal fails, as nothing of theirs is written.

**The test.** `a_block_that_a_restart_may_find_is_not_called_untaken` in `gateway/tests/gateway/disks.rs` failed before.

**The cost.** A client must treat a 500 like a lost answer.
