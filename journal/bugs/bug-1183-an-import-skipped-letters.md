# Bug 1183: an import skipped the letters of a chain called "import…"

**Fixed.** The test of the gateway's fixes at 55d2f5e1 found it.

The names that an import leaves out were left out at every depth. Now that is so only at the top. A row of `a_backup_adds_what_is_lacking_and_replaces_nothing_sound` tests it, and it costs nothing.
