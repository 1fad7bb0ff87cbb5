# Bug 1502: no mailbox was repaired once all validators had moved

**Fixed.** The test of the disks found it.

The client that copies mailboxes knew only the genesis's addresses, and asked for moves only there. It is now given the relay chain's locations before it asks.
The test is the end of the case `restart_after_moves`.
