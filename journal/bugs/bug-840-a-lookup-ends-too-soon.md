# Bug 840: A validator crashed at its start, in the C library

**Fixed.** One validator of 1,000 died of SIGSEGV in its first second. That was one of about 12,000 starts on many machines that day. Nothing was lost, but its host's drill ended.

**The cause.** The kernel's log put the fault in `pthread_detach` of glibc 2.36, on a thread of the runtime. That function marks a thread as detached, and reads its descriptor in the next instructions.
If the thread ends in between, it frees its own stack, which holds the descriptor. Stacks are really unmapped only when many threads end together.

Only one thing on the runtime starts so many short threads: each lookup of a peer's name has its own, and a starting validator makes hundreds at once. Drills on one machine use numeric addresses, and so never met it.

**The fix.** A lookup's thread gives its result, and then waits until it has been detached.

**The evidence.** A first small program detached 117,000 short threads without a crash. [`detach.c`](../../experiments/detach/detach.c) stops the caller after each instruction in turn, and lets the thread end there.
That alone did not crash either: a stack is unmapped only when the next thread ends. With a second thread it died of SIGSEGV in five runs of five, and in none of five if the thread waits as the fix has it. That the lookups were the caller is still inferred.

**The same mistake elsewhere.** The threads for a block's parts and for the folder of compiled code were detached just when they might end. Both are now joined.

**The wrong guess** was that a recent change to a validator's start had caused it.
