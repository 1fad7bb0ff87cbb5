---
summary: "A new disk that replayed the relay chain asked nobody for help, and rebuilt every block by itself."
---

# Bug 460: A new disk that replayed the relay chain got no help

**Fixed.** Nothing was lost, but repair downloaded whole bundles.

**How it showed.** `a_third_that_corrupts_its_help_or_only_takes_help_stops_no_repair` failed with no chunk from any helper. It passed after a rebase that changed the genesis hash. One of five other seeds failed in the same way.

**The cause.** A validator that catches up by a snapshot finds what it lacks in the pages of records. One that replays relay blocks saw each block included first, and took it for a backlog of its own. Those never counted as wanted from helpers.

**The fix.** Until a disk that has lost data has caught up, it leaves included blocks to the pages. It then notes those that are still pending.
