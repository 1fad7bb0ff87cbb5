# Changed tests: the Ethereum chain

| test | change | why | why it is as strict |
|---|---|---|---|
| `ethereum/tests/faults.test.mjs`, the kills | The harness makes one request before the test starts. All four senders must now have paid, and not only one | One run hung. Two senders had never got a request through, although the node was restarted ten times since. The first kill had hit the program's very first `fetch`, which in Node.js 20 then never ends. A server that closes each connection at once shows that without our node | The kills, their timing and the load are the same |
| `ethereum/tests/limits.test.mjs`, old balances | 140 blocks in place of 135, and it also checks traces and old receipts | The node keeps 128 states in place of 120 | It asserts all that it did |
