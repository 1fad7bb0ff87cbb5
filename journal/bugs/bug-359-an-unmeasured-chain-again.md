# Bug 359: A backer again kept out a cheap chain that it had not measured

**Fixed.** A backer whose queue is full still takes one block of a chain whose cost it knows. It measures unknown chains one at a time. With equal shares that was quick. In the one queue each of forty hostile chains had its turn first, and an honest block of 1 ms waited over 40 s.

A chain's allowance now bounds its time, so one that may declare at most 50 ms counts as known. The same run then gave 15.1 s. The cause was found by reading, and is confirmed only by that run.

**The test.** The strategy `unmeasured-chain.toml`, in the landing check.
