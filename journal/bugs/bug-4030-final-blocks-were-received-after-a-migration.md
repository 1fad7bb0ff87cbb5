# Bug 4030: after a migration, validators called final blocks `received`

**Fixed.** An outside tester who recorded clients' requests found it.

**How it showed.** With a short retention, chunks outlived their proofs. After a migration those final blocks were `received`, and "waiting for two backers". Proofs that every disk has lost do the same.

**The cause.** A block with a chunk and no ruling was taken for one that had only been stored.

**The fix.** It is `received` only if its number is beyond the tip with which its chain arrived, or another block is final there. Otherwise nobody can tell, and its status gets 503 until the estate has had its life. `/v1/blocks/{id}/header` now answers from the estate, so gateways and commands still get its bundle.

**The cost.** Such a status gets 503 for up to two days, and 410 only then.

**Test.** The case `revived_without_proofs_or_chunks`.
