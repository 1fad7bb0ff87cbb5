# Bug 746: A list that was cut at 4,096 chunks still denies what it leaves out

**Open.** It was found by reading, and has no test.

Since the fix of bug 641, a peer's list of chunks without a record counts as a denial of every other block. With a full third lying, a flood at one honest holder can push a stored block off its list.
A new disk then gives that block up. It must be a block that has neither been included nor got a held record, so no client has heard `saved` of it. A full list should deny nothing.
