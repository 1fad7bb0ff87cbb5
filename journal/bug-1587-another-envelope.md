# Bug 1587: A post gets 200 for the same body with other messages

**Open.** The test of the gateway's fixes at 16a10202 found it. It is the cost of [the fix of 1524](bug-1524-a-repeat-with-mail.md): only `head` shows that the block took other messages. A 409 there would make a team send twice whenever a message arrives between two tries, so the fix stays. Its test is `same_body_other_messages` in `testing/promises/failover_cases.py`, which is expected to fail.
