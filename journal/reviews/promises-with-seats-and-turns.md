# The promises, checked with seats, turns and the service

A model that wrote none of the product added P333 to P340 to [the list](../../testing/promises/PROMISES.md), made the judge [strict again](changed-tests-tester-3.md), and wrote four acts on top of [the last ones](promises-across-features.md).
It found one loss of data and three wrong answers, which are fixed. In the last records no answer was wrong, no bundle was lost, no body was final twice, and no message was lost or repeated. **But two of those records fail the rule `recovers`, and one was judged only in part.**

| act | what it adds |
|---|---|
| `guests` | A chain of up to 3 MB, one that lives on loans, one that may take none, and a follower, through a change, a revival and a blackout |
| `betrayed` | The same chains among seven, of which one lies throughout a change (odd seeds) or a revival (even ones) |
| `rotated` | The same under `lattice run`: an automatic turn to a new key, homes restored from the backup's files, and a revival of the new epoch |
| `turning` | Epochs of 100 s, with a newcomer and a new key |

All acts that cross features now seat their blocks: every one with an odd seed, and those from 10 kB with an even one.

## The last records

They are of 61c69a48, with six networks on eight busy cores, and of 610a58ab, with two on six. The final code is 61c69a48 with wide parcels off, which networks this small never use. 610a58ab also had a cure for floods of disputes, which was taken back.

| build | act and seed | requests | final posts | quick proofs | longest wait, s | verdict |
|---|---|---|---|---|---|---|
| 61c69a48 | `guests` 1 | 25,627 | 2,245 | 1,294 | 26.6 | Held |
| | `betrayed` 2 | 13,524 | 1,159 | 467 | 32.1 | Held |
| | `from_3` 1 | 11,244 | 988 | 241 | 19.4 | Held |
| | `betrayed` 1 | 7,064 | 729 | 190 | **55.1** | **Failed `recovers`** |
| | `rotated` 1 | 9,433 | 1,297 | 448 | 36.3 | **Stopped at its revival** by its own mistake |
| 610a58ab | `betrayed` 1 | 8,710 | 853 | 623 | 20.1 | **Failed `recovers`** |
| | `rotated` 1 | 42,399 | 3,784 | 3,013 | 20.7 | Held as far as it was judged |

On 61c69a48 the cases `trial_changes`, `dark_change`, `renewed_silence`, `version_1_stopped` and `version_1_replayed` held too. The judge noticed all 18 changes to the record of `guests`.

**`recovers`.** Each time, an old validator had restarted just before the change. About 30 s later it said that it lacked one chunk, which is usual for 40 s. Nobody then asked it for 79 s, after which it lacked none, or in the second run until the end.
So the records show neither that it was whole within 90 s, nor that it was not. The act's readers should ask each validator's status regularly, and it must then be played again. The rule is unchanged.

**`rotated`.** At first it gave `migrate prove` the first genesis, which rightly refused. It now gives the stopped epoch's.
In the second run time ran out while the proofs were verified. So `proofs` and `quick` were replaced by a sample of 100 proofs of each kind, which all verified. Every other rule held, no epoch was deleted, and the audit got every bundle and proof.
But the two wiped validators never became whole ([bug 2849](../bugs/bug-2849-a-closed-epoch-after-a-revival.md)). The judge took that for an outage, so **no rule about waits applied after the revival,** and no home was lost after it, so the fix of bug 2848 was not tried.

## The first records

On 929e72f2, `revivals` 2 held. `crossed` 1, `guests` 1, `betrayed` 1, `from_3` 1 and `turning` 1 failed only the rule `quick`: bug 2846 was shown in the first three, and the others have its symptoms. `rotated` 1 showed bugs 2847 and 2848.

## What was found

| bug | by |
|---|---|
| [2847](../bugs/bug-2847-a-revival-made-the-service-delete-an-epoch.md): after a revival, every service deleted an epoch that still had to serve | `rotated` |
| [2848](../bugs/bug-2848-a-lost-home-after-a-revival.md): a restored home did not find the network | `rotated` |
| [2841](../bugs/bug-2841-final-beside-a-pending-timeline.md): final beside a timeline without approvals | 25 cases and acts of [the long tier](the-long-tier-in-parts.md) |
| [2844](../bugs/bug-2844-an-outbox-behind-a-quick-proof.md): an outbox missed a final block | `renewed_silence` |
| [2846](../bugs/bug-2846-a-quick-proof-without-its-closing.md): quick proofs that an earlier genesis refuses | Five acts |
| 2842: one validator's leaving could stop all turns. 2843: a dismissal ripened while nobody could answer it | Reading the roll |
| 2845: `chunks_missing` left closed epochs out, so the guide could lose their chunks | Reading the guide |

The dealing of the key, the count of seats' tries, the shortage rule, the following of fewer votes and the survey of locks were attacked **only by reading.** That found no hole in their safety, and four small faults in costs and turns, which their owners mended.
`founding.md` and `operating.md` were followed on 929e72f2, as far as founding, the roll's commands but `dismiss`, a turn, the doctor, a lost home and a move. All worked. systemd, TLS and proxies were left out.

## Not checked

Shortages: [the act](../../experiments/shortage-act/README.md) brought none about. Ethereum and the bridge, the meter's pool, leaving and new terms under faults, liars during a turn, and any network of over eight validators. `turning`, `crossed`, `revivals` and `hindered` were not played on the last builds.
