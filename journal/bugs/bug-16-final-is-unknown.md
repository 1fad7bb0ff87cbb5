# Bug 16: a final block was called "unknown" after 48 hours

**Fixed.** This is the validator's part. The gateway's is in the journal of bug 21.

**How it showed.** With no fault at all, the status and the bundle of a chain's final tip got 404 `unknown-block` after two days, and a retry of its
post got `unknown-parent`.

**The cause.** Denials prove only that a block was never saved *or* is over. Once its proof had been pruned, `absence.rs` took them for the first.

**The fix.** "Unknown" now also needs the validator's own archive to hold every final proof since genesis (see bug 5). That needs no clock, and holds
after a wiped disk or a snapshot: while proofs are missing, the answer is "try again". Once any final proof has had its life, the answer is 410 `no-record`,
which says just what the denials prove. A chain's final tip is in the state, and gets `expired`.

Two more roads to a wrong answer were closed on the way.

- One liar could bring the signed header of an old final block, and the validator then called it "received" and "not final". At a final number, a
  header without a ruling now counts only if another block is known to have won.
- By number, a proof was "expired" after one retention time if enough validators lacked it, although it lives for two. That now takes knowing that it has had its
  life, so the notes of old tips in `ages.rs` are gone.

**What was not done.** Keeping every final id for good would give `expired` for all of them. It takes 35 MB more of disk and memory for each day at full
load, for ever, and a new disk could not verify the ids without the headers.

**The tests.** In `sim/tests/durability/proofs.rs`: `a_final_block_is_never_unknown_even_on_new_disks`,
`a_liar_who_kept_the_header_of_an_old_final_block_cannot_have_it_called_not_final` and `a_validator_that_still_lacks_proofs_calls_nothing_unknown_or_expired`.
All three fail without the fix. On real processes the case `final_is_unknown` of `testing/promises/cases.py` holds. In its first form it failed, because time
switched off no longer ages anything and the bundle was still served. It now waits out a retention of 30 s, and also asks after the tip's parent.

**The cost.** A new code. In a network that is over two days old, a mistyped id, or a block that is still being handed in, gets 410 `no-record` where it got 404.

## The second reading

No road was found to `unknown-block`, `no-record` or `expired` for a final block within its time. A tip could stay at "try again" for good, in two ways, and an invalid
block can still be called unknown early: see bug 5. The drill's check of rebuilds takes `no-record` exactly where it took `unknown-block`, after the block's time, so it is as strict.

**Who found it.** The review of commit 5a09828.
