# Bug 1019: A rejected order took effect later

**Fixed in part.** The test of verdicts and capacity at 17f47d9e found it. A registration was rejected for want of capacity, the registrar made room for another chain, and a late copy of the first request took that room.

**The cause.** A registration has no sequence number and no end, and other orders are counted for each chain. Whoever has seen the signature can have the order obeyed once it fits.

| option | |
|---|---|
| A last height, or one count for all of the registrar's orders | It is the whole fix. But validators of version 2 cannot read such an order, and must go on obeying the old kind, or a network that upgrades one by one splits. It needs a new version of the genesis, and was not built. |
| Validators remember what they have rejected | A deliberate second try has the same bytes, and a lying leader remembers nothing. |
| **Ask without the signature first** | Chosen. It works with validators of version 2. |

**The fix.** Validators check an order's signature only once all else fits. So the commands first send it with zeros in that place, by `Client::try_chain_update`, and send the signature once a third and one object to nothing else.
An order that a command calls rejected was never sent with its signature.

**What is left.** Another order can take the room between the two steps. The command then says that its order was sent, and until when it can take effect. A program that sends signed orders without asking first is where it was.

**The tests.** The case `rejected_order` failed before. `a_signed_registration_that_was_rejected_ends_with_the_registrars_next_order` shows the rest, and is expected to fail.

**The cost.** Each order but a module's part takes a relay block or two longer, and asks a third of the validators.
