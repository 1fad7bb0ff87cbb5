# Bug 1856: After a restart, a second envelope gets 409 where it got 200

**Fixed in part.** The test of the gateway's fixes at 620eebe3 found it. One body was prepared twice, and the second bundle was posted again after a restart.

**The cause.** What was asked of a bundle is only in memory.

The gateway then cannot tell it from the bundle of [bug 1587](bug-1587-another-envelope.md), and nor could a standby if that were on disk. Its `wrong-mail` is true, and to prepare again gives the first block. The manual promised more, and now says this.

The case `same_body_other_messages` demands that answer for a bundle that the gateway has not prepared.
