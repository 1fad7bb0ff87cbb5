# Bug 1961: Inherited proofs that a start could not read were forgotten

**Fixed.** It was found by reading, as the mistake of bug 130 in another place.

**How it showed.** Four validators could not read `inherited.json` at their start. All denied the proof to their peers, and none served it once the file could be read.

**The cause.** A failed read passed for an empty file, and was never tried again.

**The fix.** Until the file has been read, the validator denies nothing, and replaces it only if it has everything from elsewhere. One bad proof no longer costs the others in the file.

**The test** is the case `unread_heirlooms`, which failed before.

**The cost.** If the file is unreadable for good and nobody else has one of its proofs, the operator must remove it. The log names it.
