# Bug 1881: A repeat got 200 for a twin with another `take`

**Fixed.** The test of the gateway's fixes at 9adacbd8 found it. A standby made a queued body final with one message where two were named. The first gateway, restarted, gave 200 to the first bundle.

**The cause.** The fix of 1821 answered the repeat of any own block with its twin, although a restart forgets [what was asked for](bug-1587-another-envelope.md).

**The fix.** That path is gone. Such a post gets `wrong-mail`, which costs one more request. The case `twins_with_other_messages` demands it.
