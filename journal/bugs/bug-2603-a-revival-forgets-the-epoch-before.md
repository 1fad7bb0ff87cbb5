# Bug 2603: a revived epoch calls blocks expired that an earlier one still serves

**Fixed.** It takes a revival within two days of a change of validators.

**How it showed.** The case `revivals_and_changes` was thought to show a stall. That was its own helper, which ran four of five revivers at a time. Once it got further, blocks that were 15 s old got 410.

**The cause.** A revived epoch asked nobody but its own copies of the stopped epoch. Those have nothing of the epoch before, whose validators keep their own proofs and chunks.

| option | why not, or why |
|---|---|
| Copy that epoch's blocks in `join` | Its chunks are cut for other validators, and it may be down too |
| Have clients ask it, as after a change | They take the earlier epoch to be the one before. And a gateway waits for its lists, so a disaster that struck both epochs would stop the chains for two days |
| **Validators pass the reads on** | The genesis says where and until when. While it is silent, reads that it might answer get 503, and blocks go on |

A client that wants a denial asks a third of the validators, so for such a client each asks only a few of the earlier ones.

The stopped epoch may also not have copied what never expires: idle chains' proofs and mailboxes, and untaken messages. The first fix forgot that. They are now sought there too, which `revived_before_its_copies` shows for the first two.
That case then found a stall. A gateway that had slept through both steps asked for a successor that no longer ran. It now takes that one's revival, whose links it verifies.
