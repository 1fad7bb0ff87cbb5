# Bug 882: a wrong first head was called an earlier transfer

**Fixed.** `lattice devnet` takes `--first-head`, but whoever left it out was still told that "an earlier transfer may be final", on a chain without a block.
`lattice-payments` now names both heads, and the option.

The test is `a_chain_with_another_first_head_is_not_said_to_have_had_a_transfer`.
