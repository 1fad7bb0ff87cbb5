# Bug 1742: A restored gateway called the validators before it recalled their moves

**Fixed.** The test of the operator's fixes at 2f5c0929 found it.

After a change and moves, a gateway with the first epoch's backup copied over it never answered, since `take_up` ran before `recall`.
Reading found a second cause behind that. A crossing asks about its blocks through a client of its own, which began again at the genesis's addresses.

**The fix.** The moves are recalled as soon as the client exists, and a crossing's client shares them. It costs nothing.

**The test** is the case `moves_after_a_restore`, which failed before. Its old validators have forgotten the new places, so only the gateway's file can help.
