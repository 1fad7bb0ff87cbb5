# Bug 245: `lattice verify` called a server's error a proof of version 0

**Fixed.** It advised a release of that version, which never existed.

**The cause.** Any JSON object without `version` counted as version 0, for a genesis, a card and a key too.

**The fix.** Such a file goes on to its parser. `verify` quotes a problem document, and says when its input is empty, as after `curl --fail`.

**The test.** `what_is_no_proof_is_called_what_it_is`.
