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

**The first reader** still got the long proof. Now a client that is given over 16 headers asks a third and one, or eight at most, and takes the shortest. That has replaced the archive's own retries.
`a_reader_gets_a_short_proof_although_the_first_to_be_asked_pads_it` shows it. A limit on the length was not tried, since an honest proof can be long.

**The cost, and what stays.** An honest long proof is fetched up to nine times for each reader. A client still downloads the liar's proof, and keeps it if all eight lie too.
The proofs that end the gateway's own deliveries are always kept, since its statuses rest on them. A liar can add only the headers since the ruling to those. They are few unless the gateway was away, and then at most 64 blocks were waiting.

**Certificates of saving.** A leader can still shift value between those of one relay block. That breaks no promise: their sum proves that each listed holder signed, as [the protocol](../decisions/availability/argument-path.md) says, and no finality proof contains one.
