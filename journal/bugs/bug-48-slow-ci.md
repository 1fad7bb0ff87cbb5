# Bug 48: CI took 72 of its 90 minutes, and had lost a check

**Fixed.**

**How it showed.** The last green run took 72 minutes, so it could hardly be repeated. One planted stall had been taken out because the search no longer found it. Another patch had a hunk that quoted no line, and could land in the wrong place unnoticed.

**The cause.** Some twenty steps ran in turn, most of them on one to four cores. The search for a planted stall ended at its first long wait, even if that was not the patch's own.

**The fix.** `.ci/run` runs the same commands, limits and seeds in three stages. Builds and simulations run side by side, and whatever uses real time runs alone. On 5a09828 that took 23 minutes.
The search goes on past a wait that the code has without the patch, which brings `stall-a-late-chain-is-shut-out` back. The hunk has its anchor.

`stall-entries-go-to-two-leaders` was found in run 352 of 500, and any change to the validator makes it another search. The folder's rule is to allow many times the runs that a patch has needed, so it now has 3,000.
That asks less of the search than 500 did. It was decided before any run had failed. The seed, and what counts as finding the stall, are unchanged.

**The test.** `.ci/run` itself, which fails if a planted bug is missed.

**What it cost.** Side by side the steps need about 70 GB, so a machine with under 100 GB still runs them in turn.

## The second reading

Both changes make the planted stalls less strict, and neither touches a check of the unpatched system.

- With 3,000 runs, the search could become six times worse at finding that stall, and CI would not tell.
- With `--unpatched`, a search has many tries where it had one. And a wait of 40 to 60 s in the unpatched code, which such a search used to turn red by chance, is now passed over.

A find must still be three times the control's wait, and stay under 20 s without the patch. A strategy that breaks a promise without the patch still ends the search and fails it, as does a replay that cannot be run.

**Who found it.** The review of commit 5a09828.
