# Bug 1501: `chunks_missing` was 0 without the inherited proofs

**Fixed.** The test of the disks found it.

**How it showed.** After the old epoch had retired, the validators could not call each other's API. Their disks were replaced in turn, each once the last said 0, and an idle chain's proof was gone for good.

**The cause.** Inherited proofs and evidence come over HTTP, and nothing counted or logged those that had not come. The pause between tries also grew to an hour.

**The fix.** Each counts from when it is due until it is on disk, or a quorum lack it too. That denial is asked for again, since peers may get it later. While any is missing, the pause is 30 s at most, and the log says so.

**The test** is a step of the case `idle_routes`, which failed before. Its last step sees the count reach 0 when nobody has proof or evidence.

**The cost.** Validators that cannot call each other's API stay above 0.
