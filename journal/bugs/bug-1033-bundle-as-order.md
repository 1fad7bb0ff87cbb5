# Bug 1033: A worker read a producer's bundle as its next order

**Fixed.** The test of other systems' reports at 17f47d9e found it. Under a limit on address space, validators logged "Not all bytes read", since a worker had answered twice.

**The cause.** A worker whose program could not start answered with a fault, and left the bundle unread. It then parsed the bundle as an order, which could have named native code.

**The fix.** A worker exits after a fault, and after compiling. Its parent ended it in both cases anyway, so this costs nothing.

**The test** is `a_bundle_is_never_read_as_an_order` in `crates/cli/tests/workers`.
