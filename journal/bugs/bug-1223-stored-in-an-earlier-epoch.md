# Bug 1223: A new disk did not take up what an earlier epoch had stored

**Fixed.** [The page on changing validators](../decisions/epochs-and-versions/changing-validators.md) listed it as not built, and the list of known bugs at 17f47d9e named it. The case `stored_before_a_change` then showed it on real processes.

**How it showed.** A gateway lost its disk with stored blocks that were not yet included, and the validators changed. The blocks never became final, and the next post would have taken the first one's place.

**The cause.** A start asked only the present epoch which blocks it holds.

**The fix** is `gateway/src/recover/earlier.rs`. A start also asks each earlier epoch that still serves. It fetches the blocks that lead to the final tip and that its ledger does not know, and makes their twins. These then count as held, so they are run and queued before anything new is signed. A parent that became final as a twin is found by its bundle.

**The options.** To wait for an earlier epoch's quorum without a limit would stop every gateway for two days once that epoch is switched off early. An old block cannot race a new one, since only its twin can be included, and it was never called saved. So the lists get 3 s, and the bundles 15 s. [Bug 1627](bug-1627-a-slow-earlier-epoch.md) changed both limits.

**What it cost.** For two days after a change, each start and each crossing asks the old validators for one list each. If they are silent, it takes up to 3 s longer.
