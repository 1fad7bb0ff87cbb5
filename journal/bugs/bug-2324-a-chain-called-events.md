# Bug 2324: A chain called `events` finalized nothing

**Fixed.** `a_healthy_network` found it, since one of its chains has that name. It was never released.

**The cause.** A validator took every path that ends in `/events` for a stream, and wrapped its body. Such a body is not signed, and clients had just begun to ignore unsigned answers.

**The fix.** A stream is known by its content type.
