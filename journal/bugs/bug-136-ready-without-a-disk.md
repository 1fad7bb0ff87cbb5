# Bug 136: a gateway whose disk was full or gone said that it was ready

**Fixed.**

**How it showed.** A tester of the clients filled a gateway's disk, or removed its folder. Each post got 503, while `/readyz` gave 200 and the status said `synced`. So a balancer kept sending to it.

**The cause.** Only disk work that is retried counted as a fault. A block that could not be written left no mark.

**The fix.** After a failed write of a block, the gateway is not ready until it has written as many bytes. It may get no more posts, so it tries that every 2 s with a file of its own. Posts are still tried meanwhile, since a smaller one may fit.

**The test.** `it_is_not_ready_from_a_failed_write_until_its_disk_works_again`, in `gateway/tests/gateway/disks.rs`, failed before.

**The cost.** One write of up to a bundle's size every 2 s while the disk fails. An idle gateway writes nothing, so it learns of the failure from the next post, which gets a true 503.
