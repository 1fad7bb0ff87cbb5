# Bug 1627: A new disk gave up an earlier epoch's blocks after 15 s

**Fixed.** A review of the gateway's fixes found it by reading. The limit of [bug 1223](bug-1223-stored-in-an-earlier-epoch.md) was for all blocks together, and one failed request gave a block up too. The next post took its place.

**The fix.** A listed block holds its place like one of the present epoch: until it is rebuilt, denied, posted again or forced. It no longer needs its parent to be here at the start.

An epoch's lists were still given up after 10 s, since a silent epoch looks like one that is switched off. They are now waited for until that epoch has retired, or `--force-block` is given.

Alone, that would stop every gateway that restarts within two days of a change while the old validators are down. But a closed epoch gets no more blocks.
So a gateway that has read the lists, or has crossed with nothing left to rebuild, writes the mark `whole-before-HASH` beside its queue. With that it waits 10 s, as before.

**The tests** are the cases `slow_earlier_epoch` and `silent_earlier_epoch`, which failed before.

**The cost.** While over a third of an earlier epoch are silent, a gateway without that mark takes no post.
