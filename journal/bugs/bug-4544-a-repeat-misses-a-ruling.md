# Bug 4544: a second gateway calls a ruled body `included`

**Fixed.** A tester of the queue's fixes found it.

**How it showed.** A body had its ruling at one gateway. Its post at another got `included` without `at_least`, in 6 of 290 tries.

**The cause.** Adopting an included block counts as taking a new one, for which a glance is enough. A glance does not ask what is final.

**The fix.** A post whose number is included takes a full look, as every other repeat does. That is all that it costs.

**The tests** are `a_glance_does_not_tell_how_far_another_gateways_block_has_come`, and the case `a_second_gateway_calls_a_ruled_body_final`.
