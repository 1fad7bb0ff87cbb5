# Bug 1540: a second `change join` deleted the running validator's genesis

**Fixed.** The test of the operator's tools found it.

A `join` that waits for endorsements holds no port, so a second one waited beside it. At the adoption one founded the validator, and the other removed its genesis as a lapsed one's.
Nothing showed until the next restart.

`join` now locks its home before it writes there, and a second run is refused at once without withdrawing anything. So an operator must stop the first before it raises `--absent`.
The test is `a_second_join_in_one_home_is_refused_and_leaves_the_first_alone`.
