# A block's declared time is stated, or is its chain's allowance

## The problem

Capacity and lapses need each block's CPU time before it runs. Producers of the first release state none, and must keep working. Three things depend on a block's id
being a pure function of what was posted: a repeated post is the same block, a gateway that lost its disk makes the same block again, and a queued block that is carried
over from the first release keeps its id. The proofs of that release must verify too, and they hash a header without the new fields.

## Options

None of these was built but the last. They were decided by argument.

| option | why not |
|---|---|
| The gateway measures its own run, and adds a margin | Two runs give two times, and so two ids: the block becomes its own rival. A post with `head` is not run at all, and the gateway's machine may interpret where validators compile. |
| The same, rounded to a power of two | Rarer, and so harder to find. A block near an edge still flips. |
| Derive it from the fuel that the run used | It is deterministic, but a fuel takes from 0.05 to 47 ns, and a post with `head` would get another id than one without. |
| Measure, and leave the time out of the id | One id then has several signed headers. Backings, chunks and verdicts name only the id, so whoever holds two could choose which time the relay chain sees, and have an honest block called late. |
| Write the chain's allowance into the header | The id then changes with the allowance, so a block that is made again after a chain update is a rival. Carried blocks would need a rule for twins. |
| **An optional field, which by default means the allowance** | Chosen. |

## What was built

`Header::cpu_ms` is optional, and `time_ms` gives the lesser of it and the allowance. Nothing measures. The margin for a noisy machine is in the allowance, where the
registrar pays for it, and in the validators' own limits. A stated time above the allowance is cut down, not refused, so no rule rejects one and a lowered allowance strands no queued block.

A header that states no time and has one part hashes as it did in the first release. The two encodings differ in length after the same prefix, so they cannot collide.
That needs no second version of proofs, and no rule for twins. Only the old gateway's queue files need a frozen header.

## What it costs

A small block of a chain with a large allowance counts as a large one, against its chain's own credit and in the order of checks. A chain that reserves a mean below its most must
state times to gain by that. The bytes of a signed header grew by two, so a program that builds hand-ins without our library must append them.

## A wrong guess

The count of parts was first a byte that was checked when decoded. The search for stalls invents messages from their schema, with zeros for numbers, and so could no longer
invent a header. It is now an enumeration, whose schema says what decodes.
