# Bug 1007: An import got 200 and threw its proof away

**Fixed.** The test of messages and payments at 17f47d9e found it, on real processes.

**How it showed.** A receiver held a payment whose proof had stopped counting after a change of validators, and the sender's last bundle had expired. Each import left `ready` at 0.

**The cause.** Only messages that the pile lacked were kept of a letter, and its proof only with them.

**The fix.** Any letter becomes the pile's anchor if more messages can be taken with it. A letter may cover only some of a pile, so `Pile::reach` now counts only as far as the hashes go, and `Pile::letter` tries each proof. Replacing the covered letters was not chosen, since it overwrites files that may be last copies.

**The cost.** One more write for such an import.

**The test.** The case `imported_proof`, which fails on 17f47d9e.
