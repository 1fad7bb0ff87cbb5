# Bug 194: The guide's founding steps failed for founders who are different users

**Fixed.**

**How it showed.** Four founders with four user ids followed `docs/operating.md` in its order. Each `attend` ended with "Permission denied".

**The cause.** The plan's folder takes over the permissions that the shared folder has when the plan is made. The guide gave its `chmod 1777` three steps later.

**The fix.** The guide makes the folder with that mode first. The program does not choose the mode itself, since only the founders know who should be let in.

**The test.** `the_guide_makes_a_folder_that_founders_can_share` in `cli/tests/ceremony.rs` runs the guide's own line.

**What it cost.** Nothing.

**Who found it.** A tester of the operator's tools, on real processes.
