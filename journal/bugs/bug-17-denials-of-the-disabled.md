# Bug 17: disabled validators counted as denying a block that they held

**Fixed.** This is the half that needs disabled validators. The half that needs a jump of the clocks went with bugs 1 and 2.

**How it showed.** Two of seven validators had been disabled, and mended long since. One disk was replaced. A block that four
validators held was then called "unknown", and repair gave it up and said "done".

**The cause.** `absence.rs` counted every disabled validator as a denial, whatever it said. That is sound only if all who were ever
disabled, today's liars and all who are under repair add up to a third. But a disabled validator still holds chunks (R9), and stays
disabled for good. A validator with an empty disk also denied blocks that it had signed for.

**The fix.** Only a denial that was sent counts, and only an inventory that was read. A validator that is starting, is fenced, or has
lost data answers "I lack it, and am not whole": the message `Lost`, or a `Found` with neither a record nor a denial. A client's
"unknown" or "expired" never rests on that answer.

Repair does count it, since two repairs would otherwise wait for each other over a block that nobody can rebuild. That is safe: if more than
n − `data_chunks` validators lack their chunks, for whatever reason, the rest cannot rebuild the block. And a disk is whole at the latest once
it has run for a chunk's life past the periods in which its old votes were good, if it lacks no block that it knows of by itself. So
validators that are gone for good cannot keep it from ever denying again.

**The tests.** `sim/tests/durability/disabled.rs`, of which three failed before. In the validator's library:
`a_validator_that_is_not_whole_answers_and_denies_nothing`, `the_word_of_those_who_are_not_whole_ends_a_repair_and_proves_nothing_to_a_client`
and `with_nobody_to_ask_a_disk_is_whole_once_all_that_it_lost_would_have_expired`.

**Old tests replaced.** `a_disabled_validator_counts_as_one_denial_whether_or_not_it_answers` asserted the bug. In its place,
`a_disabled_validator_counts_as_a_denial_only_if_it_sent_one` pins both sides of the same threshold. Three forged denials in
`sim/tests/repair.rs` and `early_expiry.rs` now set the flag that makes them denials, or they would have become harmless.
`clients_who_ask_for_blocks_that_do_not_exist_leave_lookups_for_repair` expected "unknown" from a wiped validator on its own word, before its repair. It now
holds the lookups that were served to the same range, and requires "unknown" of the last thousand.

**The cost.** One more kind of message. Disabled validators that stay silent can again delay "done" and "unknown", as any silent liar can.
While a third are silent or not whole, a block that was never saved gets "try again".

## The second reading

It held, by reading. The doubt was whether repair, which counts "I lack it, and am not whole", can give up a block that could be rebuilt. A validator that is starting
or not whole still looks in its index before it says so. So while `data_chunks` honest validators hold their chunks, too few others are left to end the search.

The replaced tests are as strict. The new test of a disabled validator pins both sides of the threshold. The forged denials, and those of the lookups' helper, would deny nothing without their
flag. The flood keeps its load and its range, and asks for 1,000 answers of "unknown" where it asked for 3,000, since the earlier ones were the bug.

**Who found it.** The review of commit 5a09828.
