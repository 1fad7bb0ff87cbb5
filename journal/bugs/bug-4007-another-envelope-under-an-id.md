# Bug 4007: a standby keeps another envelope under a block's id

**Fixed.** An outside tester of the clients prepared one body at two gateways, and posted it at the second while the first's block was included. The standby then served and archived the wrong bytes under that id, and refused every next block with `wrong-mail`.

**The cause.** A repeat of an included block was queued with that block's header and the posted bundle. They agreed in their line, which leaves the envelope out. Everything else trusted the pair.

**The fix.** The posted bundle is kept only if it has the header's length and chunk root. Otherwise the block's own is fetched from the validators before the post is answered.
A log of version 4 may have such a pair already. So a queued bundle whose envelope is not its header's counts as damaged, and is fetched again. A mailbox is remembered only under its own root, and the archive gets an envelope only under a header that describes it.

**It costs** such a repeat one fetch. If that fails, the repeat gets 500 and not 200. A bundle with an envelope is hashed once more when it is read from the queue, and encoded once more when it is archived.

**The tests** are `a_repeat_of_an_included_block_queues_that_blocks_own_bundle` and `another_envelope_than_the_headers_counts_as_lost`.
