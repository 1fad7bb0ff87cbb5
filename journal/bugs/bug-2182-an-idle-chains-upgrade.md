# Bug 2182: An idle chain's upgrade can wait without end

**Fixed in part.** The review of the promises at a33eabe7 found that P264 had been reworded to fit the system.

**How it shows.** Under version 3, upgrades with no block between fill a chain's quota with outgoing modules. The next one waits for a block, where version 2 promised a minute at most.

**The cause** is the fix of [bug 303](bug-303-a-fifth-upgrade.md). After the minute, the upgrade dropped the queue of a gateway that was cut off.

**Why the fix stays.** The relay chain cannot tell that gateway from an idle one, and a loss is worse than a wait. The owner can end the wait with `--from`. Nothing was built.

**The test** is `an_idle_chains_upgrade_waits_no_more_than_a_minute_for_room`, which is expected to fail.

## In version 4

With [plain terms](../decisions/rules/terms-and-next.md), an upgrade overwrites the one that no block has used. Its upload can borrow that module's room from what no chain is promised. If the network has none, it waits for a block, and the command says so. The case is `idle_upgrades`.

That wait has no fix. Both modules must be kept while a gateway that is cut off may have blocks under the older, and the room for modules is finite. It loses nothing, and the command's answer is true.
