# Halting on a gateway's proof

A network that is [restored from backups](../../bugs/bug-2381-all-restored.md) forks, and only somebody outside can know.

## What stops it in time

| option | verdict |
|---|---|
| Halt when the own header at the proof's height differs | Too late alone. The fork first has to grow to that height, and finalizes rivals on its way. |
| Also halt if the proof is higher and no later | Chosen. Relay time rises with height, and a restored network goes on at the present time. So its first empty block conflicts with the proof. |
| Give a proof that is ahead to the engine | Chosen too. It is what any peer could do, and it moves the validator past every view in which a rival could be made. |
| Halt for good once a quorum lacks the block | Rejected. A liar who collects a finalization could bring that about in an overload, and a newer disk could no longer save the network. It is only reported, and lifts with the next height. |
| Halt on one's own forgotten signature | Rejected. One restored disk has that too, and must catch up. |
| Have a starting validator wait for gateways | Rejected. It knows of none, and every restart would pay. |

A gateway cannot wait until it sees a lower height, since its poll is held for 4 s. It shows its seal after any failed poll, ten times a second, until some have confirmed it.
During the outage nobody confirms, so the seal is there as the validators come up.

## Denials

To remember every final id would grow for ever, and `min_height` lets a fork pass once it is higher. So denials wait for the confirmation instead. On a sound network that takes one round trip after a failed poll, and nothing otherwise.

## What it costs

- A gateway writes two small files a second at most, while its tips change. A read of a chain whose tip is new waits for one synced write.
- Each failed poll brings four posts of under 1 kB. A validator answers one from its archive, with no pairing.
- About 640 lines.

## Wrong guesses

- A halted validator that applied no block at all came back at its last snapshot, and served nothing. It now reads its own disk to the end.
- The one validator with a whole disk did not halt, since the seal that halted the others was its own. They now show theirs too.
- A seal that arrives during the start fences the validators, since it has their forgotten signatures. They stop all the same, but a newer disk alone then no longer saves them.
