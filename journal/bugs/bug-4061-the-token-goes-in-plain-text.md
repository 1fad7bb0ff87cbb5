# Bug 4061: the Ethereum node sends the gateway's token in plain text

**Fixed.** A tester who followed the documents as a new user found it, with `--gateway http://` to another machine. Whoever reads that token can have blocks signed.

**The cause.** The node has its own HTTP client, which had missed [the rule](../decisions/network/tokens-in-plain-text.md).

**The fix.** It refuses to start, unless it is given `--plain-http` or `LATTICE_PLAIN_HTTP`, as the other clients do. It follows no redirect.
`lattice-client` itself would not have helped: it calls validators and has no token, and it links the rules' compiler. The node shares the checks of proofs with it, and [its authorities](bug-4076-the-node-ignores-the-ca-file.md).

**The cost.** A node on a private network needs one more option.

**The test** is `gateways::the_token_crosses_no_network_in_plain_text`.
