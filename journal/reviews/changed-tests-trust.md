# Tests changed for signed words, halts and retired keys

| test | why | what replaces it, and why that is as strict |
|---|---|---|
| Every stand-in for validators: `client/tests/{crowds,denials,deliveries,thirds,fuzz}`, the gateway's `stand_in.rs`, `mail`'s and `cli`'s `liars.rs`, `one_liar.rs`, `promises/liar.py`, `outside/impostors.py` | An unsigned answer is now silence | They sign each answer, lies included, with the right validator's key. No lie, limit or assertion changed. |
| The proxies of `crashes.rs` and `order_cases.py` | They dropped headers | They pass the nonce and the signature on. |
