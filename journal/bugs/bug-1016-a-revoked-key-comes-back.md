# Bug 1016: A carry-over brought back a revoked producer's key

**Fixed.** The test of the operator's tools at 17f47d9e found it. An owner replaced a key after the seal, and the registrar signed a copy of the data from before that.

**The cause.** `change sign` compared the snapshot's tips and the registrar's sequence numbers with the running network, but not the owners'.

**The fix.** It now refuses a snapshot that lacks any owner's order, and names the chains. `change accept` names those whose owners gave the old network orders after the signing.
It does not refuse, since the signing cannot be undone, and one owner could then stop every chain for good. The first release cannot be made to refuse such orders.

**The test** is `a_carry_over_leaves_no_order_of_an_owner_behind`, with the first release's programs.

**The cost.** An owner who gives an order after every snapshot holds up the signing. The registrar is told who it is, and can still `unseal`.
