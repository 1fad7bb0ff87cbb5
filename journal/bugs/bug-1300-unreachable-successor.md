# Bug 1300: A change completed although clients could not reach the new validators

**Fixed.** [A new user's test](../reviews/hand-over-new-user.md) found it. Without a proxy for the new ports, the old epoch closed for good and all posts got 503.

The new epoch is ready once its validators reach each other, which says nothing of their public URLs.

**The fix.** A new validator passes the signal on only once all answer it at their URLs, but for the allowed absences. Otherwise it logs the URL, and the adoption lapses with nothing changed.
The relay chain's rules are the same, so a liar or a validator of 17f47d9e can still pass the signal on. Nor can validators see a firewall that lets only them through.

**The test** is `an_epoch_closes_only_once_clients_can_reach_the_next`. **The cost** is a request to each validator from each that sends the signal, at most every 5 s. If no validator can call its own URL, the change needs `--absent 1`.
