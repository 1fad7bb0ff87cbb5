# Bug 1980: The order that makes room for a module was charged like a new module

**Fixed** under version 3. No answer was wrong. The check of [changed tests](../reviews/changed-tests.md) found that the case `spared_queue` had been given a smaller first module.

**How it showed.** With its 100 kB back, the last `chain upgrade` did not end within a minute.

**The cause.** Since [bug 1570](bug-1570-a-rejected-upgrade-dropped-a-queue.md), an owner makes room by naming the present rules again, with `--from`. That order was charged for every byte of the module, although nobody admits or prepares it again.
A chain's debt drains by a byte in each millisecond, so it held up the next upload for 100 s more.

**The fix.** From version 3 on, an order that names rules which the chain has already pays only for itself. It still takes its module's share of a relay block. New limits are charged as before.

**The tests** are `naming_the_present_rules_again_is_not_charged_as_a_module_from_version_3_on` in `relay/tests/machine/tenants.rs`, and `spared_queue` with its first sizes.
That case failed before the fix.

**The cost** is that an owner can repeat that order as often as any other small one.
