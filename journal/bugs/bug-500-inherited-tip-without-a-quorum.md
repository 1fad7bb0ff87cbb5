# Bug 500: without a quorum, a validator held back an inherited tip's proof

**Fixed.** It was never released. A validator that cannot catch up gives the proofs that it has. It gave an inherited one by the block's id, but answered 503
to the same read by number. The test of a lapsed change found it: it wipes one of four running validators of five, which stops that network.

The read by number now looks among the inherited proofs too.

The next run failed for a second reason. The wiped validator had not fetched the proof: it asked only the old epoch until its own state called that retired,
and the state had stopped. It now asks its peers whenever the old epoch fails.
