# Bug 504: After a change of validators, a wiped gateway could give no answer for an old id

**Fixed.** It was never released. On 82ec27c9, a gateway with an empty disk was asked about each id that its team had been given before two changes. For one it gave no definite answer in three minutes. Every bundle had become final once, and no answer was false.

**The cause,** by reading. To tell whether the final block was its twin, the gateway fetched the *old* block's bundle. A block that was being spread when its epoch closed has too few holders to be rebuilt. With one of that epoch's four validators gone, nobody could deny it either, so the answer stayed 503.

**The fix.** Twins have the same bundle, so the gateway fetches that of the final block, which is owed, and compares it with the old header.

**The test.** `a_fifth_validator_joins_a_lost_key_is_replaced_and_one_leaves_while_a_chain_goes_on` is back in the landing check, unchanged. It meets a half-spread block only by luck. Its first run after the fix found [bug 660](bug-660-received-with-a-final-twin.md).
