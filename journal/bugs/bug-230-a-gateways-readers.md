# Bug 230: A gateway's readers used up its ports and memory, and delayed its blocks

**Fixed.**

**How it showed.** Under 200 readers of a chain's tip, a gateway opened 1.4 connections for each read, until 56,000 were in TIME_WAIT and posts took 5 s. Under 32 readers of one status it grew from 34 to 230 MiB in 330 s.

**The causes.** Each reader had a survey of its own, and posts queued behind them for the same sockets. Only three idle connections were kept for each validator, so the rest were closed after every burst.

The growth looked like a leak of 480 bytes a read, and that guess was wrong. With `MALLOC_ARENA_MAX=1` the old program stayed at 37 MB over 20 s. glibc kept freed memory for each of the runtime's threads, and there was one for each core.

**The fix.** Readers who ask the same share the *next* question, never the open one, so an answer still misses nothing that was final at its request. That doubles the longest wait of a read.
At most 32 questions of a kind are open, through a client that posts and deliveries do not use. A reader who waits for a queued block's proof waits for its delivery. Idle connections are kept, up to 64 for each validator, and the gateway serves on four threads.

A cache with a short life would have been simpler, and would have given old tips.

**The test.** `readers_share_their_questions_and_hold_up_no_post`. The figures are with [the other changes to the gateway](../decisions/gateway/gateway-follows-proofs.md#measured).
