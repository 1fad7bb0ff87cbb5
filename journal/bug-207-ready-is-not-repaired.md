---
summary: "The guide's advice on restoring backups lost every block since the backup."
---

# Bug 207: The guide's advice on restoring backups lost every newer block

**Fixed.**

**How it showed.** `docs/operating.md` said to restore one validator at a time, and to wait for `/readyz`. A tester did so with four. Each was ready after a second, and afterwards none of 100 final bundles could be rebuilt.

**The cause.** `/readyz` says that a validator votes, and nothing of repair. Every other row of that table names `chunks_missing`. Waiting for that kept all 100.

**The fix.** The row names `chunks_missing`, and the text on `/readyz` says that ready does not mean repaired. The same row called one disk "enough", which is true only of the relay chain and the proofs.

**Not chosen.** Making `/readyz` wait for repair would take a validator that answers rightly out of service, for up to 18 hours.

**The test.** `the_guide_has_operators_wait_for_repair_between_two_disks` in `cli/tests/moving.rs` failed before. It checks the guide's words.

**What it cost.** Nothing.

**Who found it.** A tester of the operator's tools, on real processes.
