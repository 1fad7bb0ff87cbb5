# Bug 164: questions about the height kept a starved relay chain starved

**Fixed.** It was the largest cause of the 182 s in [bug 45](bug-45-too-little-cpu.md#six-hundred-overloaded).

**How it showed.** In `six-hundred-overloaded` at ffa1c23, one validator's counters had 15,350 `AskHeight` and `Height` among about 24,000 messages after 90 s.

**Who found it.** A developer, by reading those counters during the drill.

**The cause.** [Bug 19](bug-19-stale-and-ready.md)'s fix has a validator ask everybody for their height once its state may be half of `stall_ms` old, and again each quarter of it until it has reached the heights that they named.
A slow relay chain gives all validators that doubt at once, and keeps them from reaching those heights. One round among 600 is 720,000 messages, which took the CPU that the relay chain lacked. So it stayed slow, and they asked again.
Repair's one question at a start was repeated in the same way.

**The fix.** A validator whose event loop runs late *spares* its peers, if the quorum is 32 or more. It asks for its own sake only once it is no longer current. It repeats an open question after half of `stall_ms`,
or after all of it if a quorum has answered. What counts as current is unchanged, so no answer can be staler than before. A slow relay chain alone does not set it off, since liars can cause that.

**Tests.** `starved_validators_do_not_all_keep_asking_each_other_while_the_relay_chain_is_slow` in `sim/freshness` has 49 validators ask five times each in a minute without the fix, and less than once with it.
Three tests in `freshness/tests.rs` hold each of the rules. On real processes the drill's longest wait from acceptance was 78 s with this fix alone.

**The cost.** A starved validator of a large network whose clock is wrong no longer asks ahead. So it answers reads with 503 for a round trip and a relay block or two in each `stall_ms`.
If its question is lost, it and its readers wait twice as long for the next, and four times as long if liars made up the quorum that answered.

**Not chosen.** A pause that grows with the network's size would also hold back the one question that makes a validator current after an outage.

**Since then** the questions go [to leaders only](../decisions/reads/current-reads.md), and the sparing is gone.
