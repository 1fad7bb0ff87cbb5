# Bug 760: `lattice change status` did not follow moves

**Fixed.** The case `movers` found it, and it was never released.

With six of seven validators moved, the command failed at once with "Connection refused". Yet `--save` is how a client gets the new addresses before the last validator moves too.
Other commands ask for the locations first, or repeat their question. This one asked once, at the addresses of its genesis.

It now asks each epoch for its locations first. The test is in `validators_and_clients_follow_signed_moves`.
