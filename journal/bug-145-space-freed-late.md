# Bug 145: The space of expired chunks is freed late

**Open.** Nothing is lost, and expired bundles get 410.

**How it shows.** The check of the promises found it, and a second tester repeated it. On 5c7dc2a the act `freeing` failed its rule `freed` in four runs of four. Four retention times after the last large bundle,
validators still had up to 7.4 MB of chunks, against a limit of 0.9 MB. In one run the space came back 4 s later. The act held on ffa79cf.

**The cause is not established.** Each validator copies about 3 MB forward after the last large bundle. By reading, only the oldest segments are retired, so a copy that has died waits for the small chunks that were written before it.
That costs up to one more life. Why they are copied now is not known. The fixes of bugs 120 and 129 both keep some chunks longer after a start.

**What was tried.** Nothing yet.

**The test.** `python3 testing/promises/check.py freeing` fails. It takes eight minutes, and CI does not play it.
