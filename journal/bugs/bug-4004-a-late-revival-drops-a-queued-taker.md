# Bug 4004: a revival after over a day drops queued blocks that take a message

**Fixed in part.** An outside tester of the operator's tools found it.

**How it showed.** Three blocks got 200, and the first took a message. The network then stood still for 25 hours, and was revived. All three were `dropped`. After 23 hours all became final.

**The cause.** A letter's proof from the last epoch counts for one day from the successor's opening, and a revival opens at the time of the stop.

**The fix.** A gateway now prepares such a post again, [as after any outage](bug-4003-an-outage-drops-a-timed-block.md). The case `taker_after_a_days_stop` shows it.

**Still open** for the queue of a gateway that is moved from version 3 or earlier, which `version_3_taker_after_a_days_stop` shows. No fix was tried. Counting that day from the chains' arrival, in `letter_epochs`, should mend it, and changes a rule of the protocol.
