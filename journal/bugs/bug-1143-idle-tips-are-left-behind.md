# Bug 1143: Retirement leaves an idle chain's proof behind

**Fixed.** The second test of the operator's tools at 17f47d9e found it. If all new validators are down until the old ones retire, nobody serves an idle chain's newest proof.

It showed in two runs of two. Retirement does not wait for the new validators' fetch, and nothing reads `retired.HASH.json`.

**The fix.** An old validator retires only once a quorum of the new ones answers true at `/v1/change/inherited`, and `change status` waits for the same. It notes that answer, since the new epoch may retire first.
That answer also covers the evidence and idle chains' mailboxes. The new validators keep asking the old ones after those are overdue.

To delay the receipt instead would not do, because any one new validator can deliver it. Nor would reading the old validator's file, because all operators may have left.

**The tests** are `an_epoch_retires_only_once_the_next_has_the_proofs_of_idle_chains` and `a_change_completes_while_half_of_each_epoch_run_version_2`.
**The cost:** the old validators keep their disks for as long as a third of the new ones are down, or run 17f47d9e.
