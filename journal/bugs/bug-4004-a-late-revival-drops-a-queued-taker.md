# Bug 4004: a revival after over a day drops queued blocks that take a message

**Fixed.** An outside tester of the operator's tools found it.

**How it showed.** Three blocks got 200, and the first took a message. The network then stood still for 25 hours, and was revived. All three were `dropped`. After 23 hours all became final.

**The cause.** A letter's proof from the last epoch counts for one day from the successor's opening, and a revival opens at the time of the stop.

**The fix.** A gateway now prepares such a post again, [as after any outage](bug-4003-an-outage-drops-a-timed-block.md). The case `taker_after_a_days_stop` shows it.

**A queue from version 3 or earlier** cannot be prepared again. So in the revival of such an epoch, the blocks of that one queue may take its letters at any time. The day is there so that retired keys forge nothing, and a revived epoch's keys are its successor's. To count the day from the chains' arrival would have needed that time in every gateway.

The tests of this part are `only_an_old_queue_may_still_take_the_stopped_epochs_letters_after_a_day`, and in the long tier the case `version_3_taker_after_a_days_stop`.
