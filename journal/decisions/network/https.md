# Servers speak HTTPS themselves, and their reads are open to browsers

**The problem.** A gateway's token crossed the network in the clear. No client could call `https://`, so not even a proxy could add TLS. No page of another origin could read, and a cache could keep `not-final`.

## The provider

The first guess was ring, as the lightest to build. But the mesh needs aws-lc already, so ring would have been a second library. And reqwest without its default provider wants one installed for the whole process, in every program that uses our library and makes a client of its own. So rustls runs on aws-lc.

## What it costs

`experiments/https/measure.py` times blocks from the post to finality, with seven validators and eight gateways. Each row is three runs of a release build, taken in turn on 16 quiet cores of an AMD EPYC. A run has 130 to 180 blocks, so its p99 is about its second worst. Gateways still consulted a quorum for each post then.

| round trip | scheme | mean, ms | p99, ms |
|---|---|---|---|
| 0 | HTTP | 218, 203, 203 | 470, 404, 371 |
| 0 | HTTPS | 215, 208, 206 | 432, 390, 423 |
| 50 ms | HTTP | 722, 723, 711 | 961, 932, 905 |
| 50 ms | HTTPS | 714, 711, 705 | 928, 918, 871 |

The mean rose by 0.8% on loopback, and fell by 1.2% with a round trip, for no reason that we know. The p99s overlap, and on loopback they vary by far more than 3%. All processes together took 3% more CPU.

A new connection costs one more round trip. Among hundreds of validators fewer connections are reused, and that was not measured. Nor was a single `lattice submit`, all of whose connections are new. The script's relays delay bytes, but hide TCP's slow start.

## Smaller choices

- **A renewal is found by reading the files every 2 s.** A signal would need a hook in each ACME client, and a watch on the files misses a link that is replaced.
- **`LATTICE_CA_FILE` adds to the system's authorities.** `SSL_CERT_FILE` replaces them, which fails a network whose operators use both kinds.
- **Reads are counted in fixed windows of 5 s,** so the table is emptied as a whole and needs no sweep. The default of 1,000 a second is a judgement, not a measurement. Gateways have no such limit, since only loopback or a token's holder can read there.
- **`X-Forwarded-For` is not believed.** That needs a list of proxies, and lets anybody choose an address if the list is wrong. The proxy limits its own callers.
- **Three metrics changed their names** from `_ms` to `_seconds`, since `promtool` refuses the former.
