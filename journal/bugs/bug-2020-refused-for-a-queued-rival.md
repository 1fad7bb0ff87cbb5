# Bug 2020: A body got `wrong-parent` for a rival that was only queued, and became final

**Fixed,** by [calling a post lost only for a final block](../decisions/gateway/final-or-lost.md). That replaces the first fix, which this page describes.

The check of the clients' record at a33eabe7 found it. Two gateways had siblings queued, and the repeat of one reached the other gateway. It got 409, so its team sent it again on the tip, and it was final twice.

**The cause.** Any child of the parent refused a post for good, although one that is not included can lose.

**The fix.** Such a post, or `/prepare`, waits up to 5 s for the child to be included or to lose, and is decided again. If it is still open, the gateway reads a quorum's lists. If they hold this body on that parent, a post gets 500 and `/prepare` 503.

| option | |
|---|---|
| 500 until the child is included | It is the whole fix. But on a slow chain with one gateway, a second poster would be held for the whole queue's time, where the manual promises 409. Several fault tests of lost disks demand that 409 too. It was not built. |
| Only the lists | On a quick chain the other body may be a moment from being stored. |
| **A wait, and then the lists** | Chosen. |

**The test** is the case `stored_behind_a_rival`, which failed before.

**The cost.** A `wrong-parent` is decided twice, and can take 5 s and a list longer. A post with `current=false` is spared that, since it claims to be the only producer's.

**What was left** was a body that has not left another gateway, while its rival stays unincluded for 5 s. Nobody can see it, as in [bug 1622](bug-1622-refused-by-new-rules.md). The case `queued_behind_a_rival` shows that, and `body_is_final_once` its cost.
