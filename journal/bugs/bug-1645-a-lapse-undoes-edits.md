# Bug 1645: a lapse undid the edits of a configuration

**Fixed.** A reader of `join` suspected it.

When an adoption lapsed, `join` deleted `config.toml`, and wrote a plain one at the next. It now renames the file to `config.lapsed.toml`, and takes every setting from there.
The new data directory is made on the same disk as the last. Comments stay only in the renamed file.

The test is `a_lapse_keeps_an_edited_configuration_and_a_closed_epoch_gets_no_plan`.
