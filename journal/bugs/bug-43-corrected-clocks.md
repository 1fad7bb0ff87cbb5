# Bug 43: a corrected or slow clock stalled the network

**Fixed.**

## How it showed in the relay chain

With a bare quorum, one validator's clock was behind for five seconds and was then put right. Nothing was final for 61 s.
One clock that stayed 3 s slow stalled a bare quorum for 26 s after a short outage, and one 15 s slow for 273 s.

## Cause

A validator whose clock is behind voted only for a block that was no further past its parent than the *present view* had
lasted. After any skipped view, honest blocks are further. And a step back was believed at once, while the step that
corrected it was doubted for a minute.

## The fix

- A validator also reckons relay time from its last four final blocks and its monotonic clock (`import/relay_clock.rs`), and votes
  for any block up to that time. A block is final only after its time was accepted, so this cannot make relay time outrun the clocks.
- A machine that was suspended, or that started with its clock behind, has nothing to reckon from. So once nothing has been
  final for 10 s, a doubted jump counts for votes. It still does not count for the validator's own proposals.

We did not believe at once a return to an earlier offset. Unless that memory expires, every later jump forward that is smaller is believed too.

## Tests

Three in `tests/consensus/corrected_clock.rs` fail without the fix. `one_slow_clock_does_not_stop_a_bare_quorum` is the review's test
that had been left out of the tree, with its limit of 10 s.

## Cost

- If most clocks jump ahead *and* nothing is final for 10 s, a hostile leader can take relay time along before the minute is over.
- When relay time is ahead of the clocks, a hostile leader can take back what the clocks gained in the last four blocks.

### The second reading of the relay chain's part

It held, by reading. Each reading of the relay clock starts from a block after its time was accepted, so hostile leaders can keep a lead but not add to it.
The first cost is wider than it says: liars count towards "most clocks", and an honest leader that *started* during the jump proposes the same time as a hostile one.

## A validator that starts during a stall, with a clock that stays behind

It has seen no block in time, so it could not tell its slow clock from a leader's fast one. It refused every honest block, and a bare quorum stalled until its own turn.

It now asks everybody the time (`import/peers_clocks.rs`), when a block is too early and either nothing has been final for 10 s or a third and one of the leaders have been too early.
For 10 s it then votes by the time that a third and one have reached. One of those is honest, so liars cannot move it ahead. Each peer tells only its own clock, so no lead is handed round.

`a_bare_quorum_goes_on_although_one_of_it_starts_with_a_clock_that_stays_slow` failed before. Our first try asked only in a stall, and
`a_bare_quorum_goes_on_although_a_third_starts_with_slow_clocks` broke it: the slow validators' own blocks were final, so there was no stall, and relay time stayed ten minutes behind.

The cost is two new messages, `WantTime` and `Time`. In a stall, a hostile leader can make everybody ask everybody, once in 10 s. A clock that is ahead counts among the faulty third:
with a full third of liars besides, it can take relay time along.

## A forward step made every validator call itself stale

All clocks were 20 s slow, and were stepped to the right time. The relay chain went on, but for 62 s every validator refused blocks. The relay chain
doubts a jump for a minute, while the age of its newest block was judged by the raw clock.

Hand-ins now go by the monotonic time since the last new final block, and reads by [a quorum's word](bug-19-stale-and-ready.md) while the clocks disagree. So a step of up to an hour
stops no hand-in, and stops reads for a round trip and up to one relay block. A test in `sim/tests/freshness.rs` takes three steps in a row, and fails without the fix.
On real processes, a block that is due 1.5 s after the step is final 1.6 s after it.

### The second reading of the forward step

A step of over an hour still held every block up until relay time followed, a minute later. Hand-ins were taken, but a holder whose clock was that far past relay time
signed for no chunk, since it might have slept through a period. It now signs if a quorum has shown, within an hour by both its clocks, that its state is current.
`a_forward_step_of_hours_holds_up_no_block` failed before. `a_holder_signs_for_no_chunk_while_relay_time_is_hours_behind_its_clock` now loses the quorum's answers, and asserts the same.

**Who found it.** The review of commit 5a09828.
