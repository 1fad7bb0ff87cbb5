# Bug 4077: a replacement at 110% of the fee is refused

**Fixed.** A tester who followed the documents as a new user found it. Clients round `fee * 110 / 100` down, as geth does, and the node in effect rounded up. Now it rounds down too, and the fee must still rise.

**The test** is `pooling::a_tenth_more_is_rounded_down`.
