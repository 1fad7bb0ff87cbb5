# Bug 1601: a valid block that overruns its time loses its place

**Fixed in part.** A block that keeps its time no longer lapses for want of compiled code. One that really overruns still loses its place, by choice, so `a_lapsed_block_that_was_valid_can_still_become_final` is expected to fail.

A block that two thirds have run for twice its declared time has no verdict yet, and its fuel may last a quarter of an hour. Within the minute there are three things to do with it:

| option | what it breaks |
|---|---|
| Finalize it | It may be invalid. |
| Leave it pending | The 60 s, at any producer's will. |
| Drop it | Its place. |

So no rule keeps all three, and dropping loses least: the bundle stays for a day beyond the trial, and can be posted again with more time.
Taking the block back once it is cleared was weighed too. But its producer has been told that it never becomes final, and may have sent its contents again.

## Honest blocks

An interpreted run counted a 16th of its time, and made any block late after 40 s. There were four ways for a validator to lack the code, none of them the block's doing:

| cause | now |
|---|---|
| The code came after the run had used a third of its fuel's time, and was not taken | A run changes over whenever it comes |
| Another chain with the same rules had a block on which that code overran, and it was thrown away | Only that run gives it up |
| Native code was given up after 1.5 ns for each fuel, even within the block's declared time | It gets at least three times the block's time |
| The compiler was busy, or the machine cannot compile | Interpreted time makes no block late, until a full attempt of 30 s has failed and the toy has compiled just after |

Backers still go by the old measure, since declining loses nothing. **The cost** is that a slow block under rules that nobody can compile is pending longer the first time, by up to two attempts of 30 s for each such module in the compiler's queue (calculated). Only its own chain waits.

The tests are `a_run_whose_code_comes_late_changes_over…`, `native_code_that_is_far_slower…` and the simulated `an_honest_block_does_not_lapse_because_validators_lack_its_code`. The third cause has none.
