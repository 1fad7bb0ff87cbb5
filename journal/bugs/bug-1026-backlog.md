# Bug 1026: A backlog of payments stopped `receive` for good

**Fixed.** The test of messages and payments at 17f47d9e found it, on real processes.

**How it showed.** With 10⁷ fuel and 1,000 waiting payments, each `receive` got 422.

**The cause.** It took exactly what the inbox offered, which cannot know what the rules spend. The body repeats the messages, so the gateway cannot take fewer by itself.

**The fix.** `receive` halves its messages until the block fits. That costs up to 15 more runs of the rules.

**The test.** The case `backlog`, which fails on 17f47d9e.
