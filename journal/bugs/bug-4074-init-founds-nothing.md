# Bug 4074: `lattice-evm init` founds nothing, or a chain on which no block can pass

**Fixed.** Two testers found these. With an empty `state`, as a mount point is, `init` exited with 0 and `run` failed. And it took a gas limit that the rules refuse.

**The causes.** It took the folder's existence for a whole state, and checked none of the header's numbers.

**The fix.** The state is founded in place, and is whole once it names its block, which is written last. `init` refuses a gas limit, a base fee or blob gas that no block could follow.

**The tests** are `disks::a_state_is_founded_in_an_empty_folder_that_stays` and `disks::a_genesis_that_is_unclear_or_useless_is_refused`.
