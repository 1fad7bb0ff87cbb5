# Bug 4760: after a very short outage, a running gateway may show restored validators no seal

**Open, and not tried.** The landing check found it on d9f6499e, in the case `all_restored`, having passed with the same code just before. That was too late to check a fix in full.

**How it showed.** All four validators were killed, put back to their backups, and started 53 ms later. They voted, and made a sibling of a final block final. The running gateway halted them only 0.7 s after their start, when a client's read showed it the contradiction. It should have done so [before any block](bug-2381-all-restored.md).

| the case | this code: failures, of runs | 38ec8e39 |
|---|---|---|
| As it is, 48 at a time on 16 cores | 0 of 48 | 0 of 48 |
| Two validators are killed 20 ms after the others, 40 at a time | 0 of 40 | 0 of 40 |
| 5 ms after them, after a pause of 6 to 10 s at random, 30 at a time | 1 of 60 | 2 of 60 |

**The cause,** by reading, which the last row supports. A poll fails when the first validator dies, and `show_seals` in `gateway/src/rollback.rs` shows the seal at once. Validators that have not died yet confirm it, which clears the break. `note_break` ignores further breaks while that is under way.
If all are back before the next poll, no poll fails again, and nothing shows the seal.

**To try.** Show a confirmed seal once more after `SHOW_PAUSE`, and take a failure of that for a new break.

**No test shows it reliably.** One needs a stand-in that confirms a seal, and is restored at once. Until the fix, `all_restored` can fail a landing check by chance.
