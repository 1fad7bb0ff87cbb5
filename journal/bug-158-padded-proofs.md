---
summary: "A gateway kept a liar's padded proofs, and served them to every later reader."
---

# Bug 158: a gateway kept a liar's padded proofs

**Fixed.**

**How it showed.** By a second reader's reading, and then in the test.

**The cause.** A proof may lead from its relay header through any number of later ones to a certificate. So a liar can make an old proof up to 16 MiB long, and it stays genuine.
A gateway kept the last 512 proofs whatever their size, which a reader and a liar together could make gigabytes, and gave the long one to all who asked later.

**The fix.** A proof that was fetched for a reader is kept only if it has at most 16 relay headers. The next reader gets another validator's.

**The test.** `gateway/tests/gateway/padded_proofs.rs` failed before.

**The cost, and what stays.** An honest long proof is fetched again for each reader. The reader whose request reaches the liar still gets the long proof. It is true, and cannot be cut without an earlier certificate.
The proofs that end the gateway's own deliveries are always kept, since its statuses rest on them. A liar can add only the headers since the ruling to those. They are few unless the gateway was away, and then at most 64 blocks were waiting.
