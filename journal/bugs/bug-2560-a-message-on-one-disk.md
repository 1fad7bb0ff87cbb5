# Bug 2560: A final message came to rest on one disk, or on none

**Fixed** for a chain whose producers are honest. [A review](../reviews/review-of-terms-lines-and-keepers.md) played it.

**How it showed.** Keepers gave up two expired messages for the same sender's later ones, and its gateway had a new disk. Beyond 16 MiB, a message never had a keeper.

**The cause.** Keepers' room was bounded, and sending was not.

**The fix.** Keepers give up nothing that they have, and [producers sign only what fits](../decisions/gateway/a-sender-pays-for-room.md).

**The tests** are the cases `kept_messages_stay`, `full_room_holds_back` and `reply_without_room`, and `mail/tests/mail/rooms.rs`.
