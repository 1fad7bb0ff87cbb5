# Review of bound reports, kept blocks and the keepers' room

A model that wrote none of them read R23 as of 10adfa41, and the room of 75fb1058. It wrote R24, on which the kept blocks rest. **Nothing was played.** It found no break within the fault model, and three limits that the page on revivals did not state.

## Limits, by reading

1. **A revival can undo a lapse.** A block is certified, locked by a few, and lapses. All who saw that relay block lose their disks, and one signer was off by then. Its certificate makes the block final, although its team holds a proof that it lapsed. Only finality proofs count as evidence.
2. **One signer's disk does not always keep a quick proof's parent.** A parent that the relay chain had approved is locked without a certificate, and the relay block that approved it may be only settled, and on other disks. If those are all lost, the child has no final parent.
3. **Liars can spoil one round of the agreement for each pending block** whose certificate only they hold, by adding it after a choice was offered. False certificates are kept unchecked, and each costs a pairing at every check. They could already stall a revival through the folder.

## What held

| tried | why it fails |
|---|---|
| Votes from before the revival, with those of absent validators, make a quick proof afterwards | The quorums share an honest validator. It signed before it left, so its lock has the certificate |
| A validator votes between reading its disk and leaving | It holds the data directory's lock meanwhile |
| An old report is shown after a withdrawal | Only bound ones count, and a bound key cannot withdraw |
| Liars bind the honest early | That takes a third and one who are bound, or all but the excused present |
| A certificate is left out of a report, because its holder lacks the relay block | A validator binds itself only after it has read the others' items, and then offers it |
| Liars vote a certified block down, or get an approver disabled | It takes a third and one, and disabled approvers still count |
| A notarized relay block drops a proven block | Any relay block needs `two_thirds` for that |
| A producer frees room by a receiver's quick proof, before keepers can see that block | It reads the count from a ruled proof. So any state with the sender's later block has the receiver's too |
| A keeper cannot read a receiver's mailbox, while the sender uses the room again | It doubles its room for that round |
| A standby that knows no sizes overfills the room | Unknown messages count as the largest |
| A lying keeper's copy pushes messages out | It adds only true ones, and what is in the file stays |

## Not tried

The endorsement notes beyond their argument, and how many keepers must deny a message before its producer counts it as lost.
