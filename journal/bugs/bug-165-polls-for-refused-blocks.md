# Bug 165: producers' polls for refused blocks loaded an overloaded network

**Fixed.**

**How it showed.** With [bug 164](bug-164-questions-starve-the-relay-chain.md) fixed and admission made strict, 3.5 of the 9.3 million messages in `six-hundred-overloaded` were lookups and their answers.
Empty relay blocks still took over 2 s while no block was pending.

**Who found it.** A developer, in that drill's report.

**The cause.** A delivery begins to poll for its block's proof after 4 s, even if every backer has refused the block. A validator that has never seen a block asks all the others before it says so.
So each refused block cost about 1,200 messages for each of its polls, and the more admission refused, the more it cost.

**The fix.** While a block is waiting, because many backers were too busy for it and no two have taken it, each poll is put off for up to 45 s. That ends as soon as the block moves.
The polls never stop, since the busy backers may lie. A final block is also found by its number, as before.

**The test.** `a_block_that_backers_are_too_busy_for_is_polled_rarely_but_for_ever`. In the next drill, lookups were not among the 22 most frequent kinds of message. The simulator's producers make no lookups, which is why it never showed this.

**The cost.** A delivery that never gets a certificate, and is told "busy" by seven backers, can learn up to 45 s later that its block was ruled invalid or orphaned.

**What is left.** Anybody can still cause such lookups, within each validator's budget of 5,000 messages a second.
