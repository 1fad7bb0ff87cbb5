# Bug 40: slow answers counted as overload

**Fixed.**

## How it showed

With a third lying and every hint lost, the longest wait grew with the length of the load: 57 s after 60 s, and 121 s after 150 s. The workers were idle.

## Cause

A small bundle is asked for whole, from each of its two backers in turn. The time-out for that is learnt from the backers' own answers, so liars could raise it to 4 s.
Checks of 10 ms then took 8 s. A check that is owed for 2 s counts as overload, so backers applied the admission window, which held honest chains below their rate.

## The fix

- A checker counts on one backer for a third of a team's time at most, which is 0.7 s. A late bundle is still taken.
- The time spent waiting for backers does not count towards the 2 s.

The wait for chunks still counts, since it is the only sign of a full link. Liars have less hold on it: its time-out follows the quickest third of all holders' answers, and a late holder is asked last from then on.

## Tests

- `silent_backers_are_soon_passed_over_and_the_wait_for_them_is_no_sign_of_overload`.
- `cargo test --release -p lattice-sim --test lost_hints -- --ignored` is the first case, and now stays within 60 s.

One old test changed. In `a_check_that_is_owed_for_longer_than_a_team_waits_means_overload` the check spent its 2 s waiting for backers, which is this bug.
Now they say at once that they lack the bundle, and it waits for chunks. Its times and its assertion are the same.

## Cost

On a path where a whole bundle takes over 0.7 s, it is also asked of the second backer, and then as chunks. That can triple the bytes for a bundle of up to 400 KiB at 600 validators.

## The second reading

It held, by reading. Only the time up to the last backer's turn is excused, which is 1.4 s at most, so a full link still shows. A holder that delays its chunk is passed over at the time-out, and asked last from then on.
The changed test keeps its times and its assertion, and `lost_hints` is unchanged.

**Who found it.** The review of commit 5a09828.
