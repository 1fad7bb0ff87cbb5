# Bug 2380: one proxy counts as all validators

**Fixed.** The manual admitted it, and advised TLS, which is off by default and ends at a proxy.

**How it showed.** One proxy before four honest validators answered 404 for a final block, and the gateway called that block unknown.
Another repeated their true vouchers from a moment before, and the gateway gave the tip 1 after block 2 was final.

**The cause.** Clients counted answers by the URL that they had called.

**The fix** is [a signature on each answer](../decisions/reads/signed-words.md).

**The tests** are the cases `unsigned_denial` and `replayed_vouchers`, which both fail on aaa20719, and `a_proxy_cannot_speak_for_the_validators` among 600.
