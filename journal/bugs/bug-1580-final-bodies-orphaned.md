# Bug 1580: After a failover, blocks whose bodies were final were called orphaned

**Fixed.** The test of the gateway's fixes at 16a10202 found it. The first twin took one more message, so it left another head.

Two blocks had the same body only if their parents' heads were equal. Now those may differ if the parents do, and the gateway then compares the parents. The library claims nothing of such a block.
`the_same_body_in_another_envelope_is_a_twin` tests it.

That alone left the third block `expired` and the fourth `orphaned` on real processes, since parents were compared only for equal bundles. They now are for equal bodies too, which the case `twins_with_other_messages` shows. If the parent's header is gone, the answer [claims nothing](bug-1589-an-expired-twin.md).

A standby calls an old id unknown if no validator has a record of it. That is true, and nothing else is possible: an id is a hash, and only the first gateway has what it stands for.
The standby gave the team the twin's id when it took the repeat.
