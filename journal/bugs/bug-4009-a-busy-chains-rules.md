# Bug 4009: a follower of a busy chain never got its rules

**Fixed.** An outside tester of the clients found it. A follower 200 ms away ran through four upgrades and kept only the last rules. The others were gone for good.

**The cause.** It asked for the rules of the next block, with their hash. That block was final when the request arrived, so validators said `stale`, although they had rules with that hash.

**The fix.** A hash alone decides, at validators, gateways and archives. Each module is also fetched by itself, so that an old one which nobody has holds up no new one, and scheduled ones are asked for again within 4 s.

Validators still forget rules once their last block is final. So a follower that is down from one upgrade to the next needs a source or an import for the rules between.

**The test** is the case `rules_go_by_their_hash`.
