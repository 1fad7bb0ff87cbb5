# Bug 1923: A test of orders failed now and then under load

**Fixed.** CI found it, in `a_chain_update_that_takes_effect_is_not_called_rejected`. Nine runs on a busy machine passed. With its stand-in validators paused for 18 s, one of five failed with "the order had no effect".

**The cause** was in the stand-in, which did two things that no network can. Its lagging validator proved old terms with the caller's fresh nonce, under everybody's signature.
A command that fell back on that proof signed an old sequence number, which the stand-in obeyed all the same. And its rejections named no version of the terms, so they counted once the command had run for `stall_ms`.
The second was our first guess, but the run that failed shows the first.

**The fix.** The lagging validator proves no nonce, and each rejection names its version. The liar names the one that the command believes. The assertion is unchanged.
