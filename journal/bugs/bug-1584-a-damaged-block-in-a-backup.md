# Bug 1584: An import did not keep a damaged block's place

**Fixed.** The test of the gateway's fixes at 16a10202 found it. The import left the file out, so the next post took its number.

It now copies the file if the gateway has none of that name. A row of `a_backup_adds_what_is_lacking_and_replaces_nothing_sound` demands that, and demanded the opposite. Posts wait until the block is back.
