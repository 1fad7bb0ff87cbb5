# Bug 1721: A calm validator's memory kept growing

**Fixed.** Nothing had to change: it is no leak. The test under load at 17f47d9e saw 0.3 MB a minute after 25 minutes.

We ran four validators of a2351c27 for two hours, with a retention of 60 s and five blocks a second, half of them of 100 kB. One had jemalloc preloaded, for its sampled profile of the heap.
Their two cores were crowded by other work for much of the first 70 minutes. The figures are in MB, from one run.

| minute | 5 | 21 | 41 | 73 | 101 | 121 |
|---|---|---|---|---|---|---|
| resident, with glibc | 41 | 55 | 78 | 87 | 88 | 90 |
| resident, with jemalloc | 38 | 38 | 38 | 44 | 42 | 43 |

The live heap was 21 MB in the first profile, and between 23 and 26 in the last hour. Only the holder's list of paid blocks still grew, and that ends at 16,384 entries. The median wait was 0.4 s at both ends, and no post failed.

**The cause** is freed memory that glibc keeps in each thread's arena. In a second network it reported 26 MB in use and 29 to 43 free, after 41 minutes.

| tried, on one or two validators each | resident | its controls | after |
|---|---|---|---|
| two arenas | 38 | 60 and 68 | 67 minutes |
| a fixed threshold of 128 KiB for `mmap` | 37 | the same | the same |
| `malloc_trim` every 30 s | 44 and 49 | 56 and 63 | 41 minutes |

We took none. Fewer arenas would have threads of low priority hold locks that votes need, and more `mmap` costs page faults. No real process has run for a whole day.
