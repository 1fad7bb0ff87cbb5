# Bug 1862: The messages of an imported archive were called lost until a second restart

**Fixed.** The test of the fixes for moves and restores at ec8f8d49 found it.

The search for lacking letters ran once, beside the archive's import. It now runs again after each try at that import, and [the outbox waits](bug-1864-lost-before-it-looked.md) for it.

**The test** is the case `mail_behind_a_gap`, which failed before. **The cost** is a second search while letters are lacking.
