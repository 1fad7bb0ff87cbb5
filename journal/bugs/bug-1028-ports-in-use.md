# Bug 1028: A plan gave out the ports of an epoch that still ran

**Fixed.** The test of the operator's tools at 17f47d9e found it. An operator left and returned with its card, or a third change came within 49 hours. `join` failed only after the adoption, and advised stopping the program at that port, which held old bundles.

`Following::new` counted only the present epoch's places as taken.

**The fix.** The plan asks each earlier epoch for its addresses, and takes a card's next free turn or refuses. It goes by who answers and not by time, since validators linger for an hour. `join` tries its ports before it endorses.

**The tests** are `a_plan_gives_out_no_port_of_an_epoch_that_still_runs` and `a_join_that_cannot_start_its_validator_leaves_no_endorsement`. **The cost** is some seconds of planning if a retired epoch's hosts are silent.
