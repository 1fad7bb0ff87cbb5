# Bug 270: with too little CPU, accepted blocks wait over 60 s again

**Fixed.** [Surplus checks and relay blocks now give way](../decisions/capacity/surplus-checks-and-a-slow-lead.md) to needed checks. The longest wait is 37 s, and 48 and 49 s on two other seeds, and every chain is served. Its test passes unchanged.
A first burst that is larger still is [bug 45](bug-45-too-little-cpu.md). The rest of this page is from before the fix.

**How it shows.** The small simulated run of [bug 45](bug-45-too-little-cpu.md), 31 validators on 1.5 cores, had a longest wait of 50 s from acceptance. It now has 62 to 67 s, by the commit,
and some chains get under half the mean service. Three other seeds gave 57, 58 and 60.5 s.

**The cause** is that [the simulator now charges the event loop](../decisions/testing/simulated-event-loop.md), which takes those cores from the checks. With those prices at zero, the same code gives 55 s and fair service, and 53 and 52 s on two other seeds. Commit d7b9d78 gives 51 s, and 44 to 59 s on four other seeds. So the fault is not new: the simulator hid it.

**What was tried.** [Every other rule for backers](../decisions/capacity/reservations.md#the-backers-rule) was worse. All sixty first blocks are accepted before anything shows the shortage.

**The test** is `accepted_blocks_end_within_a_minute_with_too_little_cpu` in `sim/late_scenarios`. Its limits, seed and load are unchanged.
`accepted_blocks_end_within_a_minute_if_the_event_loop_is_free` is the test as it was, and must pass.

**Since [the one credit](../decisions/capacity/one-credit.md)** the longest wait is 54 to 57 s, by the commit. The test still fails, because two chains' first blocks end after the last block is due, so they count as not served. On one commit none did, and it passed.

**On 1cc2ade6** the longest wait is 59.3 s, and three chains count as not served. So the 60 s have no margin.
