# Bug 1704: `change withdraw` and `move` exited with 0 while an earlier message could still undo them

**Fixed.** The second test of the operator's tools found it by reading. If the relay chain already showed what was wanted, the commands sent nothing.
But a command that was cut short may have left a message with the next number, in a pool or with a liar.

**The fix.** Each command ends only once its validator's number has risen, so it files the same wish again if need be.

**The test** is `no_earlier_message_undoes_a_withdrawal_or_a_move`.

**The cost** is one entry for each repeat. A repeated move uses up one of the 100, so a script could spend them all. It therefore does so only among the first 50. After those, a move to the present place exits with 1 and says what may still happen, where it first exited with 0.
A note on disk of moves that were cut short was not built, since the command may have run on another machine. `no_earlier_message_undoes_a_move_after_fifty` was expected to fail until then.
