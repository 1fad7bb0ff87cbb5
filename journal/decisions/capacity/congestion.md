---
round: 2
topic: "Rebuilding the pipeline"
summary: "Time alone is no reason to send a chunk again, or to bring in another backer."
---

# Sending no more when the network is slow

## The problem

`full-thousand` collapsed on 64 machines at commit 4045b89, with everybody honest: 996 of 2,100 blocks
became final, and it did not recover once the load had stopped. The counters showed why. There were
14,474 backings, so about seven backers for each block. Backers resent chunks in 19,534 rounds, and made
20 million deliveries where 2.1 million were needed. Even one healthy burst had 433,000 for 300,000.

So once the latency was seconds, time-outs added traffic, and the traffic kept the latency up. Reading
the code with that in mind turned up eight places where time alone was a reason to send. I did not
measure how much each added on the 64 machines.

| what sent more | what happens now |
|---|---|
| The third backer, and each later one, sent to everybody after a fixed 300 ms. | A backer times its own holders. It covers for another only when that one's holders have been silent for twice as long as half of its own took. |
| Votes that came before the bundle counted as answers in 0 ms, so the second backer's time-out fell to 150 ms. It also sent to those very holders. | They are not timed, and their holders are sent nothing. |
| Each round went to all who had not voted, also those whose chunks were on their way. | A chunk goes once on a connection. It is repeated only when no votes at all have come for 2 s or more, and then to only 24 holders while the pace is unknown. |
| A gap of 4 s between relay blocks was taken for the end of an outage, and set off a round. In the collapse, relay blocks were up to 17 s apart. | It only resets the wait before a repeat. |
| 1.5 s after a block was saved, every backer sent to all who had not voted. | That wait grows with the pace, and leaves out those whom this backer has served. |
| Votes go to the first three backers, so each later one collected them all again. | Whoever has the certificate sends it to a backer that joined late. |
| A backer forgot a saved block after 30 s, and its producer handed it in again after about 10 s. | Both keep to the certificate until it lapses. |
| A producer replaced silent backers at an even pace. | Its waits double for each backer that only seemed frozen, and for each three that are silent. It also goes on measuring during a delivery. |

A backer that lets votes trickle in would never look silent, so it is covered for after three times
the wait in any case. The rules are in `validator/src/availability/distribution/deliveries.rs`.

## Figures

`cargo test --workspace --test congestion` counts the deliveries for one block, among 100 simulated
validators whose messages take up to a second each. It is one seed. It shows the waste that latency
causes, but not the feedback, since its delay does not depend on the load.

| | three backers | four more after 1.5 s |
|---|---|---|
| before | 193 | 593 |
| without the certificate for late backers | 100 | 420 |
| now | 100 | 180 |

The remaining 80 are the samples by which late backers learn the pace. A sample has at most 24
holders, so it matters less in a larger network.

Faulty backers must still cost little. These are single runs of the drills in `experiments/hand-in`,
with a debug build on a very busy machine, in seconds from hand-in to saved (p50 / p99):

| drill | before | now |
|---|---|---|
| `censor` | 0.16 / 0.40 | 0.19 / 0.27 |
| `pause` | 0.05 / 0.34 | 0.01 / 0.24 |
| `outage`, of 36 s | 15.4 / 36.4 | 15.2 / 36.4 |

They show no harm, and are too noisy to show a gain. When this was written, `full-thousand` had not
been run again.

## What it costs

- A chunk that a holder drops on a live connection used to be sent again at the pace of the votes.
  Now another backer covers for it, or it waits 2 s, or the holder's repair rebuilds it.
- If the first three backers all fail, the fourth waits twice as long as they would, and the fifth three
  times, so that one of them can do the work for all.

## A mistake, and roads not taken

- My first version counted another backer's silence from the block's start, but the pace from the latest
  sample. With answers after 7 s, a backer then covered for both others, and sent 220 chunks for 128.
  Both are now counted from the same moment.
- Votes still go to all three backers, which was 1.02 million of a burst's 6.5 million messages. They are
  the evidence that the other backers are at work, and without them a backer must guess by the clock
  again. Leaving out only the third backer would save about 4% of the messages. Sending each vote to its
  chunk's sender alone would save 10%, but add a hop between the backers. I built neither.
- Votes cannot usefully be batched: with 900 backers among 1,000 validators, a holder has about one
  vote for each peer in a burst.
