# Bug 2024: The two verifiers disagreed on edited genesis files

**Fixed.** The test of the clients at a33eabe7 found two disagreements in 1,304 edits. No false proof passed.

**The causes.** Serde reads a struct from a list of its values, so Rust took a genesis that JavaScript refused. And only Rust demanded one of `predecessor_apis` for each earlier validator.

**The fix.** Each takes the stricter rule, and the specification states the second. No program ever wrote such a file.

**The cost.** Rust parses a genesis twice.

**The tests** are `no_object_of_a_genesis_may_be_a_list`, and "a later genesis gives one URL for each earlier validator" in JavaScript.
