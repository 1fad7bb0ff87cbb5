# Bug 1019: A rejected order took effect later

**Fixed.** The test of verdicts and capacity at 17f47d9e found it. A registration was rejected for want of capacity, the registrar made room for another chain, and a late copy of the first request took that room.

**The cause.** A registration has no sequence number and no end, and other orders are counted for each chain. Whoever has seen the signature can have the order obeyed once it fits.

| option | |
|---|---|
| A last height, or one count for all of the registrar's orders | It is the whole fix. But validators of version 2 cannot read such an order, and must go on obeying the old kind, or a network that upgrades one by one splits. It needs a new version of the genesis, and was not built. |
| Validators remember what they have rejected | A deliberate second try has the same bytes, and a lying leader remembers nothing. |
| **Ask without the signature first** | Chosen. It works with validators of version 2. |

**The fix.** Validators check an order's signature only once all else fits. So the commands first send it with zeros in that place, by `Client::try_chain_update`, and send the signature once a third and one object to nothing else.
An order that a command calls rejected was never sent with its signature.

**An overtaken order.** Another can take the room between the two steps. The command then calls its own off, by an order with the same sequence number that changes nothing, and says `rejected` only once that is final. This needs no new rule.
A registration has no such number. From [version 3](../decisions/epochs-and-versions/switching-on-a-rule.md) on, the command signs it with a last height, 32 to 47 ahead. Once that has passed, it begins anew without the signature.

| also weighed for version 3 | why not |
|---|---|
| One count for all of the registrar's orders | Registrations that run side by side would undo each other, and no proof shows that count. |
| A rejected order goes on the relay chain, and uses up its number | It may fit by then, so the 422 would still be no evidence. Programs that use the number again would break. |
| Refuse a registration without a last height | It breaks every program that signs its own, which could still name the highest. |

**What is left** is a registration that was signed without a last height. Its holder can give it to any leader, so no client or gateway can end it. Only a new rule could, and none was tried.

**The tests.** The cases `rejected_order` and `overtaken_order` failed before. `a_rejected_registration_ends_at_its_last_height` tests the rule. `a_signed_registration_that_was_rejected_ends_with_the_registrars_next_order` shows the rest, and is expected to fail.

**The cost.** Each order but a module's later parts takes a relay block or two longer, and asks a third of the validators. An overtaken registration is rejected up to 48 relay blocks later.

## In version 4

A registration without a last height has no encoding. A signer who names a distant one still keeps its order alive until then.
