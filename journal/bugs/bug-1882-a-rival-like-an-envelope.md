# Bug 1882: On a chain without mail, a rival that looks like an envelope gets `wrong-mail`

**Fixed.** The test of the gateway's fixes at 9adacbd8 found it. The rival was another chain's prepared bundle of the winner's bytes. A client that prepares it again gets the same answer for ever.

**The cause** is [the fix of 1822](bug-1822-twins-with-envelopes.md): `has_body` opens any envelope, whether or not the rules use mail.

**The fix.** Beside a child without mail, a post counts as prepared only if the chain's rules use mail, it has a mailbox, or this gateway has prepared that bundle.
On a chain with mail, such bytes may still be a body. `/prepare` now gives that `wrong-parent`, which ends the loop there too.
`Client::is_twin` had the same mistake, and now goes by the winner's header. No test shows that part.

**The test** is the case `rival_like_an_envelope`, which failed before. **The cost** is a fetch of the rules for such a post.

**Since [bug 2323](bug-2323-lost-after-an-undone-upgrade.md),** such a post always gets `wrong-mail`, and `/prepare` then calls it lost.
