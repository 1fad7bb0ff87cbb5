# Bug 4071: an Ethereum follower 200 ms from its gateway never keeps up

**Fixed.** A tester of the Ethereum node under faults found it, at four blocks a second.

**The cause.** Each block took one round trip for its proof, and one for its bundle.

**The fix.** A node that is three blocks behind reads a page of the history, verifies its last proof, and fetches eight bundles at once.

**The cost.** Up to eight bundles in memory. A far follower lags by a second or two.

**The test** is `gateways::one_proof_vouches_for_many_pages_and_for_no_others`, whose gateway gives no proof but the last.
