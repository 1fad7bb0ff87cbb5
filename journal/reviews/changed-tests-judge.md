# Rules of the outside judge that changed for version 4

| rule | why | what it demands now | why that is as strict |
|---|---|---|---|
| `vouched`, `certain`, `fresh`, `onward`, and the end of a page in `pages` | A quick proof makes a block final before the relay chain has ruled, and a final tip now means "at least this far" | A server must call a block final from the moment that it has itself said so, or anybody has shown the ruling. Before that it must call it at least included. It may never say `not-final` | **It is milder for that moment only,** as the protocol is. The new rule `quick` demands the ruling within the minute. `tests/test_quick.py` shows each side failing |
| `queued` | The first post under new rules gets 410 `dropped` in place of 200 if another order replaces them | That one answer to a post is allowed, if no post of the block ever got 200 or 202 | The promise is about blocks that got 200. Any status or later answer that says `dropped` still fails |
| `crossings`, `exchanges` | | They apply `lost` and `quick` too | Stricter |
| `overtaken.rs` | It would have passed if no block were ever confirmed | Its floors also hold for blocks that were confirmed before they got in | Stricter |
| `no`, on `wrong-parent` | It took a loss for false if the winner's own answer came later in the record | The winner must have been sent before the loser's answer | A post with no rival still fails |
| `included` and `unbeaten`, in the acts that cross features only | A revival frees the places of blocks that were not approved | Statuses from before a revival bind only up to the tips that it keeps | These acts are new. `revived` demands that every final block is kept |
| `minute`, likewise | One team can lose to its rival for ever | A team's waits begin anew when it loses | Chains with one team never lose |
