# Bug 4600: a case asked a validator once, before it had caught up

**Fixed.** The landing check found it, and refused a submission for it. The test was wrong, and the product right.

**How it showed.** `revived_from_backups` raised `KeyError: 'suspended'`. It started four revived validators, waited for a new final block, and asked the fourth about a chain.

**The cause.** Three of four make a block final, so the fourth may still be starting. We asked it every 3 ms from its start, in six runs. It refused the connection, then gave 503 `not-synced`, and then the right 200, from 0.3 to 0.7 s before the block's proof came. It never denied the chain.

**The fix** is `testing/promises/patience.py`, which waits through no answer, 429 and 503, and through nothing else. We read every landing and calm case for the same mistake, and found it in two shared steps:

- The audit after a revival demands each block at the first asking. It now begins once each server says `synced`.
- A change of validators ended with the old epoch's receipt, which needs only a quorum of the new one. It now ends once all say `synced`.

**The cost** is none, unless a server is late.

**The test** is the case itself, with the new option `--shaken`, which starts some servers late. It failed in 2 of 12 such runs. [The loops](../measurements/loops-of-real-time-tests.md) have the later runs.
