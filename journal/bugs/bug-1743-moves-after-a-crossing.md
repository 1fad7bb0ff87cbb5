# Bug 1743: A gateway that had crossed did not ask the old validators for moves

**Fixed.** The test of the operator's fixes at 2f5c0929 found it.

It was stopped while all new validators moved, and then gave 503, although the old ones knew the places. Only a client that had itself come from the last epoch asked there.

**The fix.** Every genesis names the last epoch's URLs, so [the search](bug-1741-old-moves-replayed.md) of every client asks there, and `Client::after` is gone.
That is not enough if the last epoch has moved too. So until a gateway has reached a third and one, it also follows its genesis file as a command does, and takes the moves that it finds.

**The tests** are the cases `moves_after_a_crossing` and `moves_after_two_crossings`. Both failed before. **The cost** is one survey at a start with an earlier epoch's genesis.
