# Bug 148: A store that was never idle missed removed files

**Fixed.**

**How it showed.** A reader of the code found it, and a test confirmed it. A segment was removed under a store that always had a write waiting. Twelve seconds later a power cut lost its records.

**The cause.** The writer lists its folder every two seconds, since a removed file goes on working while it is open. But it looked at that timer only when its queue was empty. The second tries of failed reads hung on the same timer.

**The fix.** It looks at the timer before each request.

**The test.** `a_store_that_is_never_idle_notices_a_removed_file` in `store/rescue` fails without the fix.

**What it cost.** Under load, writes wait for one listing of the folder every two seconds.
