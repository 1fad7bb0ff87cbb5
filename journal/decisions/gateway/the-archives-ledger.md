# The archive's ledger, and when a block is gone

The filler, an import, a source, the checker and readers all changed the archive's sets of numbers, and two had a reset of their own. That gave [false losses](../../bugs/bug-4011-the-filler-and-an-import-race.md) and [false denials](../../bugs/bug-4026-410-while-copying.md).

## One owner

These were argued, and only the last was built.

| option | verdict |
|---|---|
| One task that does all reading and writing | No race is left, but an import of hours would stop the filler |
| Derive the losses from the files each time | A follower of an old chain would look at millions of names in each pass |
| **A ledger with private sets, to which all report** | Chosen |

It has two rules. A block that is here wins over a miss, in whatever order they are reported. And a miss counts only if no files have come from elsewhere since its look began. Giving up is one function, which applies both.

## Here, not yet known, or gone

A client gets the validators' denial only if the archive lacks the block *after* that denial, and cannot get it: no import or backup is unread, the filler has given it up, and the source, if there is one, has denied it too.

A read by id does not know the block's number.

| option | verdict |
|---|---|
| 503 while any number is open | A busy chain always has one, so an unknown id would never be denied |
| Leave out the numbers that are young | It needs a clock, and is wrong after a pause |
| **Wait up to 2 s until all that is final now is decided** | Chosen. An archive that keeps up needs less |

Only a follower with a source waits so. Without one, no block that the validators deny can still come.
