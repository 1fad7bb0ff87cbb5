# Bug 2601: a closed epoch gets a second successor from backups

**Fixed,** unless the notes beside the keys are lost too and no team hands in a later proof. [A review](../reviews/review-of-halts-anchors-and-revivals.md) played it.

**How it showed.** After a change of validators, three of four old disks were restored and revived. The first genesis then verified two blocks of one number.

**The cause.** Only the data directory remembered the closing, and a revival is for those whose directories are old.

| option | why not, or why |
|---|---|
| Refuse beside a `founded-` note | Leavers and those with new keys have none, and they can be a quorum |
| The validator writes a note when it sees the closing | Nothing makes a quorum see it, and the programs of versions 2 and 3 write none |
| **A note before each endorsement** | Every closing has a quorum of them, which meets the revivers' quorum in an honest key |
| **A later epoch's proof is evidence** | It holds the closing, so one team stops a revival from homes that were restored whole |

An endorsement need not lead to a closing, and with lost disks nothing can prove that it has not. So the operator can overrule the note with `--change-failed`. A confirmed withdrawal removes it.

**The test** is the case `no_second_successor`.
