# Bug 4015: a repeated `migrate join` founded a fenced validator

**Fixed.** An outside tester of the operator's tools found it.

**How it showed.** Two of four operators ran out of room while `join` copied. One deleted the half-written directory, or gave another with `--data`. The repeat exited with 0, and both validators started fenced. The successor stayed at height 0 with every disk whole, and could not be revived either.

**The cause.** A key is founded once, and a note beside it says so. `join` wrote that note before the copy, and only the very same directory could then finish.

| option | why not, or why |
|---|---|
| Only move the note after the copy | A failure between the note and the configuration would still fence the key |
| Have the validator write the note at its first start | Operators back the notes up after `join`, and a validator need not be able to write beside its key |
| **The note names a configuration that is then renamed** | While that name exists, the key cannot have voted. The rename needs no room, and ends that in one step |

**The fix.** `join` copies, founds, writes the configuration under another name, notes that name beside the key, and renames it. No validator starts on the directory until then, so an abandoned one can never vote. A copy that fails gives its room back.
A revived epoch that has made no relay block can now be revived in turn, since its genesis has all its chains.

Once `join` has renamed the configuration, its directory is the validator's disk. Deleting it then is the loss of a disk, and fences the validator.

**The cost.** One more rename and two syncs.

**Tests.** `crates/node/src/successor/tests.rs` fails each step, by a kill and by a full disk. The case `join_after_a_full_disk` has the rest.
