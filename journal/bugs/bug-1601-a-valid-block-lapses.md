# Bug 1601: a valid block that overruns its time loses its place

**Open.** The manual admitted it. `a_lapsed_block_that_was_valid_can_still_become_final` is expected to fail.

A block that two thirds have run for twice its declared time has no verdict yet, and its fuel may last a quarter of an hour. Within the minute there are three things to do with it:

| option | what it breaks |
|---|---|
| Finalize it | It may be invalid. |
| Leave it pending | The 60 s, at any producer's will. |
| Drop it | Its place. |

So no rule keeps all three, and dropping loses least: the bundle stays for a day beyond the trial, and can be posted again with more time.
Taking the block back once it is cleared was weighed too. But its producer has been told that it never becomes final, and may have sent its contents again.

An honest block can meet this only if half of the honest validators measure twice its time, as when they lack its compiled code. That is a matter of their clocks and not of the rule, and was not tried here.
