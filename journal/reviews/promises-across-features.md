# The promises, checked where the features meet

A model that wrote none of the product brought [the list of promises](../../testing/promises/PROMISES.md) up to date, and wrote five acts that cross the features.
They found six wrong answers, of which the first also kept saved bundles from their readers. No chain forked, no body was final twice, and no message was lost or repeated.

## The acts

Each has six chains at uneven rates: one fails over between two gateways, one never posts twice, two send messages, one has rival teams, and one uses `lattice submit`. Their rules are upgraded throughout.
A third of the validators and two gateways at a time are killed, paused, cut off, wiped, rolled back or lose power. Gateways also get failing disks, damaged files, and backups copied over them.
Revivals and power cuts wait for a quick proof, and strike just after it.

| act | besides |
|---|---|
| `crossed` | Four or five validators, two changes, a blackout, and a revival with two disks lost |
| `revivals` | Seven validators 100 ms apart, a blackout, and two revivals with three disks lost |
| `hindered` | The same seven with one liar, and two blackouts |
| `from_3` | It begins on version 3, and has a change and a revival |
| `ethereum` | A producing and a following node, which are struck too, with a change, a blackout and a revival |

## On the release build of ee17919b

Three networks shared four cores of a busy machine.

| act and seed | requests | final posts | quick proofs | longest wait, s | what broke |
|---|---|---|---|---|---|
| `crossed` 3 | 15,606 | 1,533 | 608 | 9.7 | 2643 twice, 2644 once |
| `revivals` 2 | 23,042 | 2,016 | 811 | 22.5 | 2643 three times, 2645 twice |
| `hindered` 3, a censor | 14,202 | 1,231 | 359 | 15.7 | |
| `hindered` 1, a false accuser | 10,350 | 963 | 594 | 8.5 | |
| `from_3` 1 | 9,128 | 892 | 280 | 14.4 | |
| `ethereum` 2 | 23,868, and 10,735 to its nodes | 2,236, and 624 transfers | 568 | 22.0 | |

**All six also failed the rule `schema`:** `/openapi.json` described only a ruled proof for `/proof`, which gives a quick one with `quick=true` (P48).
Every other rule held. Each quick-proven block was ruled final, and each post was final once. **The fixes of that and of 2643 to 2645 came later, and no act has been played on them.**

## What they found

| bug | how often it showed |
|---|---|
| [2640](../bugs/bug-2640-a-revival-forgot-the-epoch-before.md): a revival forgot the epoch before | 157 of 1,094 blocks |
| [2641](../bugs/bug-2641-lost-disks-deny-a-stored-block.md): lost disks denied a stored block | 1 of 38,531 requests |
| [2642](../bugs/bug-2642-a-restart-lost-the-links.md): proofs without links | 74 of 17,858 |
| [2643](../bugs/bug-2643-a-tip-behind-a-quick-proof.md): a tip behind its quick proof | 3 of 20,764, and only beside a paused validator |
| [2644](../bugs/bug-2644-no-record-of-a-stored-block.md): "no record" of a stored block's proof | 1 of 15,606 |
| [2645](../bugs/bug-2645-a-final-block-with-an-old-timeline.md): final beside an older timeline | 2 of 23,042 |

Three of them showed once or twice in a whole record, so more seeds may well find more.
An earlier epoch's proof is also dear: with its anchor, the first of 700 blocks had 379 kB, against 1.6 kB without.

## That the judge can fail

It noticed all 51 changes to a record of `restarts`, and all 18 to one of `ethereum`. `tests/test_quick.py` has the rules for quick proofs.
On a build that had quick proofs but did not yet keep them in a revival, `revivals` showed a proven block reverted, by `revived`, `quick` and seven other rules.
[The rules that changed](changed-tests-judge.md) have had no second reader.

## The long tier

It has still not been played whole. On the build with which this stage began, up to eight networks shared four cores, while the machine's load was over 200. That was too many.

| what | played | held | the others |
|---|---|---|---|
| Long cases | 83 of 112, six of them only on ee17919b | 78 | Below |
| Acts | 4 of 43 | `disks`, `losses` | `gateways` and `restarts` missed the minute, with waits of 262 and 233 s. With the new gateway and half as many neighbours both held, with 30 and 25 s |
| The four small attacks, on ee17919b | all | none | Two missed their 30 s by 0.4 and 3.4 s, and two broke the minute. 16 to 19 validators shared four cores with two acts, where CI gives them five. **They need a run on quiet cores** |

| case | why it failed |
|---|---|
| `proven_stages` | It missed the minute. It held on a later build with fewer neighbours |
| `trial_changes` | It missed the minute, with 108 s. It was not played again |
| `parcels` | Its 96 validators did not get through their founding |
| `slow_backers`, twice | Its block's compiled code took over the 3.2 s that its fuel allows, so it was interpreted, and missed the case's 120 s. On these cores `chain check` of aaa20719 does not run it compiled either |
| `retires` | Two reads got 503 in the 0.1 s between the old validators' closing of their ports and the noting of their exits. The case takes the later moment for the start of the outage. It is unchanged |

## Not checked

Lending's bounds, `lattice follow`, the bridge, and orders with `--from` in these acts. No act has over seven validators, or a liar during a change or a revival.
After a revival the acts lose no further validator's disk, since chunks from before it are not rebuilt.
