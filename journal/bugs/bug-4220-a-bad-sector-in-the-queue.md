# Bug 4220: one bad sector in a final block's queued file stops the chain for good

**Fixed.** An outside tester of the clients made reads of that one file fail. The gateway gave 503 to every post, also after restarts, although validators served the bundle.

**The cause.** A bundle is read once more for the archive or the outbox, and the gateway insisted on that read. Meanwhile it counted its disk as failing, and retired no later block.

**The fix.** It fetches the final block's bundle from the validators, and then removes the file. If they have none, the file may be the only copy. It then stays, is named in the log, and is tried every 10 s, without holding up posts or other files.

**It costs** one fetch. While such a file stays, neither the archive nor the outbox calls anything lost that it could hold.

**The test** is the case `bad_sectors_stop_no_gateway`.
