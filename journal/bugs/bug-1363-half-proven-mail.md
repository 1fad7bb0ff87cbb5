# Bug 1363: One lost message held back a block's letters to other chains

**Fixed.** It was found by reading, during the fix of [bug 1160](bug-1160-dropped-mail.md).

**How it showed.** A queued block sent to two chains, and its proof expired while the gateway was away. So did another producer's later message to one of them. The outbox then had nothing for the other either.

**The cause.** A message's proof needs the later messages of its pair. The first receiver that lacked them ended the work on the whole envelope.

**The fix.** Each letter is proven and filed by itself. The envelope stays until all are decided. Nothing else was tried.

**The test** is the case `half_proven_mail`.

**What it cost.** One write for each receiver of such a block.
