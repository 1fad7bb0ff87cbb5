# Bug 25: Name lookups hung every validator's disk

**Fixed.**

**How it showed.** Four of 13 validators went down together with their name server. The other nine made no relay block for 192 s.

**The cause.** Tokio looks names up on the threads that also wait for the disk. A lookup cannot be cancelled and took 10 s, but the mesh gave up after 2 s and called again. So four names held
all 16 threads, and no record of votes was synced. The same 2 s also kept a validator with a slow resolver from ever connecting.

**The fix** is the crate `names`. A lookup has a thread of its own, and belongs to the peer's address and not to the call that began it. So a peer has one
at most, however often it makes us call. The time for connecting starts after the lookup. The last good address is kept, and is used if a lookup fails or takes over 0.5 s.

The client library had the same fault, by reading: each request to a silent name held one of the threads that a gateway needs for its disk. It now uses the
same lookups (`client/src/resolver.rs`, with its test).

**Tests.** Those in `names` and `mesh/peer.rs` script the name server: a silent name that is called 40 times, a lookup that outlasts the 2 s, and a resolver that fails.
On 13 real validators with a silent name server, there were 101 relay blocks in 90 s and no gap, as with names that resolve.

**The cost.** One thread for each peer whose name is being looked up. A peer that has moved may get one more call at its old address.

**What failed on the way.** A first try gave each call a thread. Liars who keep reconnecting cancel calls, and so left about 40 threads each.

## The second reading

It held, by reading. The client follows no redirect, so a liar cannot add hosts to its table. Only an experiment and an example call `sockets::connect`, which
makes a lookup for each call. The tests of `names` give the same result in every order of their threads. No old test was changed.

**Who found it.** The review of commit 5a09828.
