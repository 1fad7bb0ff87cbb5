# Bug 761: an operator's commands lose the network once everybody has moved

**Open.** It gives no wrong answer and loses nothing. The case `movers` found it, and `last_mover` shows it.

`lattice move` is a client, and starts from the addresses in its validator's `genesis.json`. Six of seven had moved, and the seventh stopped, as the first step says. The command then reached nobody, and was still waiting after two minutes.
By reading, `change join` and `change withdraw` start from the same file, and so does every later move.

The validator itself knows the addresses, from its state. A fix would have it keep them in a file that these commands read.
Until then the last one tells the network before it stops. After that, each operator [edits one address](../docs/operating.md#moving-a-validator) in `genesis.json`.
