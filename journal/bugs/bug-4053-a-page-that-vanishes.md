# Bug 4053: anybody could take over the Solidity verifier

**Fixed.** An outside tester of the bridge found it. **Verifiers that were deployed from version 4 are unsafe,** and cannot be mended.

**How it showed.** A stranger called `follow` after a change of validators, with a page of the true keys. Its constructor had ordered its own deletion, which takes effect when the transaction ends. The stranger then made other keys at the same address, proved a made-up block, and minted 10²⁴ coins.

**The cause.** `Keys.sol` took code that begins with a zero for code that cannot change. That holds for the code, and not for what its constructor did. Each proof reads the pages again.

**The fix.** The verifier makes each page itself, in `makePage`, and a roll may name no other. Its constructor only returns the keys, and `makePage` refuses code that could run. Pinning each page's hash would still have let a stranger disable the verifier.
The only other thing that it reads twice is the epoch's table, which it has always made itself.

**The cost.** Deploying among 600 takes 39.7 million gas, and took about 39. A proof costs the same. Programs that use `Bridge` need no change.

**The tests,** in `forgeries.test.mjs`: `begin` and `follow` refuse the true keys on a stranger's page, and on another verifier's. "A page that could run" is now refused when it is made, and no longer when it is used.
