# Bug 1666: Under overload, the repair of a saved block waits up to 55 s longer

**Open,** and by design, since it breaks no promise. The list of known bugs at 17f47d9e named it as a possible loss.

Only a validator that is not in the block's certificate waits. The two thirds that signed hold the block meanwhile, which is what "saved" means. The chunk counts in `chunks_missing` throughout, and a disk that has lost data does not put off what the records name.

`a_block_that_was_saved_without_this_validator_waits_during_an_overload_but_not_for_ever` and `what_the_records_name_at_a_start_waits_during_an_overload_unless_data_was_lost` show that. Without the wait, an outage's backlog [delays the checks](bug-38-thin-links.md).
