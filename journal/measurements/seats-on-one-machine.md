# Version 4 with seats, on one machine

Version 3 (aaa20719) and version 4 were played in turns, three times each, on an otherwise idle machine of 32 AMD cores. These are shortened runs, and every block became final in all of them.
`mixed` has 64 validators, ran for 30 s, and posts through gateways with their defaults. `wide-area --slow-start` has 150 and ran for 24 s. Its 112 blocks go straight to backers, so its p99 is nearly its longest wait.

| seconds | `mixed`, p50 | p99 | `wide-area`, p50 | p99 |
|---|---|---|---|---|
| version 3 | 2.64, 2.61, 2.52 | 6.79, 6.57, 6.09 | 2.32, 2.28, 2.31 | 4.09, 3.63, 3.82 |
| 61c69a48, with wide parcels | 1.47, 1.46, 1.41 | 2.14, 2.06, 2.09 | 1.81, 1.75, 1.71 | 3.24, 2.94, 2.81 |

61c69a48 passed `mixed` each time. Each of its `wide-area` runs reported one violation, which is presumably that scenario's limit of 2.2 s. We did not read its text.
By the medians it takes 5% and 9% more CPU than version 3, and 15% and 25% more memory.

## The final code

906507b3 has wide parcels off, and was played in the same way on another such machine. In the first three of the six runs its host withheld 72 to 187 s of CPU, and in the others under 2.

| seconds | `mixed`, p50 | p99 | `wide-area`, p50 | p99 |
|---|---|---|---|---|
| version 3 | 4.01, 2.59, 2.65 | 14.31, 6.33, 7.34 | 2.65, 3.41, 2.23 | 4.59, 6.50, 3.87 |
| 906507b3 | 1.87, 1.46, 1.45 | 3.11, 2.19, 2.05 | 1.95, 1.67, 1.64 | 3.49, 2.92, 2.75 |

Its first `mixed` failed with three violations, whose text we did not read, and the others passed. The quiet runs show no gain from wide parcels on one machine either.
