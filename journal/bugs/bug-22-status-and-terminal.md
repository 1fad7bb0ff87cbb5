# Bug 22: `status` showed a false final tip, and a liar wrote to the terminal

**Fixed.** The gateway's false height is told in [bug 21](bug-21-gateway-not-final.md).

**How it showed.** `lattice status` printed the final tips that validator 0 alone gave. A liar's `detail` could rewrite an error as "mine #7 is final".

**Cause.** The command took its chains from the first synced validator, and its height from the middle of five. Peers' words went into errors as they came.

**Fix.**

- `Client::certain_chains` asks for the list in one survey, and counts each chain as `certain_chain` does. The names need a third and one too, so liars neither hide a chain nor add one.
  A chain on which too few agree is listed as such. Asking for each chain apart was tried: it takes 60 surveys, and silently left out those that failed.
- `Client::network_status` no longer samples. It takes the answers of all, which the command has anyway, and gives each figure as a third and one reach it.
- Words are made printable where they enter the library: a problem document, a hand-in's last line, and a parser's error, which quotes its input. Control codes and marks of direction are escaped, and
  500 letters are kept. `lattice verify` does the same with its file. A `waiting_for` needs a third and one (bug 15).

**Tests.** The first cases are `cli/tests/one_liar.rs` (`false_final`, `escape`). `client/tests/thirds/{chains,words}.rs` have 199 liars among 600.

**Cost.** `lattice status` fetches 201 lists or more at 600 validators, and not one. With under a third and one answering it fails, and names the silent. While the chains are not known, `chains` is `null` in its JSON.
An error's words may still be a liar's: only its code is agreed.

## The second reading

It held, by reading. An error's words can still be a liar's, but they are one printable line, and no decision rests on them.
`certain_chains` keeps a tally for each name that anybody gives, so 199 liars with 1,024 invented names each can cost `lattice status` about a gigabyte, by estimate. No gateway calls it.

**Who found it.** The review of commit 5a09828.
