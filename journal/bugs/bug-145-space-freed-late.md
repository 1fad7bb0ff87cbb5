# Bug 145: The space of expired chunks was freed late

**Fixed.** Nothing was lost, and expired bundles got 410.

**How it showed.** The check of the promises found it, and a second tester repeated it. On 5c7dc2a the act `freeing` failed its rule `freed` in four runs of four. Four retention times after the last large bundle,
validators still had up to 7.4 MB of chunks, against a limit of 0.9 MB. The act held on ffa79cf.

**The cause.** A fifth run failed too, and in it we logged each record of the stores of chunks. Soon after the stall, one validator extended about a hundred chunks, probably for the rulings that had waited. When their neighbours expired, they
were copied to the end of the log, with about 2 MB. They expired a little later, but only the oldest segments can be removed. Pruning could have copied the small chunks in front of them. It never did, since it
stopped at the first record that was about to expire anyway, and a steady stream always has one at the front. So the dead copies waited a whole life, however small the rest of the store was.

We did not find out why the act held on ffa79cf.

**The fix.** Pruning goes past such records if that frees twice as much as it copies. So no segment that is mostly waste waits behind less than half its waste in live records.

**The test.** `a_large_copy_is_freed_when_it_expires_and_not_a_life_later` in `store/freeing` fails without the fix, and takes a tenth of a second. It also checks that the copying comes to an end.

**The first fix was not enough.** The act failed again with it, with 2.3 MB on two validators. That fix still ignored the waste in a segment that had any record about to expire, and among copies that were made together one always is.
We found that by reading, since we had not logged that run's records. Now waste is ignored only if all of its segment is about to expire. `a_large_copy_does_not_wait_for_the_small_copies_beside_it` fails without that.
With it the act held in its one run, on a development build: 0.74 MB on each validator, against a limit of 1.01 MB. That run's records show large and small chunks being copied together, and the small ones moving on 11 s later.

Two more runs had failed with the first fix alone. With both it held in two further runs, on a release build of e57e02f.

**What it cost.** At most one byte is copied for each two that are freed early.

**What we did not take.** With the usual threshold of one half, the small copies would die and cause as many again, for ever. Removing segments from the middle would hide lost files, and could bring replaced values back.

**What is left.** A dead copy behind more live records than that still waits for them, for up to one life.
