# Bug 504: After a change of validators, a wiped gateway may give no answer for an old id

**Open.** On 82ec27c9, a gateway with an empty disk was asked about each id that its team had been given before two changes. For one it gave no definite answer in three minutes. Every bundle had become final once, and no answer was false.

**The likely cause,** by reading alone. The block was being spread when its epoch closed, so too few hold it to rebuild it. One of that epoch's four validators was gone for good, so nobody could show that either. Without the bundle a twin cannot be ruled in or out, and the answer stays 503.

**The test.** `a_fifth_validator_joins_a_lost_key_is_replaced_and_one_leaves_while_a_chain_goes_on` failed so once, and has passed before. It is otherwise unchanged, but it has moved from the landing check to the long tier until this is fixed. The tutorial's test still changes validators in the landing check.
