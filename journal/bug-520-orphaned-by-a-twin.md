# Bug 520: a block was called orphaned because its parent's twin was final

**Fixed.** It was never released. After four validators had become five, a gateway on an empty disk was asked for the old id of a stored block. The final
block before it had another id than its parent, so the answer was `orphaned`. Its twin was final a second later, and a team would have paid twice.
A promise check on real processes found it. We had allowed for a twin only at the block's own number.

A twin has its original's head. So in a later epoch, a final block with the head that a block starts from no longer orphans it: the library's answer is
`Undetermined`. A gateway gives the validators' stage until the block's own number is final, and then its twin's status if it has one.

The price: there, the child of a true loser is not called orphaned if the winner has the same head.
