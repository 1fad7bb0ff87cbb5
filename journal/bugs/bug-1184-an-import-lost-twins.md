# Bug 1184: an import lost the old ids of twins

**Fixed.** The test of the gateway's fixes at 55d2f5e1 found it.

A gateway that had started once on its new disk had a `twins.json`, so the backup's was left out, and old ids got 410. The two are now merged, and a damaged one gives way. A row of `a_backup_adds_what_is_lacking_and_replaces_nothing_sound` tests it, and it costs nothing.
