# Bug 761: an operator's commands lose the network once everybody has moved

**Fixed.** It gave no wrong answer and lost nothing. The case `movers` found it.

`lattice move` is a client, and started from the addresses in its validator's `genesis.json`. Six of seven had moved, and the seventh stopped, as the first step says. The command then reached nobody, and was still waiting after two minutes.
`change join`, `change withdraw` and `doctor` started from the same file.

| option | why, or why not |
|---|---|
| Ask the operator's own validator | It is stopped during a move. |
| Have the validator rewrite its `genesis.json` | A service may not write there, and the file may be shared. |
| Have it leave the signed locations in its data directory | Chosen. That directory moves with it, and the signatures make a damaged file harmless. |

Twelve commands were then run against four validators of which two or all were down. Nine answered, or failed with the cause. `move` and `withdraw` counted
seconds and gave no cause, and a gateway logged only that it listens. They must wait through an outage, so they still do. But a command now says why every 10 s, and a gateway every minute.

Reading found two more of the kind. A gateway's clients for readers and for its archive each had their own list of locations, so an idle one could miss every move. And a client that
crossed into the next epoch went back to the last one's first addresses.

`ceremony plan --follows` reads only a genesis file. With a stale one it made a plan in silence, which named dead addresses for the old validators. It now fails unless one answers.
With a file that `change status --save` had written, four validators that had all moved completed a change, and their gateway followed.

A gateway forgot the moves at each restart. It now keeps them in its file `locations`. The case `restart_after_moves` failed before.

What remains: a gateway on an empty disk or a command without `--config` that starts after all have moved needs a newer genesis file, and so may a validator with an empty disk.
Nothing answers at any address that it has, so no program could do better. The same holds for the genesis of a retired epoch.

The test is `an_operators_commands_find_the_network_after_all_have_moved_and_others_say_that_they_cannot`. It does not run `join`, or cross an epoch.
