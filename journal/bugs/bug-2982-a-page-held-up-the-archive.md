# Bug 2982: one page of history with bundles could hold up every read of an archive

**Fixed.** It showed when a follower's sync was first timed. Four new followers in a row each got 22 blocks or none, and then nothing.

Four readers of an archive work at once, and the others queue. A page asks for eight proofs ahead, and stops polling them while it waits for four bundles.
The queue gave its turns to those unpolled reads, which kept them. The bundles waited behind them, and so did every other reader, until the caller hung up. No answer was wrong.
A gateway remembers its last 512 proofs, which need no turn. So it takes a longer history or a restart, and the followers' cases had four blocks.

**The fix.** Each read takes its turn in a task of its own, which ends with its caller. The case `a_follower_copies_a_long_history` fails without it.
