# Bug 217: A default upgrade dropped an accepted block

**Fixed.** A header names its rules. `lattice chain upgrade` started the new ones after the included tip, so every block that a gateway had accepted, and that was not included yet, was dropped.

**The options.** All were argued, and only the last was built.

| option | what is wrong with it |
|---|---|
| Start 17 blocks after the final one, as `limits` does | A gateway queues 64. And an idle chain, as in the tutorial, would not get its new rules with its next block. |
| Start 65 blocks later | The second fault, only worse. |
| Watch the chain for a while, and leave room only if it moves | A post just before the order is still lost. |
| The gateway signs the block again | Its id changes, which the client already holds. |
| The producer makes the change | It adds a field to the state. |

**The fix.** An order that names no block schedules the new rules for the next one, and keeps the replaced ones as *outgoing*. A block may name those, up to 64 after the final one. Including it moves the new rules' start by one, so the schedule is exact for every included block, and checkers need know nothing of this. Naming later rules ends the earlier ones. An order with `--from` spares nothing from that block on, for an owner who must shut the old rules out.

Higher limits spare a queue in the same way. Lower ones still start after 16 blocks, since the registrar must be able to cut a hostile chain.

**Wrong guesses.** One set of outgoing rules seemed enough, but two upgrades can overtake one queued block, so four are kept. The first form also forgot them at the next order for limits, or with a distant `--from`, which a second reading found. Each now has the span of numbers for which it was valid. And a gateway confirms a backer's "invalid" by running the rules itself. It fetched them by number, so a bad block under outgoing rules would have held its queue for ever. `/rules` now takes the hash too.

**The tests.** `relay/tests/machine/outgoing.rs`, and `an_upgrade_drops_no_queued_block` on real processes.
