# Bug 1840: An alert advised the copy that destroys an archive's blocks

**Fixed.** The test of the operator's tools at 57e10ceb found it.

`LatticeGatewayArchiveHasGaps` still said to copy another archive over this one, which is bug 1004. It now names the folder `import`.
Every other alert's advice was read too. `LatticeGatewayBlockFailed` said that a block will never be final, but it also counts dropped ones. It now says to compare with the final tip.

**The test** is the last check of the case `late_archive`. It costs nothing.
