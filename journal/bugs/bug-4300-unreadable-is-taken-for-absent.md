# Bug 4300: a gateway takes a file that it cannot read for a damaged one, or for none

**Fixed.** An outside reviewer of the design found three such places by reading. Nobody has shown them on real processes.

| file | what happened | what happens now |
|---|---|---|
| A queued block, with the copy of its record | It was deleted once its number was final, and not archived. | It is read again, and goes only if it is damaged or [validators make up for it](bug-4220-a-bad-sector-in-the-queue.md). |
| `proven` | The seal that exposes restored validators was forgotten, and written over. | The start waits for it, and logs why. |
| A later epoch's `genesis` | The gateway began in an earlier epoch, whose validators may be gone. | The start fails and names the file, unless an import mends it. |

**It costs** availability: a lasting bad sector in either of the last two needs an operator, who removes the file. The file `locations` is still passed over, since it holds only hints.

**The tests** are `a_file_that_a_start_could_not_read_is_kept_and_read_again`, and the two in `gateway/src/sealed.rs`.
