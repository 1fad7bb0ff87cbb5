# Bug 2981: one pairing held more memory than a run had reserved

**Fixed.** [The review of `curve`](../reviews/review-of-the-curves.md) found it.

The library prepares 21 kB for each pair of BN254, and holds all of them at once. An input of 512 KiB has 2,730 pairs, and its worker had 58 MiB, where the other operations' had 5 at most.
That is outside the chain's limit on memory, and a validator reserves only 48 MiB for all that a run holds there. No verdict changed, since a worker may map 256 MiB more.

**The fix.** Over 512 pairs trap, which leaves 11 MB. An Ethereum transaction has gas for 491.
A pairing in batches would need no limit, but the library's interface gives only the final yes or no. A larger reserve would have cost every chain.
