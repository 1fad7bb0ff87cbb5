# Bug 216: The head of an idle chain became unprovable

**Fixed.** Every proof expired after two retention times, also that of a chain's newest final block. A chain that rested for 48 hours could no longer prove its head to a bridge.

**How it showed.** With `--retention-ms 10000`, `lattice fetch --proof` of the tip said after 45 s that the block was older than the network keeps.

**The options.**

| option | why not |
|---|---|
| Renew the tip's usual records | The life of a block's chunks follows from the deadline of its proof, and "over" from the last number that was pruned. Both would have needed exceptions. |
| Prove the tip from the state root of a new relay block | It needs a second kind of proof, which today's verifiers do not know. It may replace this fix once reads are proven. |
| A record of its own, as for the evidence against a validator | Chosen. |

**The fix.** Before it prunes, a validator writes the proof of each tip that would go under a key of its own, and again whenever that is due. A busy chain never gets one. A new disk counts the proof as missing, and fetches it however old it is: the state names the block, so liars cannot fill a disk that way. The bundle expires as before.

**The test.** `durability/idle_tips` lets three lives pass and replaces every disk. Six tests demanded that a tip expires; [changed-tests.md](../reviews/changed-tests.md) has them.
