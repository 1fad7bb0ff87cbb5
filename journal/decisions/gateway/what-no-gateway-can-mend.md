---
topic: "Tests and reviews"
summary: "Three known issues of gateways and messages, and why no change to a gateway removes them."
---

# What no gateway can mend

These are arguments from the code, which nobody else has checked.

## Letters that are never taken fill the sender's disk

| option | why not |
|---|---|
| Delete old letters | A message must last while either gateway keeps its disk. A receiver that is away for long looks like a dead one. |
| Refuse blocks that send to such a receiver | The rules decide what is sent, so a stranger who asks for replies and never takes them could stall the chain. |
| Give the letters to the validators | Then any chain could fill all their disks. |

Only the chain's own final blocks add to the folder, so its rate and limits bound the growth, as they do an archive's. Rules can bound it by charging for what they send.

## A message that traps holds up its sender's later ones

The gateway sets that sender aside, and the chain and its other senders go on. The case `mail_answers` shows that. Messages arrive in order, and only the receiver's rules can skip one, so a gateway that passed over it would make an invalid block.
The owner can upgrade the rules. A refund without the receiver's word would pay twice if the receiver came back, and silence proves nothing.

## A block that is called `expired` or `dropped` may be final

Both stages say just that, and [free no body](final-or-lost.md). A dropped block has left the gateway with its signature, so nobody can recall it. An expired one has no proof left, and the gateway says `final` of it where its archive or a twin shows that.
A gateway without an archive could also follow its own headers down from the final tip, if it has them all. That is not built, and would give a `final` without a proof.
