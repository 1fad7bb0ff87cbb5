# Bug 93: two genesis files could have one hash

**Fixed.** The fix of [bug 41](bug-41-costly-blocks.md) caused it.

**How it showed.** A reader suspected it, and a test then built such a pair. One file has five validators and no chain. The other has four other validators, another registrar, another beacon's key and a chain. Both were loaded, with the same hash.
Their proofs of possession are false, so `lattice init` and `lattice verify` would have refused them. We found no way to make a twin of an honest genesis.

**The cause.** The hash leaves out `least_checkers` when it is 48, and nothing in the bytes says whether it is there. So the first four bytes of the registrar's key can be read as that field, and all that follows moves by four. A ceremony's plan is hashed in the same way.

**The fix.** Where one reading has the number of validators, the other has the last four bytes of the registrar's key. A genesis or a plan that states other than 48 checkers is now refused if those bytes are a number of up to 1,024.
So the bytes of any accepted file can be read in only one way.

**What we did not take.** Always hashing the field is simpler. But it changes the hash, and with it every leader and draw, of nearly every test network, whose seeds and recorded figures were chosen with the old one. Do it with the next version of the genesis, and delete `Params::check_beside`.

**The test.** `two_genesis_files_with_one_hash_are_not_both_accepted` in `protocol/genesis` failed before.

**The cost.** One registrar's key in four million is refused when the plan is made, and must be made anew. No hash changes.
