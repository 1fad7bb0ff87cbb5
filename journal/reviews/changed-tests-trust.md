# Tests changed for signed words, halts and retired keys

| test | why | what replaces it, and why that is as strict |
|---|---|---|
| Every stand-in for validators: `client/tests/{crowds,denials,deliveries,thirds,fuzz}`, the gateway's `stand_in.rs`, `mail`'s and `cli`'s `liars.rs`, `one_liar.rs`, `promises/liar.py`, `outside/impostors.py` | An unsigned answer is now silence | They sign each answer, lies included, with the right validator's key. No lie, limit or assertion changed. |
| The proxies of `crashes.rs` and `order_cases.py` | They dropped headers | They pass the nonce and the signature on. |
| The vectors "from the … epoch to the …" whose proof is older than the genesis, and "from version 3 to version 2" | They demanded what bug 1341 is | Each is now two cases on the same files: refused by default, and valid with `trust_epoch`. |
| `changes.rs` in `relay`: proofs of four epochs under four geneses | The same | It trusts epoch 1, so each forgery must still fail for its own flaw. |
| `a_later_genesis_refuses_a_block_that_retired_keys_invent` | It was expected to fail | It passes, and also tries an older number. |
