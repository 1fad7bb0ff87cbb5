---
round: 1
topic: "Tests and reviews"
summary: "We cut the power of real machines, since a kill cannot show a missing sync. Nothing was lost."
---

# A real loss of power

A drill's `kill` leaves the page cache alive, so it cannot tell a sync from none. The simulator
tears unsynced writes, but on a disk of our own making. This is the same test on a real kernel, with
[`experiments/power-loss`](../../experiments/power-loss/README.md).

Ten validators ran on ten one-core virtual machines, founded by a ceremony. A cut killed a machine's
programs without closing their connections, and threw away what its data disk had not synced. It
did not tear a 4 KiB block; only the simulator does that. On an eleventh machine, eight gateways
handed in bundles of 1 KB to 1 MB as fast as they were saved, about 65 a second, and the client
noted each confirmation.

## Two ways in which it could have proved nothing

- A gateway keeps what it has accepted, and hands it in again. That would quietly repair the very
  loss that we look for. So the gateways lose power with the validators, and stay off until the
  check is over.
- The cut might lose nothing at all. So there is a control: the same binary, with a preloaded
  library that turns every sync into nothing.

## Results

| | confirmed saved | lost |
|---|---|---|
| three machines cut, restarted, and about 10 s later all ten (a commit before e1ab49b, since rebased away) | 2,311 blocks, 320 MB | 0 |
| the same network after 15 s more of load; every block must now have a proof too | 3,215 blocks, 450 MB | 0 |
| both steps again, on a new network (commit e1ab49b) | 1,600 blocks, then 2,524 | 0 |
| control without syncs, all ten cut | 883 blocks, 130 MB | 883 |

Each block was fetched from two validators and compared by SHA-256.

In the first run, while the three were off, no two confirmations were a second apart. They voted again 2 s after
their start. Just before the second cut each still lacked some 900 chunks. After it all ten were
voting within a second of their start, and none was fenced or logged a warning. The gateways, whose
disks had lost power too, resumed 73 blocks, and a new block was final 2 s after their start.

Syncs on these machines take under a millisecond, so the window between writing and syncing is
narrow here. The simulator widens it to 30 ms.

## Again, after the record of votes got files of a fixed length

No virtual machines were at hand, so [`torn.py`](../../experiments/power-loss/README.md#on-one-machine) logs the writes of four real
validators, kills them all, and tears what was not synced, by sectors of 512 bytes.

Ten cuts lost none of 52 confirmed blocks, and nobody was fenced or reported damage. The cuts changed 112 files, 7 of them the record's
and 7 the chunks'. In the control, where no sync counts, the network did not vote again.

The script's first run failed with "no new block is saved", and its logs were not kept. Its client gave each post 2 s. The run above is the second, with 60 s.

A second reader put the 2 s back, got the same failure, and found the cause in the script. It posts faster than its chain's allowance. With no cut at all, 32 blocks
were saved in about 0.1 s each, and then one every 3 s, which is the rate of that allowance. A post that is given up stays in the gateway's queue, so three clients
added 1.5 blocks a second, and each post waited longer than the last. With 60 s a post takes 9 s. The check itself is as it was: three new blocks within 40 s of each cut.

This also limits what the run shows: only about three blocks are saved between two cuts, so few cuts strike a chunk's write.

After the second reader's changes to the store, eight more cuts lost none of 53 blocks and fenced nobody. They changed 11 of the record's files, and none of the chunks'.
