# Bug 2845: Replacing disks by the guide could lose a closed epoch's bundles

**Fixed.** No release had it. A reading of the guide found it.

**The causes.** Under `lattice run`, `chunks_missing` was the live epoch's alone, which is whole long before a closed one. And a service that had lost its whole home took its seat only in the live epoch, so it never got a closed one's chunks back.

**The fix.** It takes its seat in every epoch that still serves. `/v1/status` adds up all epochs, and counts one that does not answer or has no validator yet. A rotated key stays in its file until its last epoch has ended.

**The test** is the case `every_home_is_lost_in_turn`.
