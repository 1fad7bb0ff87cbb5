# Bug 1924: A half-spread block holds up a gateway that has lost it

**Open.** It is the cost of [the fix of 13](bug-13-gateway-lost-disk.md). A gateway loses its disk while a block is being spread, and some validators are silent. It then takes no other block in that place.

**No rule of the gateway can end the wait.** Among four validators, a block takes three signatures to be stored and two chunks to be rebuilt. Say that A lists it, B and C have no chunk, and D is silent.
Perhaps only A ever got one. Or A, B and D have stored it, B lies, and D is slow. The gateway hears the same in both, for as long as D is silent, and in the second a new block would race a stored one.

**A try that failed.** The gateway waited only for a block that a third and one list. The expected failure then passed, but `a_wiped_gateway_carries_on_from_its_saved_blocks` failed: where liars deny a stored block, it signed a sibling.

A second round of votes would tell the two apart, if a block counted as stored only once a quorum had its certificate. That changes the protocol, and costs every block a round trip. It was not tried.

The wait ends when D answers, the block is posted again, its chunks expire, or `--force-block` is given. No answer is wrong meanwhile.

**The test** is `a_half_spread_block_does_not_hold_a_gateway_up`, which is expected to fail.
