# The line: a block's lasting name

Each header has `parent_line` and `line = H(parent_line, H(body))`. Inclusion checks the first, and the verdict the second.

## The problem

An id covers the chunk root, the rules and the envelope. So one body gets another id after a change of validators, under new rules, or when it is prepared again. Gateways recognized such twins by fetching bundles and walking through ancestors, and 38 of the last 316 pages of bugs mention them. A wrong guess told a team that a final block had lost, and it paid twice.

## The options

| option | result |
|---|---|
| Take the chunk root out of the id | R2 rests on it: the producer's signature must fix the encoding |
| Only the body's hash | The same body on another parent would count as the same block |
| **A running hash of bodies** | One comparison with a proof tells whether a body is final on its ancestry |
| The same, with the head | Rejected, see below |
| Leave `parent_line` out, since the relay chain knows it | It saves 32 bytes. But a verdict would no longer follow from rules, header and bundle alone (R1), and a backer checks a block before its parent is included |

**The head is not part of it.** A post may name its head, so we asked whether two posts with one body and different heads are rivals. They are not. Other rules, or an envelope with another time, give the same body another head, and the body has been applied all the same. With the head in the line, that block would be called lost, with a proof, and its team would send the contents again. The final header has the head, so a team that cares can compare it.

**Where it begins.** At a registration, and at the last block of versions 1 to 3, it is the hash of that tip's number, id and head. Hashing the old bodies was impossible, since nobody must have them. A gateway can compute the start from its own queue. Old blocks have no line, so they are still compared by their bundles.

**Proofs** of a header with lines have version 2. An old verifier would otherwise call them malformed, and now it names the version. Each header has one version only, so no change to a proof leaves it valid.

## The cost

| what | cost |
|---|---|
| A header | 65 bytes, and 160 in JSON |
| A tip | 32 bytes |
| A check of 5 MiB | 2.3 ms: the median of 200 copies and hashes through Python's binding of BLAKE3, on a busy machine. A block with mail had that hash already |
| Verifiers | They must be upgraded for new blocks |
