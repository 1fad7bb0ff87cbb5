# Bug 4022: other servers gave an older tip after `wait=final`

**Fixed.** An outside tester of the promises found it, in version 4.

**How it showed.** After a post had ended with its quick proof, other gateways and followers gave the tip before it about 25 times in 30, and history ended early. It took no fault.

**The cause and the fix.** Reads went by the relay chain's ruling, which comes about half a second later. [A current read now asks a quorum for its locks](../decisions/reads/reads-miss-no-quick-proof.md), and waits for the ruling if a quick proof may exist. That page has the cost. [Bug 4224](bug-4224-proven-reads-miss-a-quick-proof.md) is the rest.

**The test** is the case `reads_miss_no_quick_proof`.
