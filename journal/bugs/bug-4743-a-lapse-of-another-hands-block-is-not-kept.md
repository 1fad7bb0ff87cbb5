# Bug 4743: a gateway keeps the proof of a lapse only for a block that it delivers

**Fixed.** A tester of the fix of [4640](bug-4640-a-revival-made-a-lapsed-block-final.md) found it on real processes.

**How it showed.** A block from `lattice submit` lapsed, and the gateway told its team so. The validators' disks went back to before the lapse, `migrate prove` found nothing in the gateway's directory, and the revival made the block final.

**The cause.** The proof was written only when the core asked for it, and not when a reader did.

**The fix.** A read of such a block's status or ruling writes the proof before it is answered. Since any reader can now bring one, an older proof never replaces a later one, and none is written twice.

**It costs** the status of a lapsed block a read of its ruling. If validators do not give that just then, the status is still answered.

**The test** is `a_lapse_that_a_reader_is_told_of_is_kept_whoever_made_the_block`.
