# Tests that changed when validators began to keep messages

| test | why | what it is now | why that is as strict |
|---|---|---|---|
| `message_before_a_lost_one` | Its later message is no longer lost, so both would be ready, and it would show nothing about 1528. | Validators have 1 MiB of room. Six large messages come before the kept one, and the lost one is large too. Its mark is gone. | The last message is truly lost, and is the eighth, so all seven were stranded before. All must be ready and taken, and only the receiver has the last three. Its waits are the same. |
| Every case that calls `begin` of `kept_mail_cases.py`, and `mail_outlives` | Validators' copies would hide a gateway's loss of its own. | They run with `untaken_mib = 0`, unless they say otherwise. | That is the setting in which they were written. Nothing else in them has changed. `disk_loss_cases.py` has the default. |
| The test of the schema | There are four new routes. | Three of them give 410 for a chain without mail. | No other expectation has changed. |
| `every_route`, `idle_routes` | Their table must name every route. | It has the four new ones. | It only gained probes. |
| `restarted_new_disk` | Without the mailbox, a validator cannot make that chain's file of untaken messages, which counts as missing too. | It waits for a count of exactly 2, and not 1. | That wait only makes sure that all chunks are back. The checks after it are the same. |
| `lattice-sim --mail`, before it first landed | Some seeds failed for [reasons outside the gateway](../decisions/gateway/pure-mail.md#what-failed). | Odd seeds send no message to the sender itself, teams repeat their posts, and the keepers' stand-in reads as the node does. | Even seeds still send such messages. Its seeds, waits and checks are the same. |
| The tutorial | `verify` records payments under the home directory. | It has a home of its own, and shows a receipt twice. | It only gained a step. |
