# Bug 4225: one bad sector in any file of `mail` keeps a gateway from starting

**Fixed.** An outside tester of the clients made reads of single files fail. Each start ended with that error, even for a cache, and a running gateway's outbox gave 503 for a letter that validators had.

**The cause.** Damage was passed over, and an error of the disk was passed up.

**The fix.** The gateway leaves such a file as it is, and asks the network. A file of sent letters may be their only copy, though, and a receiver skips what the outbox passes over. So the outbox tries that file again at each request, and passes over no untaken message while it cannot be read. Its 503 names the file.

**It costs** nothing on a sound disk.

**The tests** are the cases `bad_sectors_stop_no_gateway` and `unreadable_letter_is_not_passed_over`.
