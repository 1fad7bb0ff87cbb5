# Bug 4320: a stream whose client took nothing could hold up other readers

**Fixed.** A developer found it by reading, in the search for the kind of [bug 4044](bug-4044-readers-deadlock-an-archive.md). It was shown only in a unit test.

An answer's body is not polled while its socket is full. If the last thing sent was a stage or a keep-alive, a read of the next proof or of the schedule was under way, and stood still. At a gateway it kept its turn at that shared question, so all other readers of that block waited until the client hung up.

**The fix.** A task polls those reads, and begins the next only when the last event has been taken. It costs one or two tasks for each stream.

**The test** is `a_stream_whose_client_takes_nothing_keeps_no_turn`.
