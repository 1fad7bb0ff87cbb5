---
summary: "Uploads to added backers went on after their block was saved, and delayed the next."
---

# Bug 852: Uploads went on after their block was saved

**Fixed.** It cost only time.

**How it showed.** A producer adds two backers whenever a block is overdue. In [`thin-links`](bug-38-thin-links.md#the-producers-own-link) those uploads often went on for 10 s after the block had its certificate, only to be refused.
They took the producer's link from the next block, which was then overdue too. So a block of 2.3 MB took 15 s to be saved in a network that had gone idle.

| option | why, or why not |
|---|---|
| End every upload at the certificate. | The third backer still has chunks to give out, a very small network needs all its backers' verdicts, and a warm connection would be lost. |
| End them once the block is included. | The producer learns that seconds later. |
| **End those to added backers at the first certificate.** | A block that was never overdue is not touched. |

A liar's certificate may be one that the relay chain never takes. So backers whose uploads were ended come first when the block is handed in again, and no later round is cut short.

**The gain alone** was from 6.0 to 5.6 uploads begun for each large block, and from 53.0 to 49.4 s in the p99. That is one run of each, and can be chance.

**The tests** are `uploads_to_added_backers_end_once_the_block_is_saved` and `backers_whose_hand_ins_were_withdrawn_keep_their_turn`. The simulator's producers still finish every upload.
