# Bug 742: a retiring validator deleted whatever else was in its folder

**Fixed.** It was found by reading, and was never released.

A retiring validator emptied its data directory. But the service file lets a validator write only to `/var/lib/lattice`, which is that directory.
So `lattice change join --data /var/lib/lattice` is the natural command, and it puts the next epoch's data inside the old one's.
Every operator who did that would have lost the live chunks and the record of votes, all in the same hour.

It now deletes only the names that a validator writes. It also keeps the mark of its owner, and checks that first, so a validator of another epoch is refused there and does not exit as if it had retired.

To refuse nested folders would have left a key file or a gateway's archive there unprotected.

The test of a whole retirement puts the next epoch's data inside the old one's. It also fails if a new store is left out of the list.
