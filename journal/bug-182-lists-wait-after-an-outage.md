# Bug 182: After a long outage of reads, `chunks_missing` stays at 1 for minutes

**Open.** No answer is wrong, and nothing is lost. But the operator may not replace the next disk meanwhile.

**How it shows.** The check of the promises found it, in the new act `long_lost`. All reads failed at four validators of four for 220 s. The chunks came back, but `chunks_missing` stayed at 1 for 95 to 114 s, against a limit of 90.
`inventories_in_doubt` was 0. After an outage of 130 s it took 7 s.

**The cause is not established.** The first guess was the pause before a doubted list is read again, which doubles during the outage.

**What failed.** [A patch](../experiments/lists-after-an-outage/README.md) ended those pauses when unreadable chunks came back. With it, three validators were whole after 14 s, but the fourth still said 1 until it was wiped, 95 s after the outage.

**What is left to try.** Log which part of the count is the 1. It may be a proof, since the archive could not be read either, or a list that is still awaited.

**The test.** `python3 testing/promises/check.py long_lost` has failed in both of its runs. It takes seven minutes, and CI does not play it.
