# Bug 1221: A command's output could replace a key or a ledger

**Fixed.** The test of messages and payments at 17f47d9e suspected it by reading. `lattice-payments rules cy.key` then destroyed that key.

**The cause.** `rules`, `transfer --out` and `prove --out` wrote wherever they were told. So did `lattice fetch --out`, `submit --proof`, and the reports of drills and audits.

**The options.** To refuse every file that exists would break scripts that write one name again and again. To refuse private files would do so under a umask of 077.

**The fix.** All of them write through `lattice_files::write_output`, which looks at what the file holds. It refuses a ledger, which ends in its own checksum, and a private file in either form of key. `transfer` and `submit` check before they make a block.

**The test.** The case `slips` tries five commands on five such files, and fails without the fix.

**What it cost.** A command reads the file that it replaces. A private file of 64 hex digits counts as a key, even if it is a bundle.
