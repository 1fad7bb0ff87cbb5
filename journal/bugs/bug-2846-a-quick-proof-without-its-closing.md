# Bug 2846: a client's quick proof can lack its epoch's closing

**Fixed:** a client asks for the last link until it has that closing. The case `quick_proofs_of_a_later_epoch` tests it. The act `betrayed` showed it with seed 1, twice, by the rule `quick`.

`lattice submit --quick-proof`, given the genesis of a later epoch, writes a proof with that genesis's own links. The last of those has no closing unless the client has happened to learn it.
Such a proof verifies with its own genesis, and an earlier one refuses it as "from another genesis" (P315).

To see it, change the validators, submit with the new genesis, and verify the quick proof with the first.
