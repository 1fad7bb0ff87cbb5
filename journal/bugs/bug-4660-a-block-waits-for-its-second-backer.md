# Bug 4660: a block that one backer has taken waits long for a second

**Fixed.** A developer found it when cheaper signatures shifted a simulated run. It has not been shown on real processes.

**How it showed.** Forty chains offered four validators twice what they could back. `when_backing_is_the_bottleneck_the_backers_queues_keep_accepted_waits_short` failed, since one accepted block waited 32 s against its limit of 30. The p99 was 13 s.
Over ten seeds the longest wait was 13 to 23 s before that change, and 15 to 32 s after it.

**The cause.** One backer had room and took the block. No other took it for 22 s, since their queues were full whenever its producer asked, and newer blocks took each place that came free. Nothing bounded that wait but luck.

**The fix.** A backer that holds a chunk of its chain's next block knows that another backer has taken it. That block passes a full queue once it has been refused for 4 s (`backing/gate.rs`). The limits on memory and rate, and its turn in a shortage, still hold.

**The cost.** A lying backer can spread a block that nobody had room for. Its chain can so get its next block into a full queue, as fast as its bucket allows, where it takes its turn with the other chains.
Over twelve seeds the longest wait is now 15 to 22 s, and chains are served as evenly as before.

**A first fix let such a block pass at once.** The longest wait was then 14 to 22 s too. But the least served chain got no block during the load in ten of twenty seeds, against one of ten. Probably third backers took places in vain.

**The tests** are the one above, and `only_a_chains_next_block_that_a_backer_has_taken_passes_a_full_queue_once_it_has_waited`.
