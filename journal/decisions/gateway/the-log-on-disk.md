---
summary: "Each record of the gateway's log is a file that never changes, and files share their syncs. The simulator's log is still a SegmentStore."
---

# The gateway's log on disk

## The problem

[The core](pure-core.md) needs a log whose records can be read in any order. The simulator gives it a `SegmentStore`, and the plan was to give the real gateway the same.
But operators do things to a gateway's folder that nobody does to a validator's: they copy it while it runs, copy a backup over it, and link a read-only one to `import`. Black-box cases demand all three.

## The options

| | `SegmentStore` | **a file for each record** |
|---|---|---|
| A backup copied over the folder | Replaces segments that have grown since, and so loses posts | Only adds records |
| A read-only backup | Must be copied first, since opening repairs | Is read in place |
| A full disk | Fails after the block is signed, so the post gets 500 | The bundle is written first, so the post gets 503 and is not taken |
| A bundle's sync | Comes after the look and the run | Goes on beside them |
| Needs | The storage runtime, in a process that has none | `std::fs` |
| Syncs for one post | One | The file and its folder. Posts that wait share the second |
| Played by seeds | Yes | **No** |

The first was judged from its code, and not built.

## The choice

A bundle and its first `Signed` share a file, so neither exists without the other. `log/` gets an unsynced copy of that record, which outlasts the bundle, and names the block if its file is lost.
Files get their names in the order of their records, after all are synced.

The price is the last row. The seeds prove the core against a log with this contract, and only real processes test that this log keeps it: `crates/gateway/tests/gateway/disks.rs`, and the cases that damage each file in turn.
