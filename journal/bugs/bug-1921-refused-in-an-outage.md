# Bug 1921: In an outage, a queued rival refused a body that might be final

**Fixed.** A review found by reading that `/prepare` takes no current look in an outage. Posts had the same fault.

**How it showed.** A gateway is cut off with a block in its queue, and a standby makes another body final in that place. Its repeat at the first gateway got 409 `wrong-parent`.

**The cause.** Only a post's refusals by the terms took a look first.

**The fix.** On both routes, `wrong-parent` and `wrong-mail` take one too, unless the parent has failed or has a final child. Without it, `/prepare` gives 503 and a post 500.

**The tests.** The case `prepare_in_an_outage` failed before. `in_an_outage_a_queued_rival_refuses_no_repeat` is for posts.

**The cost.** With `current=false`, a 409 takes a round trip.
