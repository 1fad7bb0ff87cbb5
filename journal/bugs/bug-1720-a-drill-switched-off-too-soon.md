# Bug 1720: A drill blamed honest validators when an epoch retired

**Fixed.** The fault was the drill's. `a_drill_changes_its_validators…` showed it once on crowded cores: "validator 3 showed a relay block that is not the log's".

**The cause.** The drill switches a closed epoch off once it has served its time. Its ledger follows the relay chain a little behind its inspector. If the inspector had just seen a higher block, nobody was left to give the ledger that one.

**The same place had a second fault,** which the test of the operator's tools at 17f47d9e reported: honest validators that exited with 0 were said to have stopped by themselves. By reading, the drill switched nothing off once its audit had begun, so in a long audit they retired, as they should.

**The fix.** The inspector stops first, and the ledger catches up before the validators are switched off. That now happens during the audit too. Validators stay for at least a minute more, so any exit of their own is too early, and still fails the drill. No rule of the audit changed.

**The evidence.** We held the ledger up for 3 s whenever it had caught up, among seven validators with a retention of 10 s. The old order gave that very message in one run of six, and the new one in none of nine. So few runs show the cause, and only the order of the steps shows the cure. The second fault was not reproduced.

**A wrong try.** A pause of 1.5 s after every block never let the ledger reach the retirement.
