# Bug 1648: signals carried the URLs of an edited genesis

**Fixed.** A reader of the courier suspected it.

The old epoch takes a signal only with the URLs that were endorsed, and a validator sent those of its genesis file. If all had edited theirs, no signal came, and no log said why.

For the closing that is right, since clients would be sent to the endorsed URLs. The adoption lapses, and the log now has the cause.
But without a receipt the old epoch never retires, so that now names the URLs which the old epoch has. A liar's list wastes one round.

The test is `a_receipt_is_taken_although_a_url_in_the_genesis_was_edited`.
