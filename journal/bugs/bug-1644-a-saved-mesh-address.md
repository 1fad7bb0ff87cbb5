# Bug 1644: `change status --save` wrote a mover's loopback address

**Fixed.** A reader of [bug 880](bug-880-a-mover-chose-the-path.md)'s fix suspected it.

Clients checked a move's URL, and not its address in the mesh. That address then got into a saved genesis, where it counts as reviewed, and the doctor called it.
Clients now check both, by the rule that `lattice move` uses. The test is `a_saved_genesis_has_no_mesh_address_that_validators_would_not_follow`.
