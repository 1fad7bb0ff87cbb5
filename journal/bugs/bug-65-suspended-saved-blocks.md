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

## A saved block whose parent was slower

A tester found it on real processes. A child gets one try before its parent has a certificate, so it was saved while the parent's upload was still on its way. Then the chain was suspended.
No backer held the parent, so it was refused, and the child stayed `saved` until the chain resumed.

A backer now also takes a block that one of its [held headers](bug-13-gateway-lost-disk.md) names as its parent. That block's chunks are then held, which lets in its own parent.
The id was fixed when the child was signed, so no new block gets in this way. A restarted backer first reads its headers back (`Handle::recall_held`), which delays a suspended chain's first hand-in.

The second test in `sim/tests/suspension.rs` has two missing ancestors, and failed before. Their siblings and the saved block's child are still refused.
The tester's case holds, also if every validator is restarted after the suspension. The restart has no test in CI.
