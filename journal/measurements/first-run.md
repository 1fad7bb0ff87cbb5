---
summary: "A fresh virtual machine pays 3 to 5 CPU-seconds for each GB that it first touches, and 600 validators touched 10 GB in their first blocks. What only the first check needs is now made at the start."
---

# The first run on a fresh machine was the worst

## The problem

On each new machine, the first `six-hundred` had a p99 of 19 to 34 s, and later ones 6 to 17. Most people play a drill once, so the first run is the one that counts.

## The cause

**Memory that a virtual machine has never touched is dear,** because its host must find each page first. We filled 72 GB, 4 GB at a time, on a machine of 32 AMD cores that had used 32 GB before.

| MB a second | touched before | never touched |
|---|---|---|
| 16 threads | 13,300 to 15,500 | 2,800 to 3,400 |
| 16 threads, huge pages | | 3,100 |
| 1 thread | | 310 |
| 1 thread, huge pages | | 390 |

So a GB costs 3 to 5 CPU-seconds, and huge pages do not help. These are two runs of 754a8bc6 in a row, cut to 36 s.

| | first | second |
|---|---|---|
| p50 and p99, s | 11.4, 22.7 | 7.3, 10.2 |
| p99 until a block was saved, s | 11.0 | 1.9 |
| cores in the kernel, during the load | 7.4 to 10.4 | 6.1 to 7.2 |
| CPU-seconds that the host withheld | 48 | 9 |
| the programs' memory, GB: before the load, some seconds into it, and at its end | 13, 19, 24 | 10, 18, 23 |

**Each validator took about 14 MB in its first check.** By the source, 8.9 MB of that are the erasure coder's tables, which it makes when they are first needed. With AVX-512 and GFNI they are 2.6 MB.
The first check also loaded the program twice, as the starter and as a worker that could not wait for it.

All 600 do their first check within the first seconds, which also hold a burst of the 15 largest chains. The load leaves about four cores spare, so 50 CPU-seconds more take over ten seconds to work off.

## The fix

A validator makes the tables and starts its starter when it starts itself. **That saves one load of the program, and only moves the rest** to a time when no block waits for it.

On the next fresh machine, the first whole run had **a p99 of 6.84 s,** and [the two after it](hand-over-timings.md) 6.83 and 8.22. Its start took 20 s, where theirs took 16 and 17.
That is one machine, and its host withheld only 3 CPU-seconds, where those of the bad first runs that we recorded had withheld 48 or more. So a quieter host may explain some of the gain.

The roofline is the memory that the load itself needs. That is about 12 MB for each validator, or 7 GB, which is one core for half a minute on a fresh machine.

| not done | why |
|---|---|
| The drill touches the memory before it begins | It would hide the cost from the drill, and from nobody else. |
| All validators of a host share the tables | It would save 5 GB, but the library keeps them in a private static. |
| Huge pages for the allocator | They make the first touch no cheaper. `heavy` took 15.3 cores with them, and 15.6 and 19.1 without. |
