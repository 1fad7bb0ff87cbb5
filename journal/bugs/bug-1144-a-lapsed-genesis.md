# Bug 1144: A gateway waits for an epoch that lapsed

**Fixed.** The second test of the operator's tools at 17f47d9e found it. A gateway that is given the genesis of a change that lapses does not follow the true successor.

In its one run it still gave 503 after 70 s. `through_epochs` waits only for the given epoch.

**The fix.** Until its epoch is known to have taken over, a gateway also asks the epoch before. If that has closed for another genesis, the gateway follows that one, on a used or an empty disk and after a restart.
It takes the old quorum's signature for that, since a retired epoch's URLs may be anybody's.

**The test** is `a_gateway_with_the_genesis_of_a_lapsed_change_follows_the_true_successor`. It showed that the first try did not restart, since a start compared epochs by number. **The cost** is a few requests at each start.
