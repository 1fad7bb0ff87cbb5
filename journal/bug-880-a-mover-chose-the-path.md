# Bug 880: a liar that moved chose the path that clients call

**Fixed.** Only the host and the port remain the liar's choice.

Nobody reviews a move. A validator could name `http://HOST:PORT/ANY/PATH`, and gateways would send requests there from inside their own networks, with our route appended.
The liar never sees the answer. But some services act on a path alone, whatever follows it.

| option | why, or why not |
|---|---|
| Refuse loopback and private addresses | A name can resolve to any of them, and whole networks run on private addresses. The owner of a name in the genesis could always do this. |
| Have the relay chain compare the path with that of the genesis | No hash covers those URLs, so validators could disagree. |
| Allow no path | A validator behind a proxy with a prefix could not move. |
| Clients follow a URL only if it has no path, or that of their genesis | Chosen. `lattice move` refuses any other. |

A liar can now have others call only our own routes, or begin the mesh's handshake, at a host and port of its choice. Whoever must rule that out needs a firewall on outgoing connections.

The test is `a_mover_chooses_no_path_and_clients_that_are_apart_follow_together`.
