# Bug 2871: a chain's terms could begin at its final block

**Fixed.** No release had it. It failed `thirds::chains::tips_that_no_third_agrees_on_are_still_true_and_recent` in 4 runs of 11, and so probably the last stage's landing check.

A read raises a chain's final tip to the newest one that the client has proven. It left `schedule` as it was, so the terms in force began at a block that was already final. They now begin after it, as the relay chain would tell them.

**The test** is `the_terms_in_force_begin_after_a_tip_that_is_newer_than_the_look`.
