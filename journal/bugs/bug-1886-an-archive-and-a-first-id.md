# Bug 1886: An archive calls a final id dropped

**Fixed.** The test of the gateway's fixes at 9adacbd8 found it. A block was dropped among five validators, and a standby made it final under its first id among four. Once its bundle had expired, the first gateway gave 410 for a proof that it has.

**The cause.** Reads map an id to its twin before they look in the archive, and [only a post ends that mapping](bug-1925-a-first-id-comes-back.md).
It takes no archive: a gateway without one said `not-final` of that id while it was the chain's final tip.

**The fix** is `Gateway::present_id`, for reads and parents alike. If the twin is neither queued nor final, it looks for the first id in the ledger, the archive and the network, and an id that is included stands for itself.
To look in the archive first would have left the gateway without one, and every post on that parent.

**The tests** are the cases `archived_under_its_first_id`, which writes the mapping itself, and `final_under_its_first_id`, which plays both changes. Both failed before.

**The cost.** An old id whose twin has ended or is forgotten takes a round trip more. While an earlier epoch is off that is 2 s, after which the twin answers for it as before.
