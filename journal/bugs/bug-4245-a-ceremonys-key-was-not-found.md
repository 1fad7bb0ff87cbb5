# Bug 4245: after a ceremony, the backup did not give the seat back

**Fixed.** An outside tester of the operator's tools found it. The operator put back the key that the ceremony had written, and the service said that the home lacked its share.

**The cause.** The service found that key only through `ceremony.json`, which no backup has.

**The fix.** It reads every key in `ceremonies`, for its share and for its seed. That costs a look at one folder.

The case is `a_ceremonys_key_gives_the_seat_back`, in the long tier.
