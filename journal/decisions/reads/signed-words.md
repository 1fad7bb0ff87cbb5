# Signing what has no proof

One proxy could [count as all validators](../../bugs/bug-2380-one-proxy-for-all.md). The first report named denials and vouchers.
A search for what clients count found some 30 places: also lists of held blocks, of chains and of mailboxes, heights and ticks, the closing and its successor, refusals of orders, and "inherited".

## Options

| option | verdict |
|---|---|
| A signed type for each word | Not built. About 30 types, each with a question to get right, and the next route would be forgotten. |
| **One layer that signs the request and the answer** | Chosen. No body changes, and a new route is covered by itself. |
| Pinned TLS | Not built. It breaks proxies that end TLS, and browsers. |
| A MAC under a key agreed with the identity key | Not built. About 1 µs, but it uses a signing key for key agreement, and each validator would keep a key for each stranger. |
| BLS, summed up | Not built. Vouchers differ by height, and one signature costs several times an Ed25519 check. |

## What it costs

By `cargo run --example word_cost`, in the optimised test profile on a busy machine, five rounds of 600: **21 to 25 µs to sign, and 37 to 43 µs to verify.** A key's first use takes 61 µs.

A current look among 600 so costs its gateway 24 ms of CPU (calculated). That is spread over the tasks that read the answers, as they arrive.
At the target's 71 posts a second, each validator signs for 1.6 ms a second. A request grows by 81 bytes, and its answer by 149.
Checking the vouchers in one batch would halve the CPU, but add 10 ms after the last had come.

## What the first design missed

- **The body of a post is part of the question.** Otherwise a proxy spoils an order, has a third and one sign its refusal, and passes the true one on later. The server hashes what it has read.
- **So is `lattice-header`,** on which `/v1/admission` answers.
- **The path must be exact.** To skip up to `/v1/` would have let a proxy get `no-route` signed for any question.
- **Proofs, rules with the right hash, and "try again" are not checked.** A cache may serve a proof with another request's signature, and it is still a proof.
- **Liars in tests must sign.** Otherwise each such test would pass because its lies were never read.
- **An epoch that signs nothing could name any successor,** with the proxy's own keys. Its closing is now verified.

For such an epoch's denials, to have `faulty`+1 new validators each ask `faulty`+1 old ones takes 40,000 requests among 600. Twelve take 2,400, so there a proxy needs twelve liars to help it. That lasts for the two days after the upgrade.
