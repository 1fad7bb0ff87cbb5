# The promises with messages, archives and proven stages

This check was made by somebody who wrote none of that code. It aims at messages, proven stages, archives, moves, retirement, the horizon, the new index and the hurry.
[PROMISES.md](../../testing/promises/PROMISES.md) lists what is promised, and P115 to P120 are new.

**No run lost data, gave a wrong answer or broke the 60 s.** Two commands lose a network whose validators have moved: [bug 760](../bugs/bug-760-change-status-after-moves.md) is fixed, and [bug 761](../bugs/bug-761-the-last-to-move.md) is open.

## Every run

All had seed 1. Up to eight shared seven cores with other work. The second build also had the fix of bug 760. Waits count only while there was a quorum.

| commit | case or act | requests | final blocks | longest wait | result |
|---|---|---|---|---|---|
| f7fdc9d7 | `mail_answers`, `mail_outlives` | | | | Held. |
| | `money_crosses` | | | | Held: 2,971 messages and 353 payments. |
| | `money_changes` | | | | Held: 1,172 messages and 235 payments. |
| | `archives` | 7,337 | 579 | 9.2 s | Held. |
| | `proven_stages`, first form | 8,341 | 245 | 1.1 s | Held, but the lying APIs had turned the forgeries away. |
| | `proven_stages` | 6,203 | 211 | 1.7 s | Held, with three disputes. |
| | `lying_change` | 13,157 | 568 | 24.0 s | Held. |
| | `stalling_leaders` | 4,217 | 177 | 2.7 s | Held. |
| | `retires`, first form | 18,573 | 557 | 5.7 s | **Failed** by its own mistakes, below. |
| | `movers`, first form | | | | **Failed:** bug 760. |
| | `parcels` | | | | **Starved:** the ceremony of 96 took over the two minutes that a command had. It now has 5 s for each validator. |
| b34c7031 | `idle_tips` | 14,338 | 258 | 2.0 s | Held. |
| | `rot` | 8,455 | 55 | 0.5 s | Held. |
| | `blackouts` | 20,534 | 1,914 | 8.9 s | Held. |
| | `deadlines` | 20,524 | 433 | 0.8 s | Held. |
| | `retires`, second form | 18,767 | 527 | 2.0 s | **Failed** by its own mistake. The same record holds by the present rules. |
| | `movers`, first form | | | | **Failed:** bug 761. |
| | `archives` | 7,280 | 559 | 6.0 s | Held. |
| | `final_is_unknown`, `lost_proof`, `lost_ruling` | | | | Held. |
| | `expiry_after_an_outage`, `last_mover` | | | | Failed as they must: bugs 85 and 761. |
| | `old_chunks` | | | | **Failed** before its fault: the second saving gave another id. |
| | `movers`, `losses` | | | | Still running when this was written. |

## Cases that changed after they failed

`retires` first used rules that know only one epoch. They compared the heights of two relay chains, and took a closed epoch's `moved` for a refusal to serve.
Each relay chain is now judged by itself, and a new rule forbids `moved` for a bundle or proof that is owed. The second form blamed a validator for refusing a connection in the instant of its retirement.

In `movers` the last validator now tells the others before it stops. The order that failed is the case `last_mover`, which must fail until bug 761 is fixed.

`old_chunks` fooled `lattice submit` with a false tip, which it cannot do now that tips are proven. It signs the same header itself, with the first block's bundle. Its fault, times and assertion are unchanged.
That signer lacked the header's new byte for mail.

## What this does not show

The new rules `pages` and `onward` noticed seven changes made to one record, but `tamper.py` does not have those. `parcels` has never run to its end. No archive lost power or was damaged. The new set of `lying_change` has a lying API, but no validator that lies to its peers.
