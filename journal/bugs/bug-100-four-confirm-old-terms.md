# Bug 100: four validators could confirm a gateway's old terms and tip

**Fixed.**

**How it showed.** A tester of the clients found it on real processes, with 4 of 13 validators that lied or were cut off. A post got 403 after `chain resume` had ended, or 200 for a sibling of a block that was final everywhere.

**The cause.** A look at the chain asks four validators, at any size, and a third and one only if those have news. The fix of [bug 52](bug-52-gateway-old-terms.md) let such a look decide a post.

**The fix.** A new block is signed or refused only by a look that a third and one have answered, and that began after the post arrived. A post makes its own, while its body comes in, and takes a later one that ends first.
A refusal is also [confirmed by a quorum](bug-62-stale-no.md#at-the-gateway). The looks between posts are as cheap as before.

The tester also saw, by reading, that looks which end out of order could take the included tip back, and so allow a sibling of an included block. A look that a later one has overtaken is now ignored.

**The tests.** `four_validators_cannot_make_it_sign_a_sibling_of_a_final_block` in `gateway/tests/gateway/old_terms.rs` failed before. `gateway/src/ledger/tests.rs` has the overtaken look, and fails without that check.

**The cost.** Among 600, each post makes 201 small requests in place of four, 48 at a time. That is about five round trips, and more with silent validators. Sixty chains add about three requests a second at each validator.
These figures are computed. Up to 12 validators nothing changes.
