---
summary: "Validators that ran through a stall voted for its whole length before the votes from before it had lapsed."
---

# Bug 542: The clock counted a stall too early

**Fixed.** It was found by reading, and never seen in a run.

After a stall the clock waits for nine ticks. The wait was chosen once, when the next step first fell due. A paused process has by then seen the whole stall, and the simulator ages a network by pausing it.
A process that runs through the stall has seen none of it, so it did not wait. After a stall of a whole retention, a chunk could then go while its renewed certificate could still be included.

**The fix.** The wait begins anew for as long as a tick has stood for over a step of the clock, and for at least 30 s.
