# Changed tests: the Ethereum chain, at the release

| test | change | why | why it is as strict |
|---|---|---|---|
| `ethereum/tests/faults.test.mjs`, the forger | Until the verdict, the gateway can hand blocks only to the two liars | It failed twice in four runs on a starved machine. The run that was traced showed why: an honest backer refused the forgery, and the gateway ran the rules and dropped it before both liars had voted. That is right, but then nobody is caught | Every assertion, limit and fault is the same. The forgery must still be included, ruled invalid, and its backers disabled. It then passed 12 runs of 12 |
| The bridge's tests | They poll for a receipt, and no longer use viem's wait | That wait looks once at each new block, and anvil makes no further one. Under load it hung in 1 of 1,770 sends, with the receipt there. Polling hung in none of 4,995 | The limit is the same 180 s |
