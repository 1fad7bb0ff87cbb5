---
round: 2
topic: "Closing the holes"
summary: "Every format has a version, and another version is refused and never taken for damage."
---

# Telling another version from damage

## The problem

No format had a version. A record of votes that could not be decoded was read as a lost one, so the
validator fenced itself without a word. A review added one byte to two records of four, as a careless
release would, and the log stopped for good. An undecodable snapshot became the genesis, and every
fatal error advised emptying the data directory, which has the same effect when a third obey.

The opposite mistake was there too. One flipped bit in a segment's first byte stopped the start. Our
tests flip every bit of the simulated disk, but that disk has no file headers, so they never met it.

## Where a stored version goes

These were weighed on paper, and only the last was built.

| option | what decided it |
|---|---|
| A byte before each value | Found only when a value is read, perhaps days after the start. Verdicts have no value: their key is the record |
| One file in the data directory | It misses a folder that was restored from another release, and needs its own defence against damage |
| **The version field in the runtime's file header** | Chosen. It costs nothing for each record, has a checksum, and every file is opened at the start |

JSON documents have a `version` member, which is read before the rest because another version may have
any shape. Letters need none, since each is signed for a plan that has one.

A version helps only if somebody raises it. So a record of votes or a snapshot that is intact but
undecodable also stops the start, and the golden vectors fail when any pinned bytes change.

## What it does not do

There are no migrations, and validators of two versions cannot talk, so an upgrade that changes a format
is a new network for now. A damaged file header costs the whole segment, up to 128 MiB of chunks to
repair, because the runtime will not open the file at all. A header layout from a future runtime looks
like damage and not like a version; that is logged, but it would fence, so check it when the runtime's
pinned version is raised.

## A slow network that a lucky seed had hidden

The version changed every genesis hash, and with it the leaders' order in the log's tests. Then
`a_network_far_slower_than_the_time_outs_still_moves_and_then_recovers_its_speed` failed. The cause was
older: every finalization reset the lengthened time-outs, so on a network that was still slow, five views
failed before each one that succeeded. An entry that missed that one view waited for a second round.

Now a finalization resets them only if it came within an ordinary time-out of the last notarization.
Over 16 seeds, with 13 validators and a delay of two time-outs, an entry after the first took 31 to 76
time-outs before, and three seeds broke the test's limit of 60. It now takes 10 or 11 in all of them.

Four unit tests also relied on the draw that one genesis hash happened to give. They now build the
situation that they need, with `Net::include_drawn` or by picking backers who have left the group.

## Damage is not another version

This holds for version 4. Checksums tell the two apart. A validator restores damaged or missing data from its peers. Its record of votes is kept in two files, so it is fenced only if both are damaged.
A record that cannot be read at all makes the start wait. One that passes its checksum and cannot be decoded was written by other software, so the validator does not start.
A file of untaken messages has its version in the byte after its checksum.

A validator that computes another root than a relay block states logs both, and counts it in `lattice_log_root_mismatches_total`. If a quorum finalizes that block, the validator stops.
