# Bug 4046: two late ticks ended a validator's quick votes

**Fixed.** An outside review of the design found it, in version 4.

**How it showed.** Two of four validators were paused twice for 160 ms, and none of the next six blocks got a quick proof.

**The cause and the fix.** It is [bug 2840](bug-2840-two-hiccups-stop-quick-proofs.md), whose page has the cause and the fix.

**The test** is the case `quick_proofs_after_a_hiccup`, with `a_noisy_host_is_not_starved`.
