# Bug 1740: A gateway's remembered moves overrode a current genesis

**Fixed.** The test of the operator's fixes at 2f5c0929 found it. The fix of bug 761 had brought it.

All validators moved again while a gateway was stopped. An address in a genesis has no number, so any signed move replaced it, and the gateway called only dead ones.

**The fix.** At first it asked for moves at the addresses of its genesis before it read its file, which cost up to 2 s at a start. [The search](bug-1741-old-moves-replayed.md) has replaced that.

**The test** is the case `genesis_after_more_moves`.
