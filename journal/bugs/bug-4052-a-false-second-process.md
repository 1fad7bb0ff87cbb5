# Bug 4052: a restarted validator takes itself for a second process

**Fixed.** An outside tester of the core found it. It took a tunnel that still delivered the dead process's bytes for over 8 s, while new connections were quick. The validator exited with "runs in two places".

**The cause.** A peer took any record on the old connection for the answer to its knock.

**The fix.** Only an empty record is an answer, as the protocol always had it. While other records arrive without one, the peer neither admits the caller nor tells it that its place is taken. It hangs up, and the caller tries again.

A nonce in the knock was the first idea. It changes the peer protocol, and to admit a caller whenever its echo is late would let a true second process in behind a full link.

**The cost.** A true second process whose first is over 4 s behind is kept out, and is not told why until that has caught up.

**The tests** are `data_without_an_answer_neither_frees_a_place_nor_shows_a_second_process`, and in the long tier the case `restart_behind_a_slow_tunnel`.
