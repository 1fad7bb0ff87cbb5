# Bug 2090: A file of letters that came back was deleted too early

**Fixed.** The test of the last fixes found it, and the fix of [bug 2060](bug-2060-letters-that-come-back.md) caused it. A file with letters for two chains was away during one read.
Once the first receiver had taken its part, the gateway removed the file, and the second one's message was gone.

**The cause.** A file is lost for all its receivers, and regained only for the one who asks. The removal looked only at what was not lost.

**The fix.** A file also stays while it counts as lost for any receiver.

**The cost.** Such a file may stay until the next start.

**The test** is the case `letter_for_two_comes_back`, which failed before.
