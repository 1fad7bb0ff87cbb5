# Bug 1667: On a thin link, repair gave up on chunks that were on their way

**Fixed.** The test of the core protocol at a2351c27 left it as a lead: at 8 Mbit/s, a new disk had not restored 40 MiB after 180 s.

**The cause.** Repair ran six rebuilds at once, asked again every few seconds, and gave each up after 5 s without a chunk. Each try so lengthened the queue before the next.

**The fix,** in `reads/rebuilds/thin_link.rs`. Once a third and one have sent chunks of rebuilds that were given up, repair fetches about one bundle at a time for ten minutes, and waits by its size. Liars alone cannot bring that about.

| four bundles of 10 MiB at 8 Mbit/s, on real processes, one run each | repair ended at | MiB received |
|---|---|---|
| before | 180 s | 154 |
| first try: nobody is asked again until the whole wait is over | 230 s | 101 |
| **asked again after a quarter of it** | 120 s | 76 |

So repair did end before, in our runs. In the first try the link was idle for long, probably because a holder had dropped its answer.

**The test.** `repair_rebuilds_large_bundles_over_a_thin_link` models that link. Without the fix, a bundle is still left after 600 s.

**The cost.** After a pause of some seconds, a validator with a fast link may also repair one large bundle at a time. A large block that nobody can rebuild then holds it up for a minute or two at each try.
