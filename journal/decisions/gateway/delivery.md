---
round: 3
summary: "A delivery is one state machine, which the simulator runs too, and it ends only on a verified fact."
---

# One state machine for a delivery, and no false end

## The problem

A review found three ways to have a valid block called refused. A gateway that came back after its proofs
had expired called a final block refused, and the chain's final tip orphaned. A lying third could say
"too slow". And a liar with one honest validator that had not seen an upgrade could say "wrong rules".
All three were reproduced on 53d84b8.

The plan behind a delivery also let backers' words pause it, had 46 constants, and ran in no simulated seed.

## What was decided

A delivery ends only on [a verified fact](../../../docs/api.md#what-an-answer-proves), or with an end that claims nothing. A refusal by
the chain's terms names their version, so that a validator that lags does not count.

The plan is now a pure machine with three states, and [every wait has a cap](../../../docs/protocol.md) that
nobody's word can lift. The simulator's producers run it, and censors lie to them.

Deleted: the "too slow" end, remembering who was quick with a proof, bringing a new group in one warm backer
at a time, probing groups in the background, blaming a block's signers, counting strikes, and uploading in turn.

## Uploads

These are mean milliseconds from a block's making until it is saved, in one seed of
`lattice-sim --scenario testing/sim/gate/healthy.toml`, with `slow_start` and `--mbit-s` varied. The
first link is to its bundles as 500 Mbit/s is to 5 MiB.

| | slow start | warm | slow start, a quarter of the link | warm, a quarter |
|---|---|---|---|---|
| in turn, without waiting for the backer's agreement | 1,048 | 443 | 1,707 | 1,291 |
| in turn, after its agreement | 1,034 | 541 | 1,705 | 1,395 |
| **all at once, after its agreement** | 977 | 620 | 1,858 | 1,691 |

Waiting for the backer's agreement makes every refusal cheap, with no memory of overload. It is free under
slow start, since the first round trip carries only one small window anyway. On a warm connection it costs a round
trip, and `Config::unasked_bytes` can buy that back.

Uploading in turn wins on warm or thin links, and loses with Linux's defaults on the link that we ask
for. I removed it, and [kept its code](../../../experiments/upload-in-turn). It was measured again once [uploads were kept warm](../network/warm-uploads.md).

## What it costs

The gate's mean wait fell from 3,006 to 2,914 ms when healthy, and from 3,898 to 3,762 ms with a quarter down.

These are single runs, from before the last change to children below, of the drills in `experiments/hand-in`, with a debug build on a very busy machine, in seconds.

| drill | figure | before | after |
|---|---|---|---|
| `censor` | until saved, p50 / p99 | 0.05 / 0.30 | 0.18 / 0.29 |
| `censor` | the wait's p99 | 2.71 | 2.81 |
| `pause` | from final until proven, p99 | 0.09 | 0.86 |
| `pause` | the wait's p99 | 2.61 | 4.91, of which the slowest blocks spent nearly all in approval |
| `outage` | recovery | 2.5 | 4.7 |

So censors now stay among the first choices, and a frozen validator holds a poll more often. After an outage, a
queue of blocks is saved one after another, so liars' delays to such a queue add up.

- A block that is too slow for every backer is now offered for ever.
- A block that has no proof after 12 s is uploaded to three more backers, unless it is included.
- A liar can answer a repeated hand-in with the old certificate, which ends that round. If every honest claim that
  it has lapsed is lost too, only three new backers are tried every 12 s.

## Wrong guesses

- I expected the wait for agreement to cost every block a round trip, and first simulated it so. The gate showed
  5.8% more. The model had left out the first piece, which opens TCP's window meanwhile.
- We expected uploading in turn to pay at 500 Mbit/s. It had only been measured without slow start.
- At first a child went on asking backers while its parent was not saved. With backing as the bottleneck, `sim/overload`
  then failed: an accepted block waited 43 s, or 62 s if children asked freely. Children got in before their parents, and
  blocks with one backer waited long for a second. The longest waits in three seeds were 33 to 54 s. They were 27 to 47 s if
  a child has one try, 21 to 46 s if a block with one backer asks sooner, and **22 to 28 s with both**. With no try at all they were 21 to
  24 s, but a chain could then have only one block in each time of saving.
- Asking the best records first seemed harmless. After an outage only the liars may have clean ones, so one
  draw in three now ignores the records.
