# Bug 1702: `join` founded a validator again with another file of the same key

**Fixed.** The second test of the operator's tools saw it. An operator joined with `--config`, lost the new home, and joined with `--key seed.key`. Only its peers' evidence then fenced the validator.

**The cause.** The note `founded` is named after the key's file, and one seed is in `seed.key` and in each epoch's `validator.key`.

**The fix.** A second note goes into the plan's shared folder, without which no `join` can recover a share. Either note fences.
A note named after the public key would not do, since the files lie in different folders.

**The test** is `a_join_waits_for_its_port_and_no_file_of_its_key_founds_it_twice`.

**The cost.** Whoever can write to the folder can have validators start fenced, and so stall a change, as they could already. They can also delete the second note, which leaves the first.
