# Bug 520: a block was called orphaned because its parent's twin was final

**Fixed.** It was never released. After four validators had become five, a gateway on an empty disk was asked for the old id of a stored block. The final
block before it had another id than its parent, so the answer was `orphaned`. Its twin was final a second later, and a team would have paid twice.
A promise check on real processes found it. We had allowed for a twin only at the block's own number.

A twin has its original's head. So in a later epoch, a final block with the head that a block starts from no longer orphans it: the library's answer is
`Undetermined`. A gateway gives the validators' stage until the block's own number is final, and then its twin's status if it has one.

That left the child of a true loser undetermined if the winner had the same head. A delivery now fetches the parent's header, and calls the child orphaned once the winner
is known not to be that parent's twin. If nobody has the header, it still claims nothing. The test is `a_losers_child_is_orphaned_also_if_the_winner_has_the_same_head`.
