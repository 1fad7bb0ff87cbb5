# Bug 65: A suspended chain's saved blocks did not become final

**Fixed.**

**How it showed.** A tester of the clients found it on real processes. A chain was suspended while 14 saved blocks waited for its rate. With an interval of 20 s and no fault,
ten were still `saved` after three minutes. After a restart of everything, 13 never moved.

**The cause.** A saved certificate lives in memory, and lapses after one or two minutes. Only another hand-in renews it, and backers refused all hand-ins of a suspended chain.

**The fix.** A backer takes a suspended chain's block if it holds a chunk of it, and the relay chain may still include its number (`State::admit_held`).
It also offers such a block to the relay chain again when it falls due. A block that it has never seen is refused as before.

**The test.** `sim/tests/suspension.rs` lets a certificate lapse, suspends the chain, and hands in the saved block and a new one. The tester's cases hold.

**The cost.** Holders still take a suspended chain's chunks up to the same number, since a renewal may need those who missed them. So one lying validator can make a new block look held,
where it took two lying backers before. The relay chain still includes nothing beyond 16 blocks after the one that was final at the suspension.
A renewal needs two backers that hold a chunk. Chunks go to every validator that is up, so the honest members of a group normally all do.
