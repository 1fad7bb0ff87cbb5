# Bug 1141: A carry-over lifts a suspension

**Fixed.** The second test of the operator's tools at 17f47d9e found it. After an interrupted `change unseal`, a carry-over from the same folder can lift a suspension and restore old fuel.

It showed in two runs of two: kill `unseal`, suspend the chain, and carry over from the same folder. `seal` keeps a stale entry of `terms.json` for any suspended chain.

**The fix.** A chain's state cannot show whose suspension it is. So the folder notes each order and its sequence number before sending it, and `seal`, `unseal` and `sign` take any other change for the registrar's will.
That also keeps a suspension that is ordered while the chain is sealed. In doubt a chain stays suspended, and the commands name it.

**The test** is `orders_by_hand_between_two_steps_are_carried_over`. **The cost** is a write of `terms.json` for each order.
