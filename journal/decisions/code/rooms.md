# The validator is divided into rooms, and its messages stay one enum

**The problem.** One file routed 28 messages, one ran 17 jobs, and every stage saw 31 fields of context. Nearly
every planned change would have touched those three files. `recovery/` held fetching, clients' reads and repair.

**What we did.** Each room has one struct with its state, and routes its own messages and results. Availability, reads
and repair have their own jobs. The context has three groups where it had 14 loose fields: `disk`, `link` and `standing`.

| for the messages | for | against |
|---|---|---|
| An enum for each room, nested in `Message` | The compiler checks each room's match. | One more byte in every message, a new format, and about 200 patterns in the liars and the tests to rewrite. No seed would replay. |
| **One enum, and `Message::room`** | No byte changes. A new message needs a room, or it does not compile. | A room that forgets one of its kinds fails only in tests, by a debug assertion. |

**Nothing changed.** `lattice-sim --seeds 40` gives the fingerprint `e98e75b3…` both at d7b9d78 and after the division, over 394,917 messages.
