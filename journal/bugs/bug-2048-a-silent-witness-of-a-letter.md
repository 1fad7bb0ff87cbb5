# Bug 2048: One paused validator held the outbox up for 90 s

**Fixed.** The test of the operator's tools at a33eabe7 found it, in five of seven runs.

**The cause.** A letter is first asked of a few witnesses, each with the time for a whole transfer. If one said that it had expired, the search still waited for a silent one, although it believes no denial of so few.

**The fix.** The first such denial goes on to the search for the bundle, which confirms it among all. **The cost** is that a liar can have the bundle fetched, as it could with a false letter.

**The test** is the case `outbox_beside_a_paused_validator`, which failed before.
