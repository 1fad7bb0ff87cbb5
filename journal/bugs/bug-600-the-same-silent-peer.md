---
summary: "A validator that was catching up waited ever longer for the same silent peer."
---

# Bug 600: Catching up asked the same silent peer again and again

**Fixed.** It cost only time.

**How it showed.** `a_liar_cannot_have_a_snapshot_replaced_while_it_is_fetched` got no snapshot in 400 s under one genesis hash, and again after an unrelated change.

**The cause,** found by reading. Each request drew its peer anew, and the wait doubles with every four failures. In that test the silent liar is drawn up to every other time, and three honest tries are needed on the slow link.

**The fix,** in `consensus/src/import/catch_up.rs`. A peer that has let a request run out is not asked again before all others have. The failing case then passed. `a_silent_peer_is_not_asked_again_before_all_others` guards it.

`coming_leaders_that_freeze_together_cost_one_time_out_each` had failed under the same hash. It passed on 24 other seeds, with and without a hurry, so its cause is not known.
It allows 300 ms beyond four deadlines, which one repeated vote uses up if the frozen leaders are also a view's collectors. With a hurry, the last two of them cost less than a deadline.
