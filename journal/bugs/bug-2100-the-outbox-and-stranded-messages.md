# Bug 2100: The outbox gave 410 at a stranded message, and hid the later ones

**Fixed.** It was a lead from a reading of the fix of [bug 1528](bug-1528-a-message-before-a-lost-one.md), and the gateway's developer reproduced it at a33eabe7.
The sixth of seven messages was lost, so after a change of validators the fifth had no proof. `/outbox?after=4` said that the later blocks had expired, although the seventh was on disk and could be proven.

**The cause.** The failure to renew the first kept letter was the whole answer.

**The fix.** Such messages count as lost, so the letter begins later. Until the gateway has looked everywhere for the message that would prove them, the answer is 503.

**The test** is the case `outbox_past_a_stranded_message`, which failed before. **The cost** is one more search for each run of stranded messages.

**A lead that was no bug.** A letter [can end early](bug-1864-lost-before-it-looked.md) after 5 s, as it does at 4 MiB or 4,096 messages. It passes over nothing, and claims no total. The receiver's inbox counts by the sender's tip, or calls that peer `uncertain`.
In the same case it still shows seven waiting after a letter with four. The manual now says to repeat the import.
