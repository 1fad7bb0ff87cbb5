# Bug 133: one lying validator parked 16 MiB in a gateway for each request that waited for a proof

**Fixed.**

**How it showed.** A tester of the clients had one validator of four begin an answer of 16 MiB to each poll for a ruling, and keep the last byte back. With 300 waiting requests the gateway passed 3 GB. With a silent validator it took 65 MB.

**The cause.** The library read up to 16 MiB of any answer, and nothing limited the sum.

**The fix,** in `client/src/sizes.rs`. A status, a header or a chain may have 64 KiB. Any longer answer needs its validator's turn, of which there is one, so a liar delays only itself.
Proofs are polled for all the time, so those of over 1 MiB also share four turns. A smaller limit on proofs would have been simpler, but nothing bounds the run of relay headers in a true one.

**The tests.** `liars_park_little_in_a_client` and `long_proofs_are_still_read`, in `client/tests/thirds/sizes.rs`.

**The cost.** One validator's long answers are read one after another. Liars can delay a proof of over 1 MiB, which takes some 2,500 relay blocks in a row without a certificate of their own.

**The bound.** By arithmetic, 199 liars can park about 260 MiB through polls, and each open request adds 64 KiB and the HTTP library's own buffers. Those are not small: the tester's 300 requests now take 426 MB, so a gateway's 1,024 would take about 1.3 GB. While a gateway's readers fetch rules that are not in the genesis, each liar that is asked can park one answer of 16 MiB.
