---
summary: "A mended forger's next vote replaced the one that a bare quorum needed."
---

# Bug 601: A vote that was set aside could be overwritten

**Fixed.** It could cost a bare quorum a view.

**How it showed.** `a_vote_that_was_set_aside_is_used_without_being_sent_again` failed once idle leaders proposed at once in a hurry.

**The cause.** Votes of known forgers were taken back from the list of each peer's newest votes. If the forger had gone on to the next view, the needed vote was gone.

**The fix.** They are kept by view, for the five nearest views.
