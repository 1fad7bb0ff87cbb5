# Bug 11: damage to the last write of both files made a validator sign two blocks in one view

**Fixed in part.** Zeros, a cut, bad sectors and a flipped bit in each file are told from a torn write. No layout can tell all damage, and what is left is an old disk, as in bug 12.

## How it showed

A leader proposed, the power failed everywhere, and the end of both files of its record was zeroed or cut off. It started unfenced and proposed another block.

## The cause

The record was appended to a growing file. A power cut during such a write leaves zeros or a short file, and so does the damage. No reading can tell them apart,
and calling both damage would fence a whole network after a power cut.

## The fix

The register no longer uses the segment store (`store/src/register.rs`, `twins.rs`). Each of its two files is made at its full length, filled with a blank
byte that is not zero, and synced. Records overwrite the blanks in turn, and each states the file's length. The second file holds the same bytes scrambled.

A torn write leaves each byte as written or blank, so the files agree wherever neither is blank. Zeros in both never agree, and bytes that are cut off or unreadable
count as zeros. This needs no promise that a sector is written whole, and the simulated disk still tears at any byte. Damage to one file is now mended, and does not fence.

When the files are full, and at each start, a new pair is written and the old one removed. That also cures the disk's half of bug 33: old copies went after 512 writes, whatever
their size, and took 307 MiB after three hours of skipped views. Now a file has 64 KiB, or four times the record if that is more.

`put_twice`, `open_for_one` and their guesses about a bad tail are gone.

## Tests

`sim/durability votes::`, `store/register`, and `consensus skipped::` (long). These old tests knew the old layout, and were replaced:

- `store/one_key` (four tests), `store/faults a_power_cut_and_a_flipped_bit_never_quietly_undo_a_double_put` and the one test of `store/register`. Each case is now in `store/register`, against
  the register itself, with more harms: from every byte on, and every pair of seven kinds.
- `sim/durability votes::` finds the start of the record by its new header. The damage and the checks are the same.
- `consensus/restarts a_damaged_record_never_stops_a_validator_for_good` needed 40 random flips to fence at least once in six rounds, and they are now mended. It keeps them, and has six more
  rounds with a bad sector in both files, each of which must fence.
- `consensus/formats` lengthens the record through `Register`. `store/store` expects layout 2.

## What it cost

The format changed (layout 2). A vote still takes one sync's time. About every 60 writes two files are made and two removed, which costs some syncs of their folders.

## What failed on the way, and what is left

Writing the two files one after the other is simpler, and proves more. It was not built, because it doubles the syncs in a row of every view, which
`a_block_is_synced_while_its_votes_travel` forbids.

At first, damage passed for a torn write if, at each damaged byte, one of the files looked blank. For one random flipped bit in each copy, that was about once in 16,000 times.
It could even undo many writes, if it hit an earlier record. The reader now does three more things, with the same layout and still one sync:

- It puts the two files together, taking each byte from one that is not blank. That mends blanks in different places.
- It reports a whole record that lies behind one that is not, since only the last write can be torn.
- If the files differ in up to twelve bytes, it tries every choice between them, and if in one, every value of it. After a torn write each byte that is not blank is right.
  So a record with a good checksum that turns up in this way proves damage.

No flipped bit in each file undoes a write any more: `no_flipped_bit_in_each_file_undoes_a_write` tries every pair, on values that are chosen to look blank. That test, the two beside it in `twins.rs`
and `flips_in_two_bytes_that_look_blank_are_reported` failed before. The cost is a false fence after at most one in a million of the power cuts that tear both files within twelve bytes of each other.

**No layout can tell all damage from a power cut, with any number of syncs.** Take the disk just before the last sync of a write. A power cut can leave it so, and must fence nobody, or a blackout
would stop the network for good. Damage that puts the bytes of that sync back leaves the same disk. If the value can be read from it, take the sync before, and so on to the first, before which it cannot.
A second sync only raises the number of bytes that must be put back.

What still passes here must hit the last write of both files, and make each damaged byte look blank in one of them or the same in both. It must also either hit the same byte in both files,
or over twelve bytes. Blanks in the same byte of both are exactly a torn write. The other cases are not always so, but need such a coincidence too. In all of them the validator is on a disk that is one write old,
so what it may still contradict is what [bug 12](bug-12-old-disks.md) leaves. `a_blank_in_the_same_byte_of_both_files_is_reported` shows it, and is expected to fail.

A power cut during the very first write, in `lattice init`, reads as damage. That command has then written no configuration, so the validator cannot start. Empty its data directory, and run it again.

## The second reading

Two things broke, and both are fixed, with tests in `store/register`.

- **The matching bit flipped in both copies passed for a torn write,** which the old layout reported. The scrambling now turns one bit into three. The second file's golden vector changed.
- **With one folder lost, a power cut or a full disk during the next start fenced the validator.** The new, still empty file was the only one in its folder, so its generation
  counted. The missing file is now made first, empty.

No plain power cut or kill was found that reads as damage, at any step of a write, a change of files or a start. That assumes that a disk which loses power leaves each byte old or
new. A full disk gives an error, at a write and at a start, and after making room the last value is there (`a_full_disk_is_an_error_and_no_damage`). A start now needs room for a new pair of files.

The replaced tests are as strict, with one exception. The double put's last case, one bit in each copy, had no successor. It has now, and it found the first break.
`a_damaged_record_never_stops_a_validator_for_good` needs six fences where it needed one. The simulated disk now refuses an overwrite while it is over its capacity,
which keeps `a_disk_that_fails_stops_the_validator_before_another_vote_leaves` unchanged: a vote no longer lengthens a file.

**Who found it.** The review of commit 5a09828.
