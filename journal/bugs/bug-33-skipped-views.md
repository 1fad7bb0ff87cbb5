# Bug 33: a long run of skipped views filled memory and disk

**Fixed.** This page is about skipped views only, and not about the disks that filled after a jump of the clocks.

## How it showed, and why

Liars who are needed for a quorum vote only to skip. After three hours of that, a validator had 307 MiB on disk, since each vote
wrote the whole record again and old copies stayed. By reading, Simplex also reserves about 0.5 MB a view for the votes of 600
validators. Only a new start of the engine frees that, and only notarized views brought one on.

## The fix

- The engine is started anew after 256 views of any kind without a finalization (`engine/bridge.rs`).
  `the_engine_is_renewed_in_a_run_of_skipped_views_and_the_relay_chain_recovers` counts the starts. We did not measure the memory.
- The record's new files, from bug 11, keep no pile of old copies. The first case,
  `cargo test -p lattice-consensus --test consensus skipped:: -- --ignored`, now has under 2 MiB on disk after three hours.

- The record itself grew by about 170 bytes for each skipped view, or 1.5 MB a day, and each vote rewrote all of it. It now holds 128 views at most.
  Older votes are dropped, and the validator never signs in their views again. Older nullifications move, 64 at a time, to a store that is only appended to (`engine/skipped.rs`).
  They are synced before the record that lacks them, and freed once a later view is final. `a_record_stays_short_through_a_day_of_skipped_views` failed before.
  `the_record_stays_short_in_a_run_of_skipped_views_and_a_blackout_loses_none_of_them` cuts the power everywhere after 300 skipped views.

## What cannot go

A proposal needs the nullification of every view since its parent, and a validator that was away must be shown each. If everybody dropped one, the relay chain would stop
for good. So they are kept, on disk and in Simplex's memory, for as long as the run lasts. Such a run has views of 10 s, so at 600 validators that is about 1.2 MB a day on disk, written once.
It needs liars who are part of every quorum, for all that time.

## Cost

Every 256 skipped views, the view under way begins its deadline again. Every 64, one vote waits for a second sync. There is a new folder, `log-skipped`.

## The second reading

A validator that restarts with 256 skipped views in its record renews its engine as soon as its peers have answered. That lost the certificates in their answers,
and a liar could use it to stop the relay chain for good. [Bug 12](bug-12-old-disks.md#the-second-reading) has the fix and the test.

**Who found it.** The review of commit 5a09828.
