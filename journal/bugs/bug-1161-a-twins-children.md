# Bug 1161: a twin's children were called orphans

**Fixed.** The test of the clients at d3265877 found it.

**How it showed.** A gateway died with three blocks queued, and they were repeated at a standby with other rules or time. All three bundles became final. The first gateway called two of them `orphaned`, and deleted them without archiving them.

**The cause.** The fix of [1012](bug-1012-final-bundle-called-refused.md) made twins within one epoch, but asked for equal parents. A twin's child has another parent, and under other rules also another parent's head.

**The fix.** The same bundle at the same number is the same block, unless the gateway knows its parent to be dead. That was too wide ([1180](bug-1180-a-false-twin.md)). A block whose ancestor lost only to its own twin is `dropped`, which claims nothing and is archived. A dropped block is answered by its twin once that is final.

Signing the children again on the twin would spare the team its repeat. We did not, since their heads may have to be computed again under rules that the team has not seen.

**The test.** `the_children_of_a_twin_are_dropped_until_they_are_final_too` and `an_archive_has_its_own_bundles_under_their_twins_ids` failed before.

**The cost.** An orphan's end takes one more question for each queued ancestor.
