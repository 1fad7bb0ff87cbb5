# Bug 4601: the Ethereum node hung up on a request that was too large

**Fixed.** A loop of the landing check's tests on crowded cores found it, in one of two runs of `limits.test.mjs`.

**How it showed.** A client sent 6 MiB, and then a small request. In place of an answer it got "other side closed".

**The cause.** The node answered 413 after 5 MiB, and closed the connection with the rest unread. Its answer did not say so. A client that is still sending can then lose the refusal, and one that has read it sends its next request into the closed connection.

**The fix.** The node reads and drops up to 64 MiB of such a request, and its refusal has `Connection: close`. Validators and gateways already read on before they close.

**The cost.** A refused request can take the node 64 MiB of reading, not 5. It still holds at most 5.

**The test** is "a request that is too large is heard out" in `limits.test.mjs`. It sends 60 MiB before it reads, and failed each time before.
