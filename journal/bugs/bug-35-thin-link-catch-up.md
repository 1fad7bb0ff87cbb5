# Bug 35: a validator on a thin link did not catch up

**Fixed.**

## How it showed

With a state of 3 MB and a link of 15 or 20 Mbit/s, a validator that had been down for two minutes
stayed some 770 heights behind, and was not synced after 180 s.

## Cause

One count of failures both chose between a snapshot and blocks, and set the time for an answer. After
four late pieces the time doubled, but the same step turned to blocks, and 16 blocks that came set the count to zero.
So no piece of 1 MiB ever got more than 533 ms. Large runs of blocks had the same fault: each success
made the wait too short again.

## The fix

In `import/catch_up.rs`, a success no longer undoes what was learned about the link.

- Tries at a snapshot are counted apart, until one comes or the validator is near the tip. That count
  also sets how large a snapshot is believed.
- A run of blocks gets at least twice as long as the last good one took.

## Tests

- `blocks_that_come_in_time_do_not_shorten_the_wait_for_a_snapshot` and
  `after_blocks_that_came_slowly_the_next_get_longer`. Both fail without the fix.
- `cargo test -p lattice-sim --test distant_catch_up -- --ignored` is the first case. It now takes 7 s at 15 Mbit/s, and 5 s at 20.

## Cost

A liar that sends genuine blocks at the last moment doubles the wait for the next peer, up to the old
limit of 17 s. The first quick answer undoes that. A link on which a MiB takes over 17 s still gets no snapshot.

## The second reading

It held, by reading. Liars can lengthen the waits only up to the old limit, and the counts return to zero near the tip.

**Who found it.** The review of commit 5a09828.
