# Bug 1010: An old epoch was lost when its validators moved

**Fixed.** The test of the operator's tools at 17f47d9e found it. Each operator moved its old validator in turn. The new validators and the gateway then gave 503 to 20 reads of 20 for an old block.

A client looked for movers only after a failure, asked only their own epoch, and kept the answer only in memory.

**The fix.** While the old epoch serves, each new validator asks it and its own peers for the signed locations every 2 s. It keeps them in `earlier-locations.json`, and gives them at `/v1/change/locations?earlier=true`.
A client of an earlier epoch asks the next epoch too. A validator of 17f47d9e answers with its own epoch's moves, whose signatures do not verify there.

**The test** is `old_blocks_are_served_after_all_of_their_validators_have_moved`. **The cost** is three small requests a second from each validator, for 48 hours.
