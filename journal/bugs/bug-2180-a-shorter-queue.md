# Bug 2180: A gateway queues fewer blocks than was promised

**Open.** The review of the promises at a33eabe7 found that P232 had been reworded to fit the system. Nothing is lost, since the post gets a true 429.

**How it shows.** Version 2 promised 48 blocks beyond the window, which is 64 for a default chain. A gateway now takes 21, and just after a start as few as 5.

**The cause** is the fix of [bug 1401](bug-1401-a-full-queue-outlasts-the-minute.md). Beyond its burst, a default chain has one block included in 6 s. So the last of 64 waits nearly five minutes, which breaks the 60 s.

**Why the fix stays.** Both promises hold only if a chain may have 64 blocks included in a minute, so the registrar could grant a sixth as many chains. The 60 s are one of the five promises. Nothing was built.

**The test** is `it_queues_48_blocks_beyond_a_default_chains_window`, which is expected to fail.

**After a start** a gateway took all that it found for just included, so it took only 5 even if its chain had been idle for a day. It now goes by the age of the tip's proof, which `a_start_takes_a_whole_queue_if_its_chain_has_long_been_idle` tests.
