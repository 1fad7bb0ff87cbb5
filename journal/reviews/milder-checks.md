---
topic: "Tests and reviews"
summary: "The checks that had become milder by version 2, each read against its earlier form."
---

# Checks that became milder

Some tests and rules of the judge were relaxed before 17f47d9e, several just after a failing run. A reviewer who wrote none of them read each against its history.
The runs below were made once each, on three cores that compilers and other networks used too. The Rust tests were only read.

## On real processes

| check | change | verdict | what restoring takes |
|---|---|---|---|
| `ageing`, `freeing` (0219c40b, b8bafb9a) | A tip's proof had to get exactly 410. Since bug 216 it must be served, but a 503 was excused while the network was unsettled. | Milder. | **Restored:** these acts demand exactly 200. That rule held in both, but [both failed `minute`](#ageing-and-freeing-on-crowded-cores). |
| `retires` (eab98e14) | Any unanswered call in the last second before a due exit was excused. | The first form was wrong, since a port closes before the exit is seen. The second was milder than it had to be. | **Narrowed:** a call is excused only if that validator answered no later one. The case held. |
| `crowds` (5d56d9e0) | `once_dropped` waits for inclusion, where it waited until the block was stored. | **Milder, and it hides a bug.** | The first form fails: [bug 1400](../bugs/bug-1400-a-sibling-under-a-new-key.md). |
| `crossings` (653750e7) | A block's minute begins within 30 of the final tip, and began at its post. `pending` was added. | **Milder.** The window moves with the tip, so the last of 78 queued blocks has three minutes. | Our run held with 35.5 s. Counted from the post, 34 of its 4,199 blocks took 60 to 63.4 s, so the first form still fails ([bug 1401](../bugs/bug-1401-a-full-queue-outlasts-the-minute.md)). A gateway would have to take no more blocks than the chain's rate finishes in a minute. |
| `long_queues` (d512b92c) | 320 to 400 blocks are due in a round. The first form had up to 1,000, by its author's account. | Milder than a form that was wrong: the chain's own rate needs 110 s for 1,000. Each round still overfills the queue. | Nothing. It held with a longest wait of 53.6 s for 2,479 blocks. That does not undo the earlier 76 s, and the margin is small. |
| `unbeaten` (e3e7d720) | A saved block may lose if the act made it overrun, and the record has its `lapsed` ruling. | **Milder,** along with the promise. An honest block that lapses still fails it. | A change to R19, by which a lapsed block keeps its place. Until then `lapses` fails the first form every time. |
| `valid` (0219c40b) | The next block may have outgoing rules that the server lists. | Milder: invented outgoing rules would pass. The first form was wrong for a queue that an upgrade overtakes. Every head is still recomputed. | The record must name each order's module, so that the judge works out the outgoing rules itself. All acts must then be played. |
| `earned` (349847c6) | It demands R6 at the level that the status states, and demanded a third and one. | As strict up to 17 validators. Above that the first form was wrong, and the new one trusts the level. | The judge must verify the approvers' tranches from the certificate. |
| `slow_backers` (eab98e14) | The block that must end now declares 1 ms. A second declares enough, and must be final after the pauses. | As strict for a block that overruns. **Milder for one that does not:** its pauses end after 60 s, where they lasted until the delivery ended. | Backers would have to give up by the clock, and so blame a block for their own pauses. We would not restore it. |
| `costly` (2d05ef59) | The long tier plays it alone. | The case is as strict, and its conditions are milder. | Sharing its cores is [bug 45](../bugs/bug-45-too-little-cpu.md). |
| The acts' watchdog (e3e7d720) | 1,500 s, and was 400 to 700. | No promise's limit moved. | A restart would have to end its repair in less than today's 40 s. |

## In Rust

| test | change | verdict | what restoring takes |
|---|---|---|---|
| `accepted_blocks_end_within_a_minute_with_too_little_cpu` (381b43d0) | It became an expected failure, with the same body. | Milder while it is marked so. | The fix of [bug 270](../bugs/bug-270-a-starved-burst.md). |
| `on_slower_machines_every_chain…` (0ed98932) | A third of the mean share on machines eight times slower, where it was half at four times. | **Milder** on shares, and harsher on the 60 s. No passing test demands half at four times. The expected failure asks for two thirds, so it hides any fall. | `assert!(slow_down(4.0) >= 50)` as a test of its own. It is on the edge until [bug 360](../bugs/bug-360-long-blocks-on-slow-machines.md) is fixed. |
| `a_block_that_a_start_cannot_restore_keeps_counting…` (b499d879) | Its successor demanded 0 where it had demanded more. | **Milder, and it hid a loss,** [bug 1009](../bugs/bug-1009-old-copy-asks-for-lists.md). | That bug's fix, which turns the successor round again. |
| `a_liar_who_replays_nonces_fences_nobody` (b499d879) | It votes within 20 s as before, and its repair has 40 s more. | As strict on fencing, which is its subject. Milder on repair. | Repair would have to end before the old disk's votes lapse, which is unsafe. |
| `coming_leaders_that_freeze_together…` (f186c541) | Four deadlines, where it was one. | **Milder.** Its failure under one genesis hash is still unexplained. | The deleted doubting of leaders. To explain the failure, freeze leaders who are also a view's collectors. |
| `a_block_is_final_one_deadline_after_a_quorum_is_back` (fabfb867) | It picks the leaders that its seed used to give. | As strict, but its name claims more than it tests. | The other order is the expected failure of [bug 12](../bugs/bug-12-old-disks.md). |
| The tests of bugs [504](../bugs/bug-504-an-old-id-gets-no-answer.md) and [211](../bugs/bug-211-a-rival-during-the-draft.md) | None. | Never strict: the first meets its fault by luck, and the second tests only the loop. | Scripted validators that give 503 for the old bundle, and that move the tip during a draft. |

## Ageing and freeing on crowded cores

The unchanged rule `minute` counted waits of 163 s and 111 s for the chain `busy`. Neither act was played again.
In the record of `ageing`, that chain's final tip stayed within about ten blocks of the newest post, and no included block was pending for 2 s.
A post took up to 135 ms, and one is due every 150 ms. `Producer.run` asks for no proof while a post waits, so it learned of finality minutes late. `long_queues` once failed in the same way.
The cure is a producer that follows its blocks on a thread of its own.
