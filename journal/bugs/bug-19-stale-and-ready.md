# Bug 19: A validator that was cut off stayed "ready", and called a final block not final

**Fixed.**

**How it showed.** All clocks were ten minutes fast at the start, and were then corrected. A validator that was cut off for 40 s
still gave 200 on `/readyz`, `lag_s: 0`, and "not final yet" for a block that had long been final.

**The cause.** Its only measure of age was the wall clock less relay time, which is zero while relay time is ahead. The same measure
made every validator call itself stale for a minute after a forward step of the clocks (part of bug 43).

**The fix** is `validator/src/freshness.rs`. Hand-ins now go by the monotonic time since the last new final block. That is not
enough for reads, since old blocks that are fed slowly come as often as new ones. So a state is also current only if one of these holds:

- Both clocks say so. Relay time is within 12 s of the wall clock, and has kept pace with both clocks since the start or a quorum's
  last word. One block counts for 4 s at most, since a longer step may be a jump of the others' clocks.
- A quorum said so within 12 s. The validator asks everybody, with a nonce, for the highest block that they have voted to finalize, and
  has reached the heights that a quorum named. Any quorum that finalized more shares an honest member with that one.

A validator that has restarted does not know what it voted for, so it answers only after its next vote.
A validator asks once the doubt has reached 6 s, so a sound validator stays ready. A read that takes time must find it ready before and after.

**Tests.** `sim/tests/freshness.rs` has the cut, the slow feed and the forward step. `freshness/tests.rs` has 199 liars among 600, answers that are held back,
a jump of relay time and a suspended machine. On real processes the validator that is cut off now answers 503 to both requests, and a block
that is due 1.5 s after a forward step is final 1.6 s after it, in place of 62 s.

**The cost.** Two new messages, `AskHeight` and `Height`. While the clocks are in doubt, each validator sends and gets one for each peer every
6 s, or every 3 s while no quorum answers. With right clocks none is sent, except after a slow start or long views. After a stall of over 12 s or a step of the clock,
reads wait a round trip and up to one more relay block. In doubt, reads need a quorum that answers, as the relay chain needs one that votes.

**Not chosen.** Asking all the time costs 240,000 messages a second in a network of 600. Our own signature in a certificate proves nothing about its age,
since a liar can add a late vote to an old sum.

## The second reading

**Broken, and fixed.** The pace was kept by the monotonic clock alone, which stops in a suspended machine. With relay time a day ahead, a machine that had slept
for half a day woke up ready, and stayed so on the blocks that had waited for it. The pace is now kept by both clocks.
`time_in_a_suspended_machine_counts_although_relay_time_is_further_ahead` fails without that. It costs one more question after a forward step while relay time is ahead.

**Held, by reading.** Liars who vote but withhold `Height` change nothing while a quorum of honest validators is up. With fewer up they can keep reads
at 503, but then they could stop the relay chain too. Hand-ins never wait for `Height`. Without a question, a state can be older than 12 s by what
relay time gained on true time: up to 4 s for the block after an answer, and for each block of a run of hostile leaders just after most clocks have jumped.
A machine that is frozen together with both its clocks cannot tell until one of them is put right.

`search.rs` only gained the two new messages in its list of those that are needed, and is as strict as before.

**Who found it.** The review of commit 5a09828.
