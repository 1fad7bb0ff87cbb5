# Bug 4036: `rules?hash=` gave another module with 200

**Fixed.** An outside tester of the core found it. After an upgrade, validators answered the old hash, or any made-up one, with the new module. A gateway gave a 503 that no retry could end. The library checks the hash, so only other clients were misled.

**The cause.** The route used the lookup of the state machine, which falls back on the terms for the block's number.

**The fix.** The route gives the rules with that hash or none: 409 `wrong-rules`, or `stale` if the request names a final block. It costs nothing.

**The test** is the case `rules_go_by_their_hash`.
