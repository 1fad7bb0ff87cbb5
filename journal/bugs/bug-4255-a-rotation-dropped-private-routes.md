# Bug 4255: a rotation dropped the private routes to that validator

**Fixed.** An outside tester of the operator's tools found it. Three operators reached the fourth only through `[peers]`, and lost it when it took a new key.

**The cause.** A route followed the key that its index has in `genesis.json`.

**The fix.** If that key has no seat, the route leads to whoever has its address. A rotation keeps the address, over any number of epochs, whereas a genesis's `was` reaches back only one. It costs nothing.

**What remains.** A newcomer, or a validator that has both moved and rotated, can have no route while `genesis.json` is older than that.

The test is `a_private_route_follows_a_new_key_and_a_move`.
