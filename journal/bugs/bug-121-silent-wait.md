# Bug 121: `chain limits` waited for two minutes without saying why

**Fixed.**

**How it showed.** It was reported as a lead, and reproduced on a devnet of six idle chains. The registrar lowered a costly chain's fuel from block 20 on, and then asked for a shorter interval, which fits the genesis's checkers
only once the old rules are gone. The command said "waiting for the log to take the order" for 120 s. Only then did it give the reason, behind "too few validators answered alike".

**The cause.** An update that final blocks could make room for is `busy` and not rejected, since whoever has seen it can still have it obeyed ([bug 55](bug-55-rejected-for-now.md)). The command kept the reason for its last message.
On an idle chain those blocks never come.

**The fix.** The command shows the reason as it waits: at once on a terminal, and otherwise every 5 s. The library passes it on as a validator's word, and no longer calls it a failure to agree.
The command still waits, because on a busy chain that succeeds. Limits that no block can make room for are rejected with their reason after 12 s, as before.

**The test.** `an_order_that_waits_for_blocks_says_why`, in `cli/tests/clients/exits.rs`. Its update waits for a place among the upgrades, which takes the same road.

**The cost.** None.

**Who found it.** A tester of the clients listed it as a lead, and a developer reproduced it.
