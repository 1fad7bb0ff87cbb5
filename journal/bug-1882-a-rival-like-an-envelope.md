# Bug 1882: On a chain without mail, a rival that looks like an envelope gets `wrong-mail`

**Open.** The test of the gateway's fixes at 9adacbd8 found it. The rival was another chain's prepared bundle of the winner's bytes. A client that prepares it again gets the same answer for ever.

**The cause** is [the fix of 1822](bug-1822-twins-with-envelopes.md): `has_body` opens any envelope, whether or not the rules use mail. No fix has been tried.

**The test** is the case `rival_like_an_envelope`, which is expected to fail.
