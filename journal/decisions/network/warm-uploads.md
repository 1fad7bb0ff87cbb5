---
round: 3
summary: "A hand-in is begun ahead of its block and carries padding meanwhile, so that TCP's window stays open."
---

# Keeping uploads warm

## The problem

Linux closes a connection's window when it has been idle for about 0.3 s, and a chain makes a block every few seconds. So every
upload [began with slow start](../testing/gate.md#slow-start): 895 ms for 5 MiB at 100 ms and 500 Mbit/s, in place of about 200. A sysctl ends that, but it
needs root, which a producer often lacks.

## What was decided

A few bytes every 200 ms keep the window open, but only on the hand-in's own connection, and a pool of connections does not say which one a
request will get. So the producer begins the next hand-in's request before its block exists, as `POST /v1/hand-in/ahead`, to each of its first
three backers. The body carries a bundle's worth of zeros to open the window, and then one zero every 150 ms. The block follows in the
same body, without waiting for the backer's agreement. `Client::prepare` starts this, so a chain's first block is warm too.

It is a hint, and the usual hand-in remains the plain way:

- No block waits for a connection to become warm, and padding stops while any hand-in is under way. What the sockets have already
  taken is still sent, which is about two round trips' worth.
- If the open request breaks, the block goes the usual way at once. If it is silent, the delivery turns to other backers after the usual time.
- After a refusal or a failure, that backer gets only usual hand-ins for 15 s, or until one is saved. So overload costs one unasked bundle for each backer and saved block, and not one for each try.
- The validator drops padding as it comes, and reserves nothing before a header has been checked. [The limits](../code/who-pays.md) are listed with the others.

## The gain

The prototype predicted 0.63 s in the mean wait, and the sysctl gave 0.73 s until saved on 250 machines. Times are seconds.

| where | figure | before | after |
|---|---|---|---|
| a gateway over Linux's CUBIC, 5 MiB | until saved, median of 13 blocks 6 s apart | 1.12 | 0.50 |
| | the first block, 10 s after the gateway's start | 1.15 | 0.53 |
| | after a quiet 100 s | 1.27 | 0.53 |
| | after a quiet 200 s | 1.22 | 1.23 |
| a drill of 12 validators with slow start, 5 MiB | until saved, p50 / p99 | 1.75 / 1.77 | 1.13 / 1.20 |
| | the wait, p50 / p99 | 3.28 / 3.51 | 2.73 / 2.93 |
| the gate, healthy, 1 MiB | the wait, mean / p99 | 2.93 / 3.16 | 2.52 / 2.79 |
| the gate, a quarter down | the wait, mean / p99 | 3.75 / 5.24 | 3.27 / 5.11 |
| `thin-links` in the simulator, with slow start | the wait, mean / p99 | 19.1 / 77.2 | 16.8 / 75.5 |

The gate's rows are means of four seeds, and the others are single runs on a busy machine. [The commands](../../../experiments/warm-uploads) repeat them.
The gate's healthy checks rose from 32.6 to 33.6 a block, and fell from 34.4 to 33.9 with a quarter down. The rise is just beyond the
gate's slack, and a little above the noise that we have seen. I found no cause for it.

## The other options

| option | result |
|---|---|
| Ask producers to set `tcp_slow_start_after_idle=0` | 203 ms for the upload, against 220. It needs root, and does nothing for a new group's connections. `lattice doctor` advises it for validators. |
| Upload over 32 or 64 connections | 480 to 620 ms. |
| A byte every 500 ms | The window closes. |
| Send the three warm copies in turn | The gate's means were 2.48 and 3.25 s, against 2.52 and 3.27. That is not worth a lock, a timer and a second line in the request. [Its patch is kept](../../../experiments/upload-in-turn). |
| Stay warm for ever | Not measured. Groups change every minute, so an idle chain would send 20 GB of zeros a day. |

## What it costs

- A chain pads three bundles' worth for each new group. That is a tenth more upload with a block every 6 s, and more for a chain that makes fewer.
  A program that hands in one large block pads too, while it waits for the proof.
- Warming ends three minutes after a chain's last large block, and the next one is as slow as before. A producer that knows a block is coming can call
  `Client::prepare` a second or two ahead. A gateway cannot know.
- Bundles of up to 64 KiB, and validators nearer than 20 ms, are left alone.

## What failed, and what is not known

My first real link used `wirefilter`, which dropped 1% to 3% of the packets while the machine was busy. Blocks then took up to 4.3 s with warming and
6.8 s without, so a lossy path hides the gain. The figures above are from a link without loss. A warm connection sends its whole window at once, and I
have not measured what a router with a shallow queue makes of that.
