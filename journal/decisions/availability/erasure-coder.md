---
round: 1
topic: "Bundles"
summary: "We hash many chunks at once and none twice, since hashing cost more than coding."
---

# The erasure coder

About 60 validators rebuild and re-encode every block, so at full load the coder runs 600 times a
second across the network. Earlier research chose the library: commonware's Reed-Solomon in 1 KiB
stripes, with BLAKE3, at 10 ms a check without decoding and 21 ms with. Of those 10 ms, 6 were the
Merkle root. So the hash, not the code, was the thing to attack.

## What we did

**Hash across chunks, not along them.** BLAKE3 is a tree over 1 KiB pieces, and our stripe is
1 KiB of every chunk. Each SIMD lane takes another chunk, while the stripe is in the cache. The
leaves are still plain keyed BLAKE3, so anyone can check a chunk with any implementation. It also
means that a check never holds the 10 MB of recovery chunks, which matters with 600 validators on
one machine. The price is a batch function that the `blake3` crate exports but does not promise to
keep; a test holds it to the plain hash at 549 lengths. One streaming hasher for each chunk would
have avoided that, but fed 1 KiB at a time it cannot use SIMD. We did not build it.

**Do not hash a chunk twice.** A `ProvenChunk` remembers its leaf. Only the leaves of the exact
`data_chunks` that fix the codeword may be reused: reusing a further one would hide that it lies
off the codeword. And since those leaves cover the padding as sent, the padding is checked for zeros.

**Do not encode after decoding.** The decoder's transform yields the missing recovery chunks too.

**Round chunks up to 64 bytes,** the block of both coder and hash. A 4,000-byte bundle gets chunks
of 64 bytes rather than 20, beside a proof of 320.

## Figures

`cargo run --release -p lattice-erasure --example speed`. Median ms, 200 of 600, on a 2.3 GHz Xeon
with AVX-512 and a load of about 7 on 32 cores. Rebuilding includes checking the root.

| bytes | root | encode | prove 200 | rebuild | a quarter gone | all data gone | plain tree |
|---|---|---|---|---|---|---|---|
| 4,000 | 0.04 | 0.06 | 0.22 | 0.05 | 0.10 | 0.09 | 0.07 |
| 100,000 | 0.12 | 0.28 | 0.30 | 0.13 | 0.30 | 0.29 | 0.32 |
| 1,000,000 | 1.0 | 2.5 | 0.68 | 1.0 | 2.7 | 3.2 | 1.4 |
| 5,242,880 | 5.6 | 18.9 | 1.8 | 5.5 | 14.8 | 15.5 | 5.1 |

"Plain tree" is the road not taken, kept as `Encoding::from_shards`: hashing 600 finished chunks
one by one. That alone costs about as much as our encoding and hashing together.

## What the figures say

- For a small bundle, proving 200 chunks costs six times the root of the whole bundle, before any
  network cost. Small bundles should be fetched whole.
- A wrong guess: we gave each recovery chunk its own allocation, expecting the allocator to reuse
  them. glibc hands the memory back to the kernel between calls, and `encode` pays for it in page
  faults. In a later pair of runs it took 13.4 ms, and 8.2 ms with `MALLOC_TRIM_THRESHOLD_` and
  `MALLOC_MMAP_THRESHOLD_` raised. We left it: only backers keep chunks, and the cure is resident
  memory in every validator.
- Nothing was measured without AVX-512.
