# Bug 4067: the Ethereum chain stops when its gateway gets a new disk

**Fixed.** A tester of the Ethereum node under faults found it. The gateway wrote a new token, and the node got 401 for good.

**The cause.** It read the file once. **The fix.** It reads it for each request, which costs a few microseconds.

**The test** is `gateways::a_new_token_is_used_at_once`.
