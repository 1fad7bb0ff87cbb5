# Bug 2983: the Ethereum module is rebuilt differently in another folder

**Open.** So `ethereum/check module`, which is in the long tier, fails. It gives no wrong answer, but nobody can confirm the committed module from its source by comparing bytes.

Rebuilt from cba5358c, the module has the same length, the same lengths of sections, and the same 1,214 lengths of functions, in another order. Only a comment of its source has changed since it was committed.

The likely cause is that `chains/rules-sdk` lies outside the Ethereum workspace. Cargo then hashes its absolute path into the names of symbols, which sets their order. That crate's hash does differ between two checkouts. A second build in another folder, which would confirm this, was not made.

The cure to try is for `build-module` to copy the sources into one workspace, so that every path is relative. That gives a new module, which needs all Ethereum tests again, and it was found after the code had closed.
