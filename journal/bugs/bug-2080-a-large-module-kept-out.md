# Bug 2080: one owner's small upgrades kept another's large module out

**Fixed.** A tester of the fixes found it on real processes, at a pace of 500 ms. The last order of a module of 1 MB waited for as long as twelve small chains went on upgrading.

**The cause.** A large module fits a relay block only as its first. Leaders take the least indebted owner first, and whoever has just uploaded a large module owes most.

**The fix.** In every eighth relay block, a leader puts large modules before the other owners' orders. No rule changes. To do so in every block would let large modules keep the small ones out.

**The test** is `small_upgrades_do_not_keep_a_large_module_out`.

**The cost.** A small upgrade can wait one relay block longer.
