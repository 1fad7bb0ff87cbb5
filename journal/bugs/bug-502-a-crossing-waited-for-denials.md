# Bug 502: a block could not cross until the earlier epochs had denied it

**Fixed.** It was never released. In a drill with two changes on a busy machine, blocks waited 98 s, until both earlier epochs had retired. With the default retention that could have been days.

A lapsed block must not cross under a new id, so the library asked for its ruling first. Nearly always there is none. That denial went through every earlier epoch
in turn, and each asked its own validators, all within the first one's 4 s.

The bars cross with their chain, so the new epoch knows them. The library now asks a third and one of it, at `/v1/change/barred`.

A plain read of an unknown block still goes that long way, and gets 503 if it is too slow.
That is what is promised: a block is denied only if every epoch that still serves denies it, and the answer is 503 while one is silent. An id does not tell its epoch.
A later epoch could deny it alone only if it inherited every id of the last two days, and still not for a block that was stored and never included, which no relay chain records.
Gateways and commands ask each epoch themselves, with a time of its own.
