# Bug 1526: After a failover, the repeat of a final bundle got 409

**Fixed.** The test of the clients at a2351c27 found it. The standby's own parent was still queued, while its twin was final.

**The cause.** In the first epoch, only a block that had ended was compared with the final one.

**The fix.** So is now any that is not included, once its number is final. That costs one proof. The test is `a_repeat_on_a_queued_block_whose_twin_is_final_is_no_fork`.
