# Bug 1152: a validator that returns opens a fetch for every view that it missed

**Fixed.** The test of the core at d3265877 found it.

## How it showed

A validator on an empty disk took over 1 KB of memory for every view that the network had ever passed, in about half of its starts. The peak rose from 38 MB to 87 MB at 30,100 relay blocks.
By extrapolation, some three million views would take the whole budget of memory. A long stop or partition did the same for the views that it lasted.

## The cause

Given a notarization or a nullification, the engine opens a fetch for each view since its newest finalization. The bridge passed in any new certificate, so all depended on which kind came first.
The engine also takes any later notarization as the answer to a fetch, so a liar had a second way in.

## The options

Only the last was built. The others fell by reading.

| option | what is wrong with it |
|---|---|
| Pass in nothing during the handshake. | It does nothing for a pause or a partition. |
| Hold back distant certificates until a finalization comes. | If views have failed for long and a quorum needs this validator, none ever comes. |
| Hold them back for a fixed time, or ask their sender for its finalization. | A liar that reaches the validator first still has its way. |
| Ask a quorum for its newest certificates. | It costs a round of messages. |

## The fix

A notarization or a nullification is *distant* if it is over 256 views beyond the validator's newest finalization, its own newest vote, and what its disk or a handshake has shown.
Other certificates do not move that bound, or a liar could lead the validator through the past in steps.

The engine gets no distant certificate, not even as an answer. A genuine one starts a survey, which uses the handshake's messages and has no effect on what the validator may sign.
The engine then gets the newest certificates that a quorum has shown, the finalization first. It still fetches the views since that finalization, which it needs.
Validators of 17f47d9e answer those messages at any time, so neither the wire nor a rule changes.

## Tests

They are in `crates/consensus/tests/consensus/far_behind.rs`.

| case | before | after |
|---|---|---|
| A start, or the end of a partition, after about 400 views | 401 and 399 fetches | under 30 |
| A liar answers a fetch with a distant notarization. | over the limit | under 30 |
| A quorum needs a validator that missed 300 skipped views. | final after 8.2 s | the same, with one survey |
| 50 forged distant certificates | one check | one check, and no survey |
| The finder's script on real processes, at 2,000 relay blocks | 9 of 15 starts opened over 2,000 fetches. | None opened more than 2. |

## The cost

After missing over 256 views, a running validator exchanges one pair of small messages with each peer. If nothing is becoming final, it rejoins a round trip later, and up to 300 ms more if a peer is silent.
The script's starts took 0.8 to 1.6 s before, and 0.9 to 1.6 s after.
