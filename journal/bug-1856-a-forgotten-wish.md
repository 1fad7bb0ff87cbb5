# Bug 1856: After a restart, a second envelope gets 409 where it got 200

**Fixed in part.** The test of the gateway's fixes at 620eebe3 found it. One body was prepared twice, and the second bundle was posted again after a restart.

**The cause.** What was asked of a bundle is only in memory.

**The first try** changed only the manual.

**The fix.** The last 1,024 wishes are in the file `wishes`, which is synced before `/prepare` answers.

| option | |
|---|---|
| Append a record for each request | Two callers can get one bundle. If the stricter one's record were damaged, it would get 200 for what it had not asked for, which is [bug 1587](bug-1587-another-envelope.md). |
| Replace one sealed file | It takes two syncs and the whole list for each request. |
| **One sealed slot for each bundle, written in place** | Chosen. Damage forgets a bundle whole, which costs one request. |

**The test** is the case `second_envelope_after_a_restart`, which failed before. `twins_with_other_messages` demanded `wrong-mail` for bundles of which nothing was asked. It now names a `take` for half of them, and demands each half's answer.

**The cost.** On a chain with mail, `/prepare` takes one sync, and waits for a stalled disk.

**What is left** is a gateway that has not prepared the bundle. A caller that named a `take` and one that did not send it the same bytes, and need different answers.
So it gives `wrong-mail`, and to prepare again gives the first block. Only a wish within the envelope would tell them apart, which changes the protocol. The case `second_envelope_at_a_standby` is expected to fail.
