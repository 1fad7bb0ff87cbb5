# Bug 4068: idle connections end the Ethereum node

**Fixed.** An outside tester, who tried other projects' bug reports on the Ethereum node, found it. With the usual limit of 1,024 files and 1,100 idle connections, the node ended when its log needed a new file.

**The cause.** Nothing bounded the connections, or the files that the two databases keep open.

**The fix.** The node raises its limit as far as it may, up to 65,536. Clients get half of it, and each database an eighth. Further connections wait in the system's queue.

**What is left.** A crowd that holds all those places keeps other clients out, so a public node needs a proxy that limits each address.

**The test** is in `operating.test.mjs`.
