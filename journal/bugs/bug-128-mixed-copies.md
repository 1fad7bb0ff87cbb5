# Bug 128: an old copy of a segment in the middle of a log went unnoticed

**Fixed.**

**How it showed.** A tester stopped each of four validators in turn, and copied a backup over its data directory without emptying it.
Each validator then said that it lacked nothing. In the end 12 of 40 final blocks had no proof anywhere.

**The cause.** The segment that was open at the backup came back as a sound but shorter file, between newer ones. A segment under 1 MiB has no index file,
so nothing said how long it should be. The marks in the archive's newer segments went on vouching for the proofs that were cut off.

**The fix.** Each segment's first header now holds a *link*: a checksum of all the headers of the segment before it. An opening that finds no such headers there counts a hole,
so the archive checks its proofs, the chunks are not whole, and lost extensions are made up for. The link takes the place of a field that said nothing in a first header.

Two more mixes are covered. An index file is ignored if its last header is not the one in its segment. And if there is a hole, bounds that do not know the newest segment
are taken for an old copy, which cannot say how late a lost extension was ([bug 114](bug-114-lost-bounds.md)).

So a mix of two copies opens as a damaged store, or as one that once was. The second is an old disk, which [any start allows for](bug-67-an-unnoticed-old-disk.md).

**What we did not take.** A length in place of the checksum, or an index file for every segment, would pass a segment from a copy that went another way, as after an earlier restore.
Checking the archive when the validator is fenced would miss every mix that leaves the record of votes alone.

**The tests.** The three tests of `store/copies` open every mix of the files of two copies. All failed before.

**The cost.** No byte and no write. An opening computes two more checksums for each record, and reads one header of each indexed segment.
Segments from before this change have an empty link, which fits anything. The earlier software would take a link for damage.

An index file whose last record begins elsewhere was still believed, until [the last fix of bug 130](bug-130-failed-reads.md#several-faults-at-once).
