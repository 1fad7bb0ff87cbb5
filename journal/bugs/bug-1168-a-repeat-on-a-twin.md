# Bug 1168: a repeat on a twin's old id was called untaken

**Fixed.** The test of the clients at d3265877 found it.

**How it showed.** In an outage, the repeat of a queued post got 503 if its `parent` had become final under another id.

**The cause.** The gateway looked for children of the id as it was named.

**The fix.** A parent that may be the final tip's twin may have a child, so the answer is 500, which claims nothing.

**The test.** `a_repeat_on_a_twins_old_id_is_not_called_untaken` failed before.

**The cost.** A first post on such a parent also gets 500 in an outage, where it got 503.
