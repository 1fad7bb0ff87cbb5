# Bug 1640: a liar could have an earlier epoch's orphan called `received`

**Fixed.** The manual admitted it.

An epoch inherits the bars on invalid and lapsed blocks, but not their descendants. So a liar could truly prove that it had never included such an orphan, and the client stopped there.

Handing all orphans over would change the relay chain's state, and would not help epochs that exist. So the client treats that proof like a denial, and asks the earlier epochs too.
It spares them a block whose parent is a proven tip of the chain, and any hasty read.

**The test** is `a_liar_does_not_have_an_earlier_epochs_orphan_called_received`.

**The cost.** After a change, `received` takes one more request. For a block further up a queue it also takes the earlier epochs' denial, and gets 503 without that, as an unknown block does.
