# Bug 4039: `migrate gateway` lost the token

**Fixed.** With default settings, a team's programs got 401 after an upgrade.

An outside tester of the operator's tools found it in dbfcd1be, in three runs of three. The command did not copy the file `token`, so the new gateway drew another.

**The fix** was already in the work that followed that commit: the file is copied, at no cost.

**The test** is `a_gateways_queue_crosses_and_a_damaged_block_keeps_its_place`.
