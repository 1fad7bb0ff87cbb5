---
round: 3
summary: "The early beacon share is safe if it signs the view, but it has five traps, and is not built yet."
---

# The early beacon share: designed and attacked, not built

A validator releases its share of a height's beacon once it has seen that height finalized (R5). Sending it with the vote to finalize
would save two hops. The prototype predicted 0.03 to 0.11 s of a wait of about 4 s.

**The design.** The beacon of height h signs h and v, the view in the header of the relay block at h. A validator releases its share when its
own vote to finalize v has been synced, or as now once it has seen h final. Both sign the same message, or liars could choose between two draws.
A quorum of shares holds `faulty` + 1 honest ones. Either one of those saw the block final, or all voted to finalize v, which can then never be nullified.

**A fresh reader found no break of safety,** but these traps, which whoever builds it must close:

1. Liars let some honest validators vote to finalize v, have v nullified, and finalize h in another view. A collector holds one share for each height and signer, so the stale
   shares would fail and brand honest senders as forgers. The beacon could stall for good. Shares must be kept by height and view.
2. The newest view is not always the one that becomes final, and keeping every view lets liars fill memory. Keep one early share for each sender and height,
   and always accept the final state's view.
3. The early share must touch no timer or count of the usual one, which must always be sent.
4. The engine certifies a block also after our own vote to nullify, so that is the wrong moment. The right one is where the bridge releases the vote to finalize.
5. A hostile collector learns the draw from 201 honest shares, before the block is final. It cannot abort the block.

We have not built it. It changes a rule, the state and a format for about 3% of the wait, while approval takes 40%.
