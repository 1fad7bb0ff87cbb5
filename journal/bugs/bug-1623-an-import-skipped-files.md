# Bug 1623: An archive's import passed over files that it could not read

**Fixed.** A review of the gateway's fixes found it by reading. The log then said "imported", on which the manual has the operator remove the source.

**The fix.** Each such file is logged, and the import is tried again after 10 s and then ever more rarely. It says "imported" only once it has read all. A link that leads nowhere is an error too.
`an_import_goes_on_until_it_has_read_every_file` failed before. Each try reads the whole source again.

**A lead that was no bug.** An import keeps blocks without a proof, since a child may yet prove them, and their bundles are served by id. So are those of a validator's stored losers, and the id proves the bytes.
`an_imported_block_without_a_proof_is_not_called_final` shows that no status, proof or page of history calls one final.
