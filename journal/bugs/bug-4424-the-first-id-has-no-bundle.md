# Bug 4424: a gateway calls a block final, and its bundle unknown

**Fixed.** The fix of [4003](bug-4003-an-outage-drops-a-timed-block.md) made it common, and its tester found it. For the first id of a block that was prepared again, the status said `final`, and `/bundle` gave 404 `unknown-block`.

**The cause.** The first envelope was gone, and the validators' denial of its id was passed on.

**The fix.** The answer is 410, and names the id that replaces it. We do not give that block's bundle, since a bundle must check against the id that was asked for. It costs the reader one more request.

**The test** is `the_bundle_of_a_replaced_block_is_never_unknown`.
