# Bug 2872: a read could name no backers while a third of the validators answered

**Fixed.** It failed `thirds::lagging::old_tips_terms_and_stages_are_given_only_to_a_poll` once in 11 runs.

A chain's backers are the word of four validators, out of 24 that are drawn. If only a third of a large network answers, one draw in 50 has too few of them, and the read gave an empty list.
The client now draws up to three times, as long as somebody has answered, if only that it lags. Drawing 64 at once was tried first, and opened too many sockets in an outage.

**The test** is `backers_are_found_although_only_a_third_answer`, which reads 300 times.
