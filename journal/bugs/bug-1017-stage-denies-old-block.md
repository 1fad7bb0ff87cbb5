# Bug 1017: After a change, the stage of a final block is denied

**Fixed.** The test of the operator's tools at 17f47d9e found it. New validators gave 410 at `/v1/blocks/{id}/stage` for a block that had just become final, and 200 for its proof.

**The cause.** Only this read did not turn to the earlier epoch.

**The fix.** It now answers with that epoch's ruling, unless the request says `alone=true`. Nothing else was tried. It costs a question to the old validators for each block that is unknown.

**The test** is in `crates/cli/tests/carry_over/changes/team.rs`, which asks for the stages of blocks after two changes.
