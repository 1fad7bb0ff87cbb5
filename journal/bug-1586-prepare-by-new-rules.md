# Bug 1586: A standby's `/prepare` refuses a stored body that then becomes final

**Open.** The test of the gateway's fixes at 16a10202 found it. Only posts look for a stored block of the outgoing rules (bug 1622), and they compare bundles and not bodies. No fix has been tried. Its test is `prepare_by_new_rules` in `testing/promises/failover_cases.py`, which is expected to fail.
