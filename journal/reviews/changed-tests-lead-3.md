# Tests that changed with the host function for curves, and one more

| test | what changed | why it is as strict |
|---|---|---|
| Ethereum: "one that would take seconds is dropped" | It burnt its gas on P-256, which now takes 0.15 s and is let in. It burns it on a long `MODEXP` | The same is demanded of the one kind of work that still passes a transaction's share |
| "the worst that the budget lets in is final" | P-256, BN254 and BLS12-381 get all the gas, where they had an eighth to a half | Stricter |
| The client's `a_current_stage_takes_one_request_among_600_…` | It failed in the landing check, and in 8 of 16 reruns. Four readers verify their proofs on real threads, so the first could begin a round that the others missed. Now one reader goes first, and four then share the next round | One reader has the same limits, and four still get one round. It newly demands that a quorum is asked. Those four wait 1.8 s for their round, and may read again once in each round trip of that. A second reader confirmed the cause, asked for that bound, and also found the abandoned seat's test as strict |
