# A confirmed post is kept for as long as any block can be made for it

Testers lost blocks that had got 200 in four ways: [a wrong key](../../bugs/bug-4001-a-wrong-key-empties-the-queue.md), [a failover](../../bugs/bug-3031-a-queue-behind-a-twin.md), [an outage](../../bugs/bug-4003-an-outage-drops-a-timed-block.md) and [a measured time](../../bugs/bug-4006-a-measured-block-lapses.md). Each time the gateway gave a post up for something that was its own choice or its own fault, and then deleted the bundle.

## What it does

Signing again was already the one answer to a block that does not fit. It now covers the envelope too. A post is still known by its number and line, which leave the envelope out, so its body cannot become final twice.

A new envelope keeps to what the team has stated: `time_ms`, `take` and `head`. Within that it changes as little as it can, and tries these in turn.

1. A new time, and the same messages. If they were left to the gateway, each sender's begin where the new parent's have ended.
2. The old time and the same messages, if a head is stated, since that may depend on the time.
3. A new time, and whatever the gateway would offer now.

An error that says nothing about the body, such as a silent network or a letter whose proof is not renewed yet, makes the post wait and say so.

## The options

We decided these by reading, and built only the chosen ones.

| question | chosen | not chosen, and why |
|---|---|---|
| How does the log tell which envelope is the present one? | A new envelope begins a new turn. No record changes, so version 4's logs open as they are. | A counter in each record would need a new format. Without either, a restart would choose by id, as in [4043](../../bugs/bug-4043-a-post-signed-without-end.md). |
| Who notices a time that is too old? | A third and one of the validators, as before. | The gateway's own clock would be quicker by some seconds. But it might replace a block that has just been included. |
| How often is it tried? | At once, and then only when the block is next and its chain's rate is due, up to 16 times. | Without the wait, a slow chain would write its whole queue anew every few seconds. Without the count, rules that allow 1 ms would hold the place for ever. |
| Is a retired key told from a wrong one? | No. Both hold the queue. | Dropping on a retired key loses confirmed blocks in every planned change of keys. |
| How long does a dropped or replaced bundle stay? | Until its number is decided, within 6 GiB for all. Beyond that the oldest goes, with a warning. | Without a bound, a team whose every block is too slow would fill the disk, and could then not post the block that ends that. |
| And that of a refused, invalid or orphaned block? | It goes at once, as before. | It can never be final, and one invalid parent orphans a whole queue in seconds. |

## A wrong guess

We first meant to wait for a twin's header before signing its child again. After a migration that header may never come. So the child is signed with the envelope that it has, and is prepared again if the header, a run of the rules or the validators say otherwise.
