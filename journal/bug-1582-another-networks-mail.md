# Bug 1582: A backup of another network's mail was imported

**Fixed in part.** The test of the gateway's fixes at 16a10202 found it. Its chains had the same names, and its letters replaced sound ones.

An import now verifies each letter's proof, unless that is of a later epoch than the gateway knows. It costs one check for each letter. Its test is `another_networks_mail` in `testing/promises/failover_cases.py`. It has not been run without the fix.
