# Bug 1803: An epoch without its receipt never retired

**Fixed.** The test of the core at 57e10ceb found it. Nothing was lost.

**How it showed.** Half of the old validators were down from the closing until two days later. All four then ran on for good.

**The cause.** The new epoch stops sending its receipt once the old one's data has had its life, and retirement counted from that receipt.

**The fix.** [A discharge](bug-1546-an-old-epoch-cannot-call.md) now does as well. It comes within about an hour, and they end an hour later. Until then `change status` says that they must run on.

**The test** is the case `no_receipt`, which failed before.
