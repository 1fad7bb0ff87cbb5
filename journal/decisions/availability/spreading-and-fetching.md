---
round: 1
topic: "Bundles"
summary: "Each of three backers sends a third of the chunks, and checkers ask for data chunks first."
since: "Its shares and timers are **replaced** by [data-path](data-path.md)."
---

# Getting chunks out, and back

The shares, the time-outs and the pacing below have since been replaced: see [data-path.md](data-path.md).

## Out: who sends the 600 chunks?

Three backers each hold the whole encoding: 15 MB for a 5 MB bundle.

| option | bytes from each backer | if one backer is dead |
|---|---|---|
| each sends all | 15 MB | nothing is lost |
| one sends all, the others wait | 15 MB or none | a time-out, one time in three or four |
| **each sends a third, and every receipt goes to all three** | 5 MB | the others see which receipts are missing, and cover |

We took the third without building the others: on bytes it is three times better than either, and
its extra messages are receipts of 90 bytes. A backer covers when twice the time has passed again
that half of its own share needed, so a busy network is not also flooded. The wait doubles each
time, and [starts anew after an outage](../capacity/overload.md#only-for-a-shortage-of-cpu). Chunks go out while the
rules still run. That lets a producer make everyone store a chunk of an invalid block, so holders
have a token bucket of their own for each chain.

Things that we saw coming only while writing it:

- Anyone can replay an honest header with junk for a bundle. If that hand-in stood for the block,
  or cost the chain a token, a stranger could stop a chain. So a hand-in counts for nothing until
  its bundle has re-encoded to the header's root.
- At the end of a period the three backers may ask for receipts for different periods. Each then
  has a third and waits for its cover timer, once a minute: exactly the kind of thing that a 99th
  percentile sees. A backer now asks again at once when a receipt names another period.
- After the block is saved, backers still cover those who never answered. One chunk sent now is
  26 KB. The same chunk restored by repair is a 5 MB rebuild.

## Back: whom does a checker ask?

Data chunks need no decoding, so their 200 holders come first. The trouble is frozen validators,
whose connections stay up. A checker meets each holder only once in three checks, so learning by
time-out would take it half a minute, with a slow fetch each time.

The log already says who is alive: every saved certificate lists 400 or more who answered a moment
ago. A holder that is in none of the last three seconds' certificates, and has sent us nothing, is
asked last. One that owes us an answer is not counted on until it gives one, and gets a free probe
every ten seconds. Whoever is late is replaced by one and a half others, where "late" is twice the
time that half of the answers took.

A bundle of up to 2 KB for each data chunk (400 KB at 600 validators) is fetched whole from a
backer or an earlier approver: 2 messages instead of 400. It must still re-encode to the root, and
a mismatch is no verdict (R1): the checker turns to the chunks.

That limit is now four times higher when peers are near. In `six-hundred`, requests for chunks and
their answers were two fifths of all messages, and came in one burst. A validator asked for 25 chunks
a second before, and 11 after, with clients' fetches in both figures. With no limit at all the p99
was the same (3.25 s against 3.29, one short run each) and one block took 9 s: a backer then sends 150 MB,
with a twentieth of a core. We kept the low limit for long paths without measuring the high one
there. By arithmetic, a cold connection needs seven round trips for a megabyte, and a chunk one or two.

## Deleting chunks

"24 hours by both clocks" has a hole. If the log stands still for a day, log time jumps when it
resumes, but the period has not moved, so a saved certificate from before the stall is still good.
A holder could delete its chunk one height before the block is included. So a validator prunes by
the log time of three periods ago.

Repair has the opposite hole. If a restored chunk got a fresh 24 hours, validators whose copies
expire at different times would keep restoring a block from each other for ever. A restored chunk
is kept for 24 hours from the block's ruling, and a block past that is not restored.
