# What bounds the wait on many machines, after credits, compiled runs and summed approvals

**The question.** On 150 machines of 4 cores, 100 ms apart, d7b9d78 gave a p99 of 6.2 s at the reference load, 30 s with 300 chains, and 95 s among 1,000 validators under attack.
Since then credits have replaced windows and rests, rules are compiled, and approvals are summed. Do the 60 s now hold at 1,000, and which stage and which resource set each scenario's p99?

One machine cannot say. Its 32 cores [are full](cpu-fourth-round.md) with 600 validators and small blocks, and these loads took 150 cores and more.
The simulator charges neither the kernel nor most of the event loop. We keep the 150 machines, since with fewer the same 600 or 1,000 validators would only show a want of cores.
