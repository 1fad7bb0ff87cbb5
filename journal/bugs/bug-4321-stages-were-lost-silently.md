# Bug 4321: a slow reader of `stages=true` lost events without notice

**Fixed.** A reviewer of the design found it by reading.

Gateways and validators keep a bounded backlog of stages for each stream. A reader who fell further behind had the oldest left out, and the stream went on. No final block was ever missed.

**The fix.** Such a stream now ends, after a comment that says why. A client that comes back knows that stages are not replayed. That reconnection is the cost.

**The test** is `a_stream_that_has_missed_a_stage_ends_and_says_so`.
