# Bug 255: a validator stopped when its verdict raced an adoption

**Fixed.** Liars stopped with "two checks disagreed" in `dispute-flood` and `full-thousand-malicious`. No promise was broken, but the drills failed, and called them honest.

**The cause.** The signer recalls only synced verdicts. While a liar's "valid" was on its way to the disk, `faulty` + 1 votes for "invalid" arrived.
The voter found no verdict, and adopted theirs. The store rightly refused a second, opposite one (R10). The erasure coder was suspected too, but 3.6 million rebuilds gave no wrong one.

**The fix.** The context knows which verdicts are being synced, and nothing is adopted for those blocks. A drill says whether a validator that stopped was honest.

That race was also all that could save an honest machine that miscomputes from being disabled. So now a validator whose verdict the votes refute raises the alarm, and signs neither a vote nor an approval with it.
What it sent before the proof came cannot be taken back.

The tests' liars run the same code. They would have stopped voting for their own invalid blocks, which makes the attacks milder.
So the seam through which they lie says that they do (`Validation::is_sincere`).

**The tests** are in `validator/src/disputes/tests.rs` and `voting.rs`, and `a_verdict_that_the_votes_refute_gives_no_approval`.
