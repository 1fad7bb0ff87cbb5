# Three files of the node, port rotation and `change join` stay

The redesign of version 4 meant to remove these. We looked at each again before the release, by reading, and kept all of them.

## `api/heirlooms.rs`, `api/idle_mailboxes.rs` and `api/restored.rs`

They keep what never expires, and get it back after a loss: the proofs of idle chains' tips, earlier epochs' evidence, and idle chains' mailboxes. With `heirlooms/file.rs` and the client's `copies.rs` they have 930 lines.
The plan was to use the validator's own store and repair, which the simulator plays, and to save about 450 lines. Nobody built that.

| what stands in the way | why |
|---|---|
| The disk's format | `inherited.json` and `mailboxes` are in every data directory, and `lattice migrate` writes them. The formats are frozen |
| The wire's format | Repair's messages have no query for a mailbox, or for another epoch's proof |
| The source is another network | The first copy comes from the last epoch. That has other keys, and perhaps an earlier release, so only HTTP reaches it. The validator's repair speaks only to its own peers. The fetching would stay, and only the keeping could move |

`restored.rs` only joins their progress to repair's for `/readyz`, and goes with them.

**What that costs.** No seed plays them. They have only cases on real processes, most in `heirloom_cases.py` and `kept_mail_cases.py`. Bugs 1801, 1960, 1961, 1962 and 2122 were in them. A version 5 should move the keeping.

## Port rotation and `change join`

[Turns](turns.md) replaced both for every ordinary change. Two uses are left.

- **The way from versions 2 and 3.** Their programs own their ports and serve for two more days, so the new validator needs others.
- **A change outside the limits of turns,** such as a pardon, or the removal of a thief who holds a key. Among services that keeps the ports.

The first needs two pairs of ports, and the code knows three. The third serves whoever changes validators repeatedly with plain `lattice validator`, which version 3's documents describe, and which must keep working. It is about 50 lines of `ceremony/following.rs`.
27 files of tests change validators by `change join`, so they would all have had to be rewritten in the last hours.

The rotation can go with the support for running networks of version 3. `change join` can then shrink to its part among services, `change/served.rs`.
