---
summary: "The audit's reports of bde2b999 on 500 machines, with every step of a block and of a view."
---

# The whole reports of bde2b999 on 500 machines

[One page](where-the-time-goes.md) has their method and what they show.

## The reference

    genesis   fitted to the load: it states 1 workers and 443 Mbit/s
    blocks    480 of 480 final, 480 by a quick proof
    wait      p50 2.74 s, p99 3.37 s, worst chain's p99 3.69 s (from 0 s on); longest 3.69 s
    accepted  p99 3.21 s, longest 3.51 s
    service   7.0 blocks a chain, at least 7; fairness 1.00
    p50/p99   encoded 0.02/0.07, saved 0.71/1.64, included 0.10/0.91, drawn 0.52/1.03, approved 1.26/2.23, final 0.00/0.00, proven 0.05/0.25
    worst 1%  encoded 0.02, saved 0.84, included 0.00, drawn 0.30, approved 2.26, final 0.00, proven 0.06
    fetch     p50 1.72 s, p99 2.69 s of 114
    checks    61.6 a block, at most 87; 52.5 honest approvals in its certificate
    invalid   0 included, 0 final, the last ended after 0.00 s; 0 orphaned, 0 lapsed, 0 tried
    disputes  0 opened: 0 valid, 0 invalid, 0 moot, 0 unfinished
    punished  0 malicious, 0 honest
    audit     480 blocks rebuilt, 480 run again, 0 gone; 13606500 statements overheard, 0 attackers two-faced
    each      0.318 cores (at most 0.426), 158 MB (249), 57.92 Mbit/s out (86.42)
    in all    158.92 cores, and 7.06 for the drill
    relay     110 blocks: p50 1487 bytes, at most 37347
    gaps      p50 0.24 s between relay blocks, p99 0.91 s, longest 0.93 s
    loop      the event loop is busy 5.4% of the time, at most 15.8%
    lanes     bulk 57.70, duty 0.46, log 0.42, engine 0.07 (Mbit/s each)
    messages  bulk/chunk 54.78, bulk/spread 2.92, log/piece 0.41, duty/ask_quick_vote 0.30, duty/want 0.07, duty/receipt 0.05 (Mbit/s each)
    a block, from when due           | typical, s              | slowest 1%, s           | the first 90%               | the last 10%
                          validators | first  half   90%  last | first  half   90%  last | user kern stol disk out  in | user kern stol disk out  in same
    handed in                      3 |  0.07  0.07  0.08  0.08 |  0.10  0.10  0.11  0.11 | 0.07 0.23 0.17 0.00  17  41
    uploaded                       3 |  0.32  0.33  0.34  0.34 |  0.35  0.36  0.37  0.37 | 0.41 0.48 0.23 0.01  73 149
    encoded                        3 |  0.33  0.34  0.36  0.36 |  0.37  0.39  0.41  0.41 | 0.44 0.49 0.22 0.01  73 140
    backed                         3 |  0.47  0.51  0.69  0.69 |  0.58  0.66  0.88  0.88 | 0.72 0.60 0.22 0.03 172  56
    chunk                        500 |  0.38  0.57  0.64  0.95 |  0.46  0.58  0.63  1.19 | 0.33 0.54 0.22 0.11  57  58 | 0.34 0.59 0.52 0.08  63  50  36%
    held by a quorum               3 |  0.66  0.68  0.71  0.71 |  0.72  0.74  0.78  0.78 | 0.43 0.79 0.26 0.05 133  49
    saved                          3 |  0.67  0.68  0.73  0.73 |  0.74  0.76  0.89  0.89 | 0.43 0.78 0.26 0.06 126  52
    at a leader                    3 |  0.73  0.77  1.10  1.10 |  0.80  0.81  0.90  0.90 | 0.42 0.61 0.26 0.05  99 103
    view: building                 1 |  0.82  0.82  0.82  0.82 |  0.90  0.90  0.90  0.90 | 0.61 0.66 0.21 0.02  63  80
    check begun                   60 |  0.81  0.86  1.29  1.54 |  1.28  1.69  2.06  2.44 | 0.29 0.54 0.24 0.04 116 110 | 0.50 0.79 0.42 0.01 321 337  25%
    ticket shown                 214 |  0.79  0.86  2.63  3.20 |  1.26  1.45  3.12  3.58 | 0.44 0.49 0.24 0.03  89  87 | 0.39 0.37 0.18 0.06   9   9  13%
    view: built                    1 |  0.86  0.86  0.86  0.86 |  0.91  0.91  0.91  0.91 | 0.61 0.63 0.20 0.02  71  77
    view: entered                500 |  0.79  0.87  0.90  1.06 |  0.85  0.92  0.94  1.20 | 0.32 0.49 0.23 0.03  65  58 | 0.35 0.58 0.46 0.03  96 126  41%
    view: proposal heard         499 |  0.89  0.95  1.07  1.18 |  0.92  1.01  1.12  1.37 | 0.38 0.58 0.24 0.02 158 147 | 0.47 0.65 0.39 0.01 196 207  30%
    view: block held             499 |  0.95  1.07  1.10  1.35 |  0.96  1.08  1.18  1.37 | 0.49 0.64 0.25 0.01 226 210 | 0.50 0.66 0.41 0.01 220 244  32%
    calling                        3 |  1.05  1.08  1.13  1.13 |  1.52  1.55  1.65  1.65 | 0.36 0.79 0.29 0.01 271 271
    view: applied                499 |  1.03  1.13  1.21  1.71 |  0.99  1.12  1.23  1.55 | 0.55 0.65 0.25 0.01 244 228 | 0.57 0.69 0.50 0.01 237 241  40%
    view: block synced           500 |  0.88  1.15  1.23  1.72 |  0.92  1.13  1.24  1.46 | 0.55 0.65 0.25 0.01 245 229 | 0.58 0.70 0.52 0.01 243 242  42%
    view: voted                  500 |  0.88  1.15  1.23  1.75 |  0.92  1.13  1.24  1.42 | 0.56 0.66 0.25 0.01 245 229 | 0.57 0.70 0.51 0.01 243 244  42%
    fetched                       60 |  1.27  1.61  1.83  2.12 |  1.62  2.13  2.46  2.73 | 0.72 0.81 0.35 0.00 333 335 | 0.84 0.65 0.42 0.00 112 212  42%
    view: notarized              500 |  1.47  1.66  1.73  2.04 |  1.25  1.36  1.41  1.60 | 0.82 0.64 0.29 0.00 192 181 | 0.68 0.67 0.47 0.01 155 234  40%
    view: intent sent            500 |  1.48  1.67  1.75  1.97 |  1.26  1.36  1.42  1.67 | 0.82 0.64 0.29 0.00 191 180 | 0.68 0.66 0.48 0.01 153 228  42%
    rebuilt                       60 |  1.32  1.91  2.27  2.88 |  1.69  2.43  2.91  3.52 | 1.11 0.56 0.24 0.00 157 153 | 1.23 0.46 0.24 0.00  11  14  37%
    view: intents summed         499 |  1.84  1.93  1.94  2.14 |  1.53  1.62  1.67  1.78 | 1.07 0.54 0.22 0.00 134 123 | 0.88 0.62 0.37 0.00 125 197  38%
    view: settled                499 |  1.85  1.93  1.94  2.15 |  1.53  1.62  1.67  1.81 | 1.07 0.54 0.22 0.00 133 123 | 0.88 0.62 0.38 0.00 123 192  38%
    checked                       62 |  0.47  2.06  2.45  2.99 |  0.58  2.58  3.13  3.62 | 1.25 0.41 0.17 0.01  57  42 | 1.07 0.46 0.25 0.02   8   8  37%
    run                           59 |  1.64  2.07  2.46  2.99 |  2.05  2.60  3.14  3.62 | 1.28 0.41 0.17 0.00  52  43 | 1.08 0.46 0.25 0.02   8   8  37%
    approval sent                 61 |  1.04  2.07  2.46  3.00 |  1.40  2.59  3.14  3.62 | 1.26 0.41 0.17 0.01  51  42 | 1.05 0.46 0.25 0.02   9   8  36%
    view: finalization known     500 |  2.05  2.11  2.14  2.41 |  1.77  1.92  1.96  2.20 | 1.03 0.42 0.18 0.01  65  60 | 0.92 0.46 0.30 0.01  56  86  38%
    view: finalized              500 |  2.05  2.11  2.14  2.41 |  1.78  1.92  1.97  2.20 | 1.03 0.42 0.17 0.01  65  60 | 0.92 0.46 0.30 0.01  56  86  37%
    included                     500 |  2.05  2.12  2.14  2.41 |  1.67  1.83  1.90  2.07 | 1.03 0.41 0.17 0.01  60  56 | 0.91 0.47 0.33 0.01  51  82  38%
    view: voted to finalize        2 |  2.06  2.14  2.16  2.16 |  2.14  2.14  2.28  2.28 | 0.46 0.65 0.78 0.01 116 142
    refused                        1 |  2.16  2.16  2.16  2.16 |                         | 0.51 0.57 0.83 0.01 100 166
    view: share sent             500 |  2.13  2.21  2.23  2.42 |  2.06  2.14  2.16  2.42 | 1.05 0.35 0.14 0.02  16  10 | 0.79 0.50 0.29 0.03  33  82  51%
    view: shares gathered          4 |  2.27  2.27  2.29  2.29 |  2.20  2.21  2.23  2.23 | 0.81 0.54 0.27 0.03  10  25
    view: beacon sent              4 |  2.29  2.30  2.32  2.32 |  2.22  2.23  2.28  2.28 | 0.76 0.55 0.27 0.03  11  25
    view: beacon known           500 |  2.27  2.36  2.37  2.52 |  2.21  2.29  2.31  2.43 | 0.94 0.38 0.15 0.04  14   8 | 0.79 0.49 0.33 0.02  23  58  52%
    drawn                        500 |  2.32  2.40  2.43  2.62 |  2.38  2.46  2.51  2.67 | 0.90 0.35 0.13 0.03  17  13 | 0.81 0.42 0.31 0.02  19  44  41%
    collected                      6 |  2.51  2.53  2.91  2.91 |  3.26  3.27  3.37  3.37 | 0.71 0.49 0.18 0.04  15   9
    quick votes asked for          2 |  2.53  2.53  2.55  2.55 |  3.27  3.27  3.30  3.30 | 0.61 0.42 0.15 0.06  27   8
    asked for a quick vote       500 |  2.49  2.57  2.59  2.82 |  3.26  3.35  3.37  3.51 | 0.58 0.40 0.16 0.07  11   9 | 0.54 0.48 0.29 0.05  15  27  51%
    quick vote sent              500 |  2.51  2.58  2.60  3.02 |  3.27  3.36  3.37  3.59 | 0.56 0.40 0.14 0.07  11   9 | 0.61 0.53 0.46 0.04  17  25  39%
    proven                         2 |  2.69  2.69  2.72  2.72 |  3.42  3.42  3.50  3.50 | 0.49 0.66 0.17 0.05  48  12
    approved                     500 |  3.18  3.25  3.25  3.37 |  3.84  3.92  3.93  4.07 | 0.12 0.21 0.14 0.02   3   2 | 0.15 0.27 0.40 0.02   4   7  48%
    final                        500 |  3.18  3.25  3.25  3.37 |  3.84  3.92  3.93  4.07 | 0.12 0.21 0.14 0.02   3   2 | 0.15 0.27 0.41 0.02   4   7  48%
    a view, from building            | typical, s              | slowest 1%, s           | the first 90%               | the last 10%
                          validators | first  half   90%  last | first  half   90%  last | user kern stol disk out  in | user kern stol disk out  in same
    building                       1 |  0.00  0.00  0.00  0.00 |  0.00  0.00  0.00  0.00 | 0.46 0.51 0.19 0.02  46  46
    built                          1 |  0.00  0.00  0.00  0.00 |  0.03  0.03  0.03  0.03 | 0.47 0.51 0.19 0.02  47  45
    entered                      500 | -0.04  0.05  0.06  0.16 | -0.03  0.06  0.09  0.20 | 0.38 0.35 0.18 0.03  35  33 | 0.38 0.41 0.34 0.03  43  56  37%
    proposal heard               499 | -0.00  0.08  0.10  0.23 |  0.17  0.28  0.48  0.96 | 0.37 0.36 0.18 0.03  43  41 | 0.37 0.41 0.30 0.02  51  60  31%
    block held                   499 |  0.01  0.09  0.12  0.21 |  0.28  0.47  0.65  0.98 | 0.38 0.36 0.18 0.03  48  45 | 0.37 0.40 0.28 0.03  48  59  30%
    applied                      499 |  0.01  0.09  0.12  0.29 |  0.31  0.57  0.76  1.15 | 0.38 0.36 0.18 0.03  48  46 | 0.39 0.42 0.33 0.03  52  58  31%
    block synced                 500 |  0.01  0.10  0.13  0.32 |  0.05  0.59  0.78  1.12 | 0.38 0.36 0.17 0.03  48  46 | 0.40 0.43 0.44 0.03  52  58  35%
    voted                        500 |  0.01  0.10  0.13  0.33 |  0.05  0.59  0.79  1.06 | 0.38 0.36 0.17 0.03  48  45 | 0.40 0.44 0.44 0.03  52  57  35%
    notarized                    500 |  0.16  0.25  0.27  0.38 |  0.84  0.95  1.00  1.48 | 0.39 0.36 0.18 0.03  38  36 | 0.38 0.41 0.36 0.03  45  58  37%
    intent sent                  500 |  0.17  0.26  0.27  0.39 |  0.85  0.95  1.02  1.50 | 0.38 0.35 0.17 0.03  38  36 | 0.39 0.43 0.46 0.03  45  57  38%
    intents summed               499 |  0.33  0.42  0.43  0.51 |  1.07  1.16  1.17  1.33 | 0.38 0.35 0.18 0.03  50  46 | 0.36 0.39 0.34 0.02  52  67  40%
    settled                      499 |  0.34  0.42  0.43  0.52 |  1.07  1.16  1.18  1.37 | 0.38 0.35 0.18 0.03  50  46 | 0.36 0.39 0.35 0.02  52  66  40%
    share sent                   500 |  0.34  0.44  0.45  0.64 |  1.03  1.10  1.13  1.39 | 0.39 0.43 0.19 0.06  35  34 | 0.38 0.48 0.47 0.04  53  47  40%
    voted to finalize              2 |  0.49  0.49  0.52  0.52 |  1.18  1.23  1.31  1.31 | 0.58 0.62 0.69 0.01  48  44
    shares gathered                4 |  0.50  0.51  0.57  0.57 |  1.16  1.17  1.20  1.20 | 0.45 0.57 0.24 0.04  45  35
    beacon sent                    4 |  0.53  0.53  0.61  0.61 |  1.19  1.20  1.25  1.25 | 0.46 0.61 0.25 0.05  49  34
    finalization known           500 |  0.50  0.59  0.60  0.70 |  1.30  1.39  1.40  1.86 | 0.35 0.35 0.17 0.03  46  43 | 0.35 0.39 0.35 0.02  48  55  40%
    finalized                    500 |  0.50  0.59  0.60  0.71 |  1.30  1.39  1.40  1.88 | 0.35 0.35 0.17 0.03  46  43 | 0.35 0.39 0.36 0.02  48  55  40%
    beacon known                 500 |  0.50  0.59  0.61  0.79 |  1.17  1.26  1.28  1.40 | 0.37 0.50 0.21 0.06  64  61 | 0.43 0.61 0.43 0.04 104  94  38%
    the mean machine, in cores and Mbit/s: user kern stol disk out  in = 0.32 0.35 0.20 0.02  67  66
    mesh0d: mesh0d                    user 0.045, kernel 0.101, queued 0.045, 1167 wakings/s
    lattice-rogue: tokio-rt-worker    user 0.052, kernel 0.038, queued 0.255, 1098 wakings/s
    kworker: kworker                  user 0.000, kernel 0.075, queued 0.211, 2326 wakings/s
    process_api: link                 user 0.003, kernel 0.059, queued 1.267, 3274 wakings/s
    lattice-rogue: check              user 0.033, kernel 0.006, queued 0.082, 126 wakings/s
    lattice-rogue: lattice-rogue      user 0.024, kernel 0.005, queued 0.068, 314 wakings/s
    lattice-rogue: prompt             user 0.026, kernel 0.002, queued 0.038, 90 wakings/s
    lattice-worker: lattice-worker    user 0.018, kernel 0.001, queued 0.014, 44 wakings/s
    drill: tokio-rt-worker            user 0.004, kernel 0.007, queued 0.012, 37 wakings/s
    process_api: tokio-rt-worker      user 0.001, kernel 0.006, queued 0.002, 8 wakings/s
    kdamond.0: kdamond.0              user 0.000, kernel 0.006, queued 0.003, 6 wakings/s
    lattice-rogue: api                user 0.002, kernel 0.001, queued 0.013, 45 wakings/s
    ksoftirqd: ksoftirqd              user 0.000, kernel 0.004, queued 0.013, 221 wakings/s
    drill: lattice                    user 0.001, kernel 0.003, queued 0.006, 14 wakings/s
    lattice-rogue: log                user 0.000, kernel 0.002, queued 0.017, 97 wakings/s
    jbd2: jbd2                        user 0.000, kernel 0.002, queued 0.003, 60 wakings/s
    each second: 106.5 disk busy ms, 54.9 disk flushes, 12946.6 segments sent, 3.9 segments sent again
  PASSED

## Light

    genesis   fitted to the load: it states 2 workers and 783 Mbit/s
    blocks    2982 of 2982 final, 2925 by a quick proof
    wait      p50 4.46 s, p99 19.76 s, worst chain's p99 21.29 s (from 0 s on); longest 21.65 s
    accepted  p99 6.56 s, longest 8.94 s
    service   8.1 blocks a chain, at least 3; fairness 0.75
    p50/p99   encoded 0.01/0.12, saved 1.10/17.35, included 0.28/2.56, drawn 1.10/2.35, approved 0.85/4.19, final 0.00/1.40, proven 0.03/0.82
    worst 1%  encoded 0.03, saved 17.89, included 0.54, drawn 0.99, approved 0.50, final 0.15, proven 0.34
    fetch     p50 1.07 s, p99 4.05 s of 98
    class     fast: p50 8.37 s, p99 20.28 s, longest 21.65 s; 1680 of 1680 final
    class     heavy: p50 3.78 s, p99 6.02 s, longest 6.58 s; 168 of 168 final
    class     quiet: p50 2.60 s, p99 4.19 s, longest 4.48 s; 840 of 840 final
    class     standard: p50 4.26 s, p99 6.00 s, longest 6.51 s; 294 of 294 final
    checks    63.8 a block, at most 167; 52.2 honest approvals in its certificate
    invalid   0 included, 0 final, the last ended after 0.00 s; 0 orphaned, 0 lapsed, 0 tried
    disputes  0 opened: 0 valid, 0 invalid, 0 moot, 0 unfinished
    punished  0 malicious, 0 honest
    audit     2982 blocks rebuilt, 2982 run again, 0 gone; 81381000 statements overheard, 0 attackers two-faced
    each      0.716 cores (at most 0.858), 170 MB (270), 86.26 Mbit/s out (137.95)
    in all    357.92 cores, and 10.59 for the drill
    relay     81 blocks: p50 35523 bytes, at most 190293
    gaps      p50 0.45 s between relay blocks, p99 2.35 s, longest 2.35 s
    loop      the event loop is busy 34.5% of the time, at most 71.0%
    lanes     bulk 81.67, duty 2.42, log 2.13, engine 0.05 (Mbit/s each)
    messages  bulk/chunk 63.91, bulk/parcel 12.87, bulk/spread 4.03, log/piece 2.10, duty/ask_quick_vote 1.74, bulk/whole 0.57 (Mbit/s each)
    a block, from when due           | typical, s              | slowest 1%, s           | the first 90%               | the last 10%
                          validators | first  half   90%  last | first  half   90%  last | user kern stol disk out  in | user kern stol disk out  in same
    handed in                      3 |  0.10  0.12  0.21  0.21 | 16.73 16.74 17.09 17.09 | 0.65 0.72 0.29 0.03  98  99
    uploaded                       3 |  0.36  0.44  0.76  0.76 | 17.08 17.24 17.59 17.59 | 0.66 0.75 0.29 0.03 106 112
    encoded                        3 |  0.40  0.53  0.94  0.94 | 17.13 17.44 17.87 17.87 | 0.66 0.76 0.30 0.02 113  95
    chunk                        500 |  0.51  0.85  1.35  3.36 | 17.32 17.46 19.46 19.67 | 0.64 0.64 0.23 0.05  78  71 | 0.62 0.68 0.45 0.03  85  95  31%
    backed                         3 |  0.68  0.91  1.29  1.29 | 17.23 17.59 17.98 17.98 | 0.68 0.76 0.32 0.02 123  77
    held by a quorum               3 |  0.91  0.98  1.23  1.23 | 17.74 17.86 18.26 18.26 | 0.67 0.79 0.34 0.02 117  80
    saved                          3 |  1.04  1.10  1.42  1.42 | 17.83 17.92 18.28 18.28 | 0.67 0.78 0.33 0.02 113  80
    at a leader                    3 |  1.11  1.22  1.93  1.93 | 17.90 18.13 18.59 18.59 | 0.74 0.70 0.28 0.02  93  87
    view: building                 1 |  1.61  1.61  1.61  1.61 | 18.44 18.44 18.44 18.44 | 0.78 0.78 0.31 0.01  80  70
    view: entered                500 |  1.52  1.62  1.69  1.92 | 18.39 18.48 18.50 18.67 | 0.62 0.61 0.23 0.04  81  68 | 0.59 0.69 0.44 0.02  81 145  32%
    view: built                    1 |  1.72  1.72  1.72  1.72 | 18.49 18.49 18.49 18.49 | 0.79 0.75 0.32 0.01  98  75
    refused                        1 |  1.81  1.81  2.04  2.04 | 17.22 17.22 17.22 17.22 | 0.69 0.81 0.39 0.01 105  85
    view: proposal heard         499 |  1.75  1.84  1.93  2.34 | 18.50 18.59 18.64 18.85 | 0.62 0.63 0.24 0.04  92  81 | 0.61 0.65 0.37 0.03  93 125  25%
    view: block held             499 |  1.80  1.88  1.97  2.34 | 18.54 18.62 18.65 18.89 | 0.66 0.63 0.24 0.04  93  80 | 0.62 0.66 0.41 0.02  93 136  27%
    view: applied                499 |  1.85  2.00  2.09  3.07 | 18.56 18.65 18.71 19.22 | 0.69 0.62 0.22 0.03  91  77 | 0.71 0.68 0.48 0.01  98  98  43%
    view: block synced           500 |  1.74  2.00  2.10  2.60 | 18.51 18.66 18.72 19.05 | 0.69 0.62 0.22 0.03  91  78 | 0.69 0.68 0.50 0.01  96  98  44%
    view: voted                  496 |  1.75  2.00  2.08  2.47 | 18.51 18.66 18.72 19.00 | 0.69 0.62 0.22 0.03  91  77 | 0.70 0.69 0.48 0.01  96  99  40%
    view: notarized              500 |  2.10  2.19  2.24  2.59 | 18.73 18.82 18.84 19.06 | 0.63 0.61 0.24 0.04  84  71 | 0.58 0.68 0.44 0.02  82 148  33%
    view: intent sent            499 |  2.12  2.19  2.26  2.56 | 18.74 18.83 18.85 19.01 | 0.62 0.61 0.23 0.04  84  71 | 0.59 0.69 0.48 0.02  83 136  35%
    ticket shown                 175 |  2.14  2.23  3.99  4.89 | 19.09 19.16 20.00 20.43 | 0.64 0.62 0.24 0.04  75  71 | 0.63 0.62 0.23 0.04  74  73  14%
    check begun                   60 |  2.17  2.30  2.96  3.33 | 19.12 19.16 19.32 19.52 | 0.63 0.62 0.23 0.04  83  67 | 0.64 0.70 0.39 0.02  94 110  28%
    view: intents summed         500 |  2.33  2.47  2.49  2.76 | 18.90 18.99 19.00 19.16 | 0.64 0.61 0.23 0.04  83  73 | 0.59 0.67 0.44 0.02  84 138  34%
    view: settled                499 |  2.38  2.47  2.49  2.78 | 18.91 18.99 19.00 19.16 | 0.64 0.61 0.23 0.04  83  73 | 0.60 0.67 0.45 0.02  85 135  35%
    view: share sent             500 |  2.39  2.47  2.50  3.19 | 18.91 18.99 19.03 19.30 | 0.64 0.61 0.23 0.04  83  72 | 0.60 0.67 0.47 0.02  84 129  35%
    view: shares gathered          4 |  2.55  2.56  2.59  2.59 | 19.06 19.07 19.14 19.14 | 0.65 0.71 0.24 0.02  74  75
    view: voted to finalize        2 |  2.55  2.58  2.68  2.68 | 18.93 18.94 19.05 19.05 | 0.46 0.52 0.78 0.01  79  72
    fetched                       60 |  2.39  2.60  3.23  3.77 | 19.30 19.41 19.56 19.80 | 0.68 0.71 0.25 0.03 111 113 | 0.69 0.70 0.37 0.02  82 108  26%
    view: beacon sent              4 |  2.58  2.61  2.69  2.69 | 19.08 19.09 19.19 19.19 | 0.65 0.71 0.25 0.02  73  79
    calling                        3 |  2.56  2.61  2.84  2.84 | 19.43 19.45 19.49 19.49 | 0.64 0.79 0.30 0.02 119 117
    view: finalization known     500 |  2.57  2.65  2.74  3.09 | 19.08 19.16 19.18 19.45 | 0.65 0.62 0.23 0.04  82  67 | 0.60 0.70 0.47 0.02  79 147  37%
    view: finalized              500 |  2.57  2.65  2.74  3.30 | 19.08 19.16 19.18 19.47 | 0.65 0.62 0.23 0.04  82  67 | 0.61 0.70 0.48 0.02  81 144  38%
    view: beacon known           500 |  2.58  2.67  2.73  3.14 | 19.07 19.16 19.17 19.71 | 0.65 0.60 0.23 0.04  77  62 | 0.61 0.71 0.46 0.02  78 154  40%
    checked                       62 |  0.68  2.91  3.94  4.80 | 17.23 19.43 19.61 20.09 | 0.75 0.66 0.23 0.03  88  70 | 0.81 0.67 0.36 0.02  70  54  32%
    run                           59 |  2.48  2.94  3.94  4.75 | 19.32 19.43 19.60 20.07 | 0.75 0.66 0.23 0.03  87  71 | 0.82 0.67 0.35 0.01  70  54  32%
    approval sent                 60 |  2.37  2.94  3.96  4.80 | 19.22 19.44 19.61 20.09 | 0.75 0.66 0.23 0.03  86  70 | 0.81 0.67 0.36 0.02  71  55  32%
    included                     500 |  2.99  3.07  3.15  3.84 | 18.75 18.83 18.85 19.06 | 0.68 0.64 0.23 0.04  85  70 | 0.63 0.72 0.49 0.01  87 146  41%
    rebuilt                       59 |  3.51  3.69  4.58  5.54 | 19.31 19.42 19.58 19.98 | 0.75 0.68 0.23 0.03  94  83 | 0.83 0.68 0.34 0.01  66  56  32%
    collected                      5 |  3.95  4.01  4.30  4.30 | 19.70 19.71 19.91 19.91 | 0.71 0.70 0.28 0.02  83  64
    quick votes asked for          2 |  4.02  4.02  4.09  4.09 | 19.86 19.86 19.92 19.92 | 0.71 0.72 0.27 0.02 105  66
    drawn                        500 |  4.05  4.14  4.17  4.64 | 19.67 19.75 19.77 20.23 | 0.67 0.63 0.22 0.04  69  56 | 0.63 0.71 0.50 0.01  75 121  41%
    proven                         2 |  4.33  4.33  4.42  4.42 | 20.39 20.39 20.50 20.50 | 0.67 0.80 0.32 0.02 105  68
    quick vote sent                1 |  4.34  4.37  4.45  4.49 | 20.10 20.12 20.49 20.49 | 0.64 0.64 0.24 0.04  74  68
    asked for a quick vote       500 |  4.26  4.37  4.42  5.29 | 19.60 19.70 19.71 20.03 | 0.65 0.64 0.23 0.04  73  66 | 0.63 0.70 0.43 0.02  83 112  38%
    approved                     500 |  5.72  5.81  5.84  6.31 | 19.96 20.04 20.06 20.25 | 0.59 0.61 0.21 0.05  59  50 | 0.60 0.70 0.52 0.02  71 110  42%
    final                        500 |  5.85  5.93  5.96  6.45 | 20.14 20.23 20.29 21.00 | 0.59 0.62 0.21 0.05  61  52 | 0.59 0.70 0.53 0.02  74 111  43%
    repair ended                   1 |  8.23  8.23  8.27  8.27 |                         | 0.55 0.54 0.78 0.01  53  57
    a view, from building            | typical, s              | slowest 1%, s           | the first 90%               | the last 10%
                          validators | first  half   90%  last | first  half   90%  last | user kern stol disk out  in | user kern stol disk out  in same
    building                       1 |  0.00  0.00  0.00  0.00 |  0.00  0.00  0.00  0.00 | 0.77 0.78 0.30 0.01  81  77
    entered                      500 | -0.06  0.04  0.06  0.26 | -0.12 -0.04 -0.01  0.17 | 0.64 0.63 0.24 0.04  79  68 | 0.61 0.71 0.44 0.02  81 144  32%
    built                          1 |  0.07  0.07  0.07  0.07 |  0.21  0.21  0.21  0.21 | 0.77 0.76 0.32 0.01  96  80
    proposal heard               499 |  0.08  0.17  0.24  0.49 |  0.21  0.31  0.40  0.87 | 0.65 0.64 0.24 0.04  88  78 | 0.63 0.67 0.36 0.03  90 116  23%
    block held                   499 |  0.13  0.21  0.26  0.54 |  0.26  0.35  0.41  0.89 | 0.68 0.64 0.24 0.04  85  75 | 0.62 0.68 0.40 0.03  90 126  26%
    applied                      499 |  0.17  0.26  0.35  0.91 |  0.36  0.46  0.57  1.26 | 0.70 0.63 0.22 0.04  83  73 | 0.69 0.69 0.47 0.01  93  94  42%
    block synced                 500 |  0.08  0.27  0.36  0.78 |  0.22  0.47  0.59  1.06 | 0.70 0.63 0.22 0.04  83  73 | 0.68 0.69 0.50 0.01  92  93  44%
    voted                        497 |  0.08  0.27  0.35  0.69 |  0.22  0.47  0.59  1.08 | 0.70 0.63 0.22 0.04  83  73 | 0.69 0.70 0.47 0.02  92  95  40%
    notarized                    500 |  0.37  0.47  0.50  0.75 |  0.69  0.87  0.95  1.09 | 0.63 0.63 0.23 0.04  78  67 | 0.61 0.71 0.44 0.02  81 139  33%
    intent sent                  499 |  0.38  0.48  0.52  0.70 |  0.71  0.88  0.97  1.20 | 0.64 0.63 0.23 0.04  78  68 | 0.61 0.71 0.48 0.02  82 130  35%
    intents summed               500 |  0.59  0.68  0.71  0.89 |  1.03  1.17  1.23  1.41 | 0.65 0.64 0.23 0.04  80  71 | 0.61 0.69 0.44 0.02  84 133  32%
    settled                      500 |  0.59  0.68  0.71  0.93 |  1.07  1.17  1.23  1.41 | 0.65 0.64 0.23 0.04  80  71 | 0.62 0.69 0.45 0.02  85 131  33%
    share sent                   500 |  0.60  0.68  0.71  1.09 |  1.07  1.17  1.24  1.51 | 0.65 0.63 0.23 0.04  79  71 | 0.62 0.69 0.47 0.02  85 124  35%
    shares gathered                4 |  0.75  0.76  0.83  0.83 |  1.25  1.26  1.33  1.33 | 0.66 0.74 0.26 0.03  75  73
    voted to finalize              2 |  0.75  0.76  0.83  0.83 |                         | 0.46 0.55 0.79 0.01  75  67
    beacon sent                    4 |  0.79  0.80  0.91  0.91 |  1.28  1.30  1.36  1.36 | 0.65 0.74 0.28 0.03  74  76
    beacon known                 500 |  0.77  0.85  0.88  1.36 |  1.27  1.35  1.43  1.61 | 0.65 0.63 0.23 0.04  76  63 | 0.63 0.73 0.46 0.02  82 144  41%
    finalization known           500 |  0.80  0.89  0.92  1.16 |  1.26  1.37  1.46  1.76 | 0.65 0.64 0.23 0.04  81  68 | 0.62 0.72 0.47 0.02  82 140  37%
    finalized                    500 |  0.80  0.89  0.93  1.23 |  1.26  1.37  1.46  1.76 | 0.65 0.64 0.23 0.04  80  68 | 0.62 0.72 0.47 0.02  84 138  38%
    the mean machine, in cores and Mbit/s: user kern stol disk out  in = 0.64 0.65 0.26 0.04  91  89
    mesh0d: mesh0d                    user 0.082, kernel 0.190, queued 0.102, 2436 wakings/s
    lattice-rogue: tokio-rt-worker    user 0.084, kernel 0.078, queued 0.715, 3003 wakings/s
    process_api: link                 user 0.002, kernel 0.152, queued 2.514, 6253 wakings/s
    lattice-rogue: prompt             user 0.128, kernel 0.014, queued 0.305, 544 wakings/s
    kworker: kworker                  user 0.000, kernel 0.141, queued 0.472, 5163 wakings/s
    lattice-rogue: lattice-rogue      user 0.106, kernel 0.020, queued 0.286, 1112 wakings/s
    lattice-rogue: check              user 0.047, kernel 0.010, queued 0.254, 262 wakings/s
    drill: tokio-rt-worker            user 0.008, kernel 0.008, queued 0.063, 113 wakings/s
    lattice-rogue: api                user 0.007, kernel 0.003, queued 0.056, 114 wakings/s
    ksoftirqd: ksoftirqd              user 0.000, kernel 0.009, queued 0.031, 661 wakings/s
    jbd2: jbd2                        user 0.000, kernel 0.009, queued 0.019, 261 wakings/s
    lattice-rogue: log                user 0.002, kernel 0.007, queued 0.070, 399 wakings/s
    kdamond.0: kdamond.0              user 0.000, kernel 0.008, queued 0.009, 15 wakings/s
    process_api: tokio-rt-worker      user 0.001, kernel 0.007, queued 0.004, 11 wakings/s
    drill: lattice                    user 0.001, kernel 0.003, queued 0.014, 19 wakings/s
    lattice-worker: lattice-worker    user 0.002, kernel 0.000, queued 0.004, 10 wakings/s
    each second: 225.1 disk busy ms, 225.9 disk flushes, 21371.3 segments sent, 8.8 segments sent again
    BROKEN    expected max_lag_s = 15, measured 21.65
    BROKEN    expected p99_s = 4 of class fast, measured 20.28
    BROKEN    expected p99_s = 6 of class heavy, measured 6.02
    BROKEN    expected p99_s = 4 of class quiet, measured 4.19
    BROKEN    expected p99_s = 6 of class standard, measured 6.00
  FAILED
  error: the drill failed: expected max_lag_s = 15, measured 21.65

## A third attacking

    genesis   fitted to the load: it states 1 workers and 443 Mbit/s
    blocks    504 of 504 final, 391 by a quick proof
    wait      p50 6.09 s, p99 13.88 s, worst chain's p99 17.57 s (from 0 s on); longest 17.57 s
    accepted  p99 9.98 s, longest 15.13 s
    service   7.9 blocks a chain, at least 7; fairness 0.88
    p50/p99   encoded 0.02/0.15, saved 0.95/8.07, included 0.17/0.89, drawn 0.42/1.69, approved 3.28/9.25, final 0.00/3.12, proven 0.02/1.07
    worst 1%  encoded 0.05, saved 4.66, included 0.47, drawn 0.29, approved 8.97, final 0.16, proven 0.35
    fetch     p50 1.85 s, p99 8.74 s of 89
    checks    82.7 a block, at most 161; 73.1 honest approvals in its certificate
    invalid   3 included, 0 final, the last ended after 7.59 s; 3 orphaned, 0 lapsed, 0 tried
    disputes  121 opened: 116 valid, 3 invalid, 2 moot, 0 unfinished
    punished  165 malicious, 0 honest
    audit     523 blocks rebuilt, 523 run again, 0 gone; 38234000 statements overheard, 0 attackers two-faced
    each      0.628 cores (at most 0.774), 188 MB (306), 175.64 Mbit/s out (208.24)
    in all    210.40 cores, and 7.18 for the drill
    relay     130 blocks: p50 11903 bytes, at most 75835
    gaps      p50 0.29 s between relay blocks, p99 0.94 s, longest 1.42 s
    loop      the event loop is busy 11.0% of the time, at most 29.6%
    lanes     bulk 173.67, log 1.59, duty 0.64, engine 0.10 (Mbit/s each)
    messages  bulk/chunk 169.79, bulk/spread 3.88, log/piece 1.57, duty/ask_quick_vote 0.38, duty/want 0.15, engine/certificate 0.05 (Mbit/s each)
    a block, from when due           | typical, s              | slowest 1%, s           | the first 90%               | the last 10%
                          validators | first  half   90%  last | first  half   90%  last | user kern stol disk out  in | user kern stol disk out  in same
    handed in                      3 |  0.10  0.10  0.13  0.13 |  4.44  4.85  7.68  7.68 | 0.44 0.51 0.24 0.01 121 189
    uploaded                       3 |  0.40  0.45  0.60  0.60 |  4.58  4.62  4.82  4.82 | 0.56 0.62 0.25 0.02 138 223
    encoded                        3 |  0.44  0.49  0.65  0.65 |  4.63  4.67  4.87  4.87 | 0.60 0.62 0.24 0.02 164 192
    chunk                        335 |  0.38  0.66  0.88  1.08 |                         | 0.47 0.50 0.22 0.04 115  95 | 0.48 0.58 0.42 0.04 153 128  37%
    backed                         3 |  0.63  0.76  1.09  1.09 |  4.88  4.95  5.18  5.18 | 0.79 0.63 0.25 0.02 217  85
    held by a quorum               3 |  0.87  0.87  0.93  0.93 |  5.16  5.17  5.25  5.25 | 0.63 0.70 0.27 0.02 214  99
    saved                          3 |  0.91  0.92  1.14  1.14 |  5.27  5.29  5.42  5.42 | 0.64 0.67 0.27 0.02 185  95
    at a leader                    2 |  1.07  1.11  1.38  1.38 |  5.38  5.43  5.67  5.67 | 0.56 0.66 0.27 0.03 154 117
    ticket shown                 147 |  1.21  1.29  4.29  5.50 |  5.58  6.81 10.17 13.64 | 0.55 0.61 0.25 0.02 210 169 | 0.61 0.50 0.24 0.02 117  93  20%
    view: entered                335 |  1.21  1.30  1.32  1.45 |  5.43  5.53  5.57  5.68 | 0.52 0.52 0.22 0.02 137 110 | 0.50 0.60 0.44 0.02 153 161  52%
    view: building                 1 |  1.32  1.32  1.32  1.32 |  5.64  5.64  5.64  5.64 | 0.62 0.67 0.20 0.01 126 139
    view: built                    1 |  1.34  1.34  1.34  1.34 |  5.67  5.67  5.67  5.67 | 0.62 0.68 0.21 0.01 109 137
    view: proposal heard         334 |  1.32  1.40  1.48  1.81 |  5.68  5.78  5.84  6.07 | 0.54 0.55 0.23 0.02 165 133 | 0.55 0.62 0.34 0.02 183 171  36%
    view: block held             334 |  1.36  1.48  1.60  1.89 |  5.72  5.81  5.86  6.08 | 0.56 0.56 0.23 0.02 171 140 | 0.56 0.63 0.36 0.02 193 173  37%
    view: applied                334 |  1.38  1.52  1.66  2.06 |  5.76  5.84  5.91  6.25 | 0.58 0.58 0.22 0.02 179 143 | 0.59 0.65 0.45 0.02 196 169  44%
    view: voted                  334 |  1.38  1.52  1.68  1.93 |  5.68  5.85  5.92  6.29 | 0.58 0.58 0.21 0.02 178 142 | 0.58 0.65 0.48 0.02 203 175  47%
    view: block synced           335 |  1.35  1.53  1.67  2.02 |  5.68  5.85  5.92  6.27 | 0.58 0.58 0.21 0.02 178 143 | 0.58 0.65 0.47 0.02 205 173  47%
    view: notarized              335 |  1.69  1.79  1.82  1.96 |  5.99  6.08  6.12  6.28 | 0.57 0.64 0.24 0.01 246 201 | 0.54 0.68 0.44 0.01 233 255  49%
    view: intent sent            334 |  1.69  1.80  1.85  2.00 |  6.00  6.09  6.14  6.35 | 0.58 0.64 0.23 0.01 254 203 | 0.54 0.69 0.49 0.01 226 248  50%
    included                     335 |  1.88  1.97  2.01  2.26 |                         | 0.69 0.71 0.29 0.01 308 272 | 0.61 0.75 0.48 0.00 261 315  51%
    view: voted to finalize        1 |  1.97  1.97  2.09  2.09 |  6.07  6.07  6.08  6.08 | 0.51 0.67 0.65 0.01 212 157
    view: intents summed         335 |  1.91  2.00  2.02  2.17 |  6.22  6.31  6.35  6.47 | 0.62 0.67 0.24 0.01 253 207 | 0.56 0.72 0.44 0.01 236 274  48%
    view: settled                335 |  1.91  2.00  2.02  2.19 |  6.23  6.31  6.35  6.54 | 0.62 0.67 0.24 0.01 252 206 | 0.56 0.72 0.44 0.01 234 275  47%
    view: finalization known     335 |  2.11  2.19  2.23  2.44 |  6.55  6.67  6.72  6.98 | 0.68 0.72 0.29 0.01 320 284 | 0.62 0.75 0.45 0.00 268 333  47%
    view: finalized              335 |  2.11  2.19  2.23  2.45 |  6.55  6.67  6.73  7.03 | 0.68 0.72 0.29 0.01 320 283 | 0.61 0.75 0.46 0.00 268 328  48%
    check begun                   97 |  1.22  2.45  3.78  4.79 |  6.10  7.68 11.76 12.78 | 0.66 0.64 0.26 0.01 245 178 | 0.73 0.67 0.34 0.01 228 195  29%
    drawn                        335 |  2.75  2.85  2.88  3.14 |                         | 0.84 0.61 0.24 0.01 236 190 | 0.76 0.66 0.39 0.00 194 249  46%
    fetched                       97 |  1.75  3.05  4.13  5.18 |  6.40  8.08 12.09 13.28 | 0.71 0.79 0.33 0.00 353 364 | 0.75 0.73 0.36 0.00 205 313  32%
    calling                        3 |  2.06  3.21  4.51  4.51 |  5.99  9.43 11.55 11.92 | 0.73 0.69 0.26 0.01 260 208
    view: share sent             335 |  3.30  3.39  3.40  3.52 |  5.52  5.70  5.73  5.89 | 0.61 0.61 0.24 0.01 197 166 | 0.58 0.68 0.43 0.01 221 246  47%
    view: shares gathered          2 |  3.45  3.45  3.46  3.46 |  5.77  5.78  5.80  5.80 | 0.61 0.77 0.27 0.01 237 243
    view: beacon sent              2 |  3.48  3.51  3.57  3.57 |  5.79  5.82  5.88  5.88 | 0.61 0.80 0.30 0.01 300 273
    view: beacon known           335 |  3.45  3.56  3.61  3.76 |  5.79  5.91  5.99  6.24 | 0.58 0.78 0.30 0.01 396 316 | 0.55 0.83 0.47 0.01 310 423  46%
    rebuilt                       96 |  1.84  3.56  4.81  5.85 |  6.46  8.87 12.65 14.10 | 0.94 0.65 0.27 0.00 241 199 | 1.05 0.57 0.27 0.00 114 109  37%
    refused                        1 |  3.88  3.88  3.88  3.88 | 12.05 12.52 13.40 13.40 | 0.75 0.73 0.35 0.00 261 234
    disputed                     335 |  3.85  3.93  4.02  4.47 |  9.29  9.36  9.41  9.55 | 0.59 0.87 0.36 0.00 613 417 | 0.56 0.87 0.47 0.00 408 429  52%
    run                           96 |  2.10  3.96  5.06  5.90 |  6.65  9.26 13.02 14.34 | 1.11 0.52 0.22 0.00 152  97 | 1.08 0.51 0.25 0.01 104  72  35%
    approval sent                 94 |  1.97  4.11  5.05  5.80 |  5.73  9.12 12.97 14.36 | 1.06 0.52 0.22 0.00 147  96 | 0.98 0.53 0.27 0.01 103  72  36%
    checked                       99 |  0.63  4.16  5.25  6.04 |  4.88  9.45 13.15 14.41 | 1.01 0.51 0.21 0.01 140  89 | 0.84 0.53 0.31 0.01  98  80  40%
    asked for a quick vote       335 |  4.62  4.70  4.71  4.95 |                         | 0.62 0.47 0.20 0.03  92  73 | 0.59 0.54 0.34 0.02  88 118  61%
    quick votes asked for          2 |  4.86  4.86  4.88  4.88 | 14.34 14.34 14.34 14.34 | 0.67 0.52 0.20 0.02 113  76
    proven                         2 |  5.03  5.03  5.06  5.06 | 14.25 14.25 14.33 14.33 | 0.56 0.70 0.25 0.02 142  87
    quick vote sent                3 |  5.10  5.14  5.19  5.20 | 14.16 14.16 14.16 14.16 | 0.62 0.46 0.19 0.03  85  67
    collected                      7 |  5.18  5.20  5.33  5.33 | 13.83 13.87 13.93 13.97 | 0.73 0.55 0.24 0.01 125  89
    approved                     335 |  6.00  6.08  6.09  6.17 |                         | 0.42 0.48 0.21 0.02 141 116 | 0.45 0.56 0.48 0.01 124 163  54%
    final                        335 |  6.00  6.08  6.09  6.37 |                         | 0.39 0.48 0.21 0.02 143 115 | 0.42 0.56 0.50 0.01 129 166  55%
    upheld                       335 |  8.77  8.84  8.86  9.00 | 14.10 14.19 14.24 14.35 | 0.47 0.57 0.22 0.02 211 166 | 0.52 0.64 0.50 0.01 185 226  57%
    a view, from building            | typical, s              | slowest 1%, s           | the first 90%               | the last 10%
                          validators | first  half   90%  last | first  half   90%  last | user kern stol disk out  in | user kern stol disk out  in same
    building                       1 |  0.00  0.00  0.00  0.00 |  0.00  0.00  0.00  0.00 | 0.58 0.66 0.27 0.01 154 117
    built                          1 |  0.01  0.01  0.01  0.01 |  0.02  0.02  0.02  0.02 | 0.59 0.66 0.28 0.01 144 110
    entered                      335 | -0.04  0.05  0.07  0.14 | -0.35 -0.26 -0.23  0.35 | 0.55 0.47 0.22 0.02 130  98 | 0.53 0.53 0.39 0.01 129 148  51%
    proposal heard               334 |  0.02  0.10  0.14  0.28 |  0.04  0.25  0.51  0.86 | 0.54 0.49 0.23 0.02 151 115 | 0.52 0.55 0.35 0.01 142 153  38%
    block held                   334 |  0.06  0.14  0.17  0.32 |  0.17  0.38  0.53  0.87 | 0.54 0.49 0.23 0.02 151 117 | 0.52 0.55 0.34 0.01 146 153  37%
    applied                      334 |  0.07  0.16  0.20  0.46 |  0.18  0.42  0.61  1.03 | 0.54 0.49 0.22 0.02 148 112 | 0.53 0.56 0.40 0.01 143 144  40%
    block synced                 335 |  0.02  0.16  0.21  0.46 |  0.03  0.45  0.65  1.00 | 0.55 0.49 0.22 0.02 147 110 | 0.52 0.57 0.45 0.02 147 143  43%
    voted                        335 |  0.02  0.16  0.21  0.45 |  0.03  0.45  0.65  1.03 | 0.55 0.49 0.22 0.02 147 109 | 0.53 0.57 0.45 0.02 147 144  43%
    notarized                    335 |  0.25  0.34  0.35  0.48 |  0.70  0.79  0.86  1.16 | 0.55 0.49 0.22 0.02 150 116 | 0.52 0.54 0.40 0.01 137 162  50%
    intent sent                  335 |  0.26  0.34  0.36  0.50 |  0.72  0.81  0.90  1.17 | 0.55 0.48 0.21 0.01 150 115 | 0.52 0.56 0.47 0.02 136 161  50%
    intents summed               335 |  0.44  0.52  0.54  0.65 |  1.05  1.13  1.18  1.38 | 0.59 0.51 0.22 0.01 136 108 | 0.56 0.57 0.39 0.01 139 159  51%
    settled                      335 |  0.44  0.53  0.55  0.66 |  1.06  1.13  1.20  1.40 | 0.59 0.51 0.22 0.01 135 108 | 0.56 0.58 0.40 0.01 139 162  51%
    share sent                   335 |  0.45  0.54  0.60  0.82 |                         | 0.63 0.54 0.22 0.02 140 114 | 0.59 0.62 0.40 0.02 164 169  48%
    voted to finalize              1 |  0.62  0.62  0.64  0.64 |                         | 0.53 0.67 0.62 0.01 201 177
    shares gathered                3 |  0.65  0.65  0.69  0.69 |                         | 0.64 0.71 0.25 0.01 181 169
    beacon sent                    3 |  0.68  0.69  0.76  0.76 |                         | 0.63 0.73 0.26 0.01 230 188
    finalization known           335 |  0.63  0.72  0.74  0.91 |  1.34  1.41  1.49  1.95 | 0.53 0.55 0.24 0.01 185 153 | 0.51 0.59 0.44 0.01 159 198  49%
    finalized                    335 |  0.63  0.72  0.74  0.93 |  1.34  1.41  1.49  1.95 | 0.53 0.54 0.24 0.01 184 153 | 0.51 0.59 0.45 0.01 159 196  49%
    beacon known                 335 |  0.65  0.74  0.80  0.98 |                         | 0.57 0.69 0.26 0.01 295 231 | 0.56 0.75 0.45 0.01 242 306  44%
    the mean machine, in cores and Mbit/s: user kern stol disk out  in = 0.52 0.49 0.26 0.01 132 131
    mesh0d: mesh0d                    user 0.065, kernel 0.152, queued 0.075, 1659 wakings/s
    process_api: link                 user 0.003, kernel 0.125, queued 2.023, 4507 wakings/s
    kworker: kworker                  user 0.000, kernel 0.094, queued 0.320, 2729 wakings/s
    lattice: tokio-rt-worker          user 0.043, kernel 0.040, queued 0.339, 1209 wakings/s
    lattice: check                    user 0.052, kernel 0.009, queued 0.154, 212 wakings/s
    lattice: lattice                  user 0.028, kernel 0.006, queued 0.098, 388 wakings/s
    lattice-rogue: tokio-rt-worker    user 0.016, kernel 0.012, queued 0.072, 338 wakings/s
    lattice: prompt                   user 0.021, kernel 0.002, queued 0.044, 74 wakings/s
    lattice-rogue: check              user 0.015, kernel 0.003, queued 0.028, 49 wakings/s
    lattice-worker: lattice-worker    user 0.012, kernel 0.001, queued 0.018, 43 wakings/s
    drill: tokio-rt-worker            user 0.005, kernel 0.006, queued 0.024, 49 wakings/s
    lattice-rogue: lattice-rogue      user 0.009, kernel 0.002, queued 0.021, 95 wakings/s
    lattice-rogue: prompt             user 0.010, kernel 0.001, queued 0.011, 24 wakings/s
    kdamond.0: kdamond.0              user 0.000, kernel 0.008, queued 0.007, 9 wakings/s
    process_api: tokio-rt-worker      user 0.001, kernel 0.006, queued 0.003, 9 wakings/s
    ksoftirqd: ksoftirqd              user 0.000, kernel 0.005, queued 0.019, 220 wakings/s
    drill: lattice                    user 0.001, kernel 0.003, queued 0.011, 15 wakings/s
    lattice: api                      user 0.002, kernel 0.001, queued 0.016, 36 wakings/s
    jbd2: jbd2                        user 0.000, kernel 0.003, queued 0.005, 66 wakings/s
    lattice: log                      user 0.000, kernel 0.002, queued 0.019, 74 wakings/s
    each second: 86.7 disk busy ms, 62.7 disk flushes, 23170.5 segments sent, 14.2 segments sent again
  PASSED

## A quarter down

    genesis   fitted to the load: it states 1 workers and 443 Mbit/s
    blocks    420 of 420 final, 420 by a quick proof
    wait      p50 3.83 s, p99 5.03 s, worst chain's p99 5.33 s (from 12 s on); longest 5.33 s
    accepted  p99 4.90 s, longest 5.21 s
    service   6.0 blocks a chain, at least 6; fairness 1.00
    p50/p99   encoded 0.01/0.05, saved 0.67/2.92, included 0.23/2.13, drawn 0.28/2.15, approved 2.19/3.33, final 0.00/0.00, proven 0.00/0.19
    worst 1%  encoded 0.02, saved 2.40, included 1.08, drawn 0.44, approved 1.18, final 0.00, proven 0.08
    fetch     p50 1.78 s, p99 5.60 s of 91
    checks    85.1 a block, at most 169; 73.2 honest approvals in its certificate
    invalid   0 included, 0 final, the last ended after 0.00 s; 0 orphaned, 0 lapsed, 0 tried
    disputes  0 opened: 0 valid, 0 invalid, 0 moot, 0 unfinished
    punished  0 malicious, 0 honest
    audit     420 blocks rebuilt, 420 run again, 0 gone; 15045500 statements overheard, 0 attackers two-faced
    each      0.407 cores (at most 0.574), 150 MB (259), 82.88 Mbit/s out (113.50)
    in all    173.07 cores, and 6.84 for the drill
    relay     88 blocks: p50 1560 bytes, at most 40504
    gaps      p50 0.32 s between relay blocks, p99 2.15 s, longest 2.15 s
    loop      the event loop is busy 7.2% of the time, at most 21.0%
    lanes     bulk 91.01, duty 0.65, log 0.43, engine 0.08 (Mbit/s each)
    messages  bulk/chunk 87.05, bulk/spread 3.96, duty/ask_quick_vote 0.45, log/piece 0.42, duty/want 0.10, duty/receipt 0.05 (Mbit/s each)
    a block, from when due           | typical, s              | slowest 1%, s           | the first 90%               | the last 10%
                          validators | first  half   90%  last | first  half   90%  last | user kern stol disk out  in | user kern stol disk out  in same
    handed in                      3 |  0.06  0.07  0.08  0.08 |  0.08  0.98  1.92  1.92 | 0.12 0.33 0.16 0.00  35 143
    uploaded                       3 |  0.20  0.21  0.34  0.34 |  0.27  2.02  2.11  2.11 | 0.38 0.52 0.19 0.02  87 213
    encoded                        3 |  0.21  0.23  0.37  0.37 |  0.29  2.09  2.20  2.20 | 0.48 0.53 0.19 0.02 109 180
    chunk                        376 |  0.28  0.42  0.60  0.80 |  0.46  0.57  1.09  1.15 | 0.31 0.44 0.19 0.06  58  55 | 0.30 0.47 0.52 0.05  62  48  47%
    backed                         3 |  0.35  0.43  0.62  0.62 |  0.46  2.30  2.50  2.50 | 0.75 0.57 0.17 0.03 188  52
    held by a quorum               3 |  0.61  0.63  0.65  0.65 |  0.92  2.54  3.03  3.03 | 0.42 0.61 0.20 0.04 107  50
    saved                          3 |  0.63  0.64  0.69  0.69 |  2.37  2.54  3.03  3.03 | 0.42 0.60 0.20 0.04 103  51
    at a leader                    2 |  0.69  0.70  0.90  0.90 |  2.53  2.53  3.63  3.63 | 0.41 0.52 0.26 0.04  73  91
    view: building                 1 |  0.99  0.99  0.99  0.99 |  3.50  3.50  3.50  3.50 | 0.54 0.70 0.28 0.02 215 160
    view: built                    1 |  1.03  1.03  1.03  1.03 |  3.51  3.51  3.51  3.51 | 0.57 0.69 0.33 0.02 209 151
    ticket shown                 160 |  1.01  1.09  3.22  4.23 |  1.99  2.12  3.86  5.06 | 0.46 0.43 0.22 0.01  99  98 | 0.63 0.36 0.18 0.02  29  26  21%
    view: entered                376 |  0.99  1.09  1.11  1.17 |  3.47  3.55  3.57  3.69 | 0.45 0.54 0.24 0.02 210 197 | 0.42 0.58 0.42 0.02 168 202  57%
    view: proposal heard         375 |  1.05  1.16  1.43  1.62 |  3.51  3.58  3.62  3.72 | 0.52 0.57 0.26 0.02 201 207 | 0.56 0.56 0.33 0.01 175 189  42%
    view: block held             375 |  1.07  1.17  1.44  1.65 |  3.54  3.62  3.72  3.86 | 0.56 0.56 0.25 0.01 196 198 | 0.53 0.57 0.33 0.01 179 207  43%
    view: applied                375 |  1.09  1.24  1.57  1.82 |  3.55  3.63  3.74  3.93 | 0.59 0.56 0.24 0.01 200 202 | 0.54 0.61 0.44 0.01 179 194  49%
    view: block synced           376 |  1.03  1.26  1.59  1.95 |  3.52  3.64  3.74  3.95 | 0.59 0.55 0.24 0.01 199 199 | 0.55 0.61 0.48 0.01 170 186  53%
    view: voted                  376 |  1.03  1.26  1.59  1.97 |  3.52  3.64  3.74  3.98 | 0.59 0.55 0.24 0.01 199 198 | 0.55 0.62 0.47 0.01 175 192  51%
    calling                        3 |  1.26  1.28  1.32  1.32 |  2.22  2.36  4.07  4.07 | 0.41 0.85 0.27 0.01 355 401
    check begun                   84 |  1.03  1.34  2.25  2.97 |  2.02  2.62  3.35  4.33 | 0.48 0.55 0.24 0.01 213 189 | 0.92 0.61 0.32 0.00 175 152  30%
    view: share sent             376 |  1.38  1.49  1.56  1.76 |  3.29  3.37  3.38  3.69 | 0.79 0.54 0.25 0.00 239 233 | 0.66 0.62 0.47 0.00 193 265  75%
    view: shares gathered          3 |  1.68  1.73  1.81  1.81 |  3.43  3.43  3.44  3.44 | 0.73 0.57 0.29 0.01 141 171
    view: beacon sent              3 |  1.75  1.77  1.96  1.96 |  3.45  3.46  3.46  3.46 | 0.73 0.53 0.31 0.01  99 148
    view: notarized              376 |  1.70  1.77  1.80  2.03 |  3.79  3.87  3.89  3.96 | 0.71 0.60 0.25 0.01 212 200 | 0.61 0.66 0.42 0.00 224 267  53%
    view: intent sent            375 |  1.70  1.78  1.81  2.07 |  3.79  3.88  3.89  4.00 | 0.71 0.60 0.25 0.00 213 201 | 0.61 0.68 0.46 0.01 224 271  51%
    view: beacon known           376 |  1.75  1.84  1.87  2.60 |  3.41  3.50  3.52  3.71 | 0.84 0.48 0.21 0.00 101  88 | 0.75 0.57 0.37 0.00 103 198  69%
    fetched                       83 |  1.39  1.86  2.48  3.15 |  2.36  2.96  3.51  4.76 | 0.73 0.81 0.35 0.00 387 445 | 0.84 0.71 0.36 0.00 139 317  36%
    view: intents summed         376 |  1.88  1.97  1.99  2.49 |  3.94  4.02  4.04  4.19 | 0.80 0.64 0.26 0.00 253 244 | 0.65 0.74 0.43 0.00 296 358  54%
    view: settled                376 |  1.88  1.97  1.99  2.49 |  3.94  4.02  4.04  4.21 | 0.80 0.64 0.26 0.00 253 243 | 0.66 0.75 0.43 0.00 296 363  54%
    view: finalization known     376 |  2.11  2.21  2.24  2.61 |  4.09  4.17  4.19  4.30 | 0.84 0.66 0.30 0.00 258 256 | 0.71 0.71 0.42 0.00 216 337  51%
    view: finalized              376 |  2.11  2.21  2.24  2.63 |  4.09  4.17  4.19  4.31 | 0.84 0.66 0.30 0.00 258 255 | 0.71 0.71 0.43 0.00 211 335  51%
    included                     376 |  2.14  2.21  2.25  2.65 |  4.95  5.03  5.04  5.17 | 0.81 0.66 0.30 0.00 268 265 | 0.68 0.73 0.45 0.00 213 323  51%
    view: voted to finalize        2 |  2.06  2.22  2.56  2.56 |  3.86  3.86  3.93  3.93 | 0.58 0.70 0.63 0.01 268 172
    refused                        1 |  2.38  2.38  2.38  2.38 |  3.32  3.32  3.35  3.35 | 0.82 0.51 0.21 0.00  72 106
    drawn                        376 |  2.44  2.50  2.54  2.93 |  4.95  5.03  5.04  5.17 | 0.98 0.56 0.25 0.00 144 127 | 0.84 0.66 0.39 0.00 129 245  54%
    rebuilt                       83 |  1.46  2.59  3.30  4.11 |  2.43  3.43  4.27  5.30 | 1.05 0.61 0.26 0.00 213 192 | 1.19 0.49 0.23 0.00  34  50  45%
    checked                       86 |  0.35  2.80  3.46  4.20 |  0.46  3.61  4.47  5.22 | 1.15 0.51 0.22 0.00 131  88 | 1.16 0.44 0.22 0.01  22  21  45%
    approval sent                 84 |  1.32  2.82  3.48  4.20 |  2.61  3.61  4.47  5.22 | 1.15 0.51 0.22 0.00 128  89 | 1.15 0.44 0.22 0.01  22  21  45%
    run                           83 |  1.80  2.82  3.49  4.20 |  2.72  3.61  4.49  5.22 | 1.16 0.51 0.22 0.00 129  91 | 1.16 0.44 0.22 0.01  22  21  46%
    quick votes asked for          2 |  3.62  3.62  3.65  3.65 |  4.98  4.98  4.98  4.98 | 0.63 0.42 0.14 0.02  56  30
    collected                      5 |  3.61  3.63  3.78  3.78 |  4.94  4.95  5.09  5.09 | 0.75 0.44 0.17 0.02  43  36
    asked for a quick vote       376 |  3.63  3.71  3.73  3.84 |  4.93  5.01  5.02  5.10 | 0.60 0.38 0.16 0.03  27  24 | 0.60 0.44 0.27 0.02  29  58  69%
    proven                         2 |  3.77  3.77  3.82  3.82 |  5.11  5.11  5.12  5.12 | 0.52 0.58 0.17 0.02  75  29
    quick vote sent              374 |  3.81  3.85  3.85  4.03 |  5.08  5.11  5.11  5.14 | 0.59 0.37 0.14 0.03  27  23 | 0.61 0.48 0.42 0.02  29  59  57%
    approved                     376 |  4.57  4.71  4.72  4.77 |  5.58  5.67  5.68  5.80 | 0.14 0.25 0.14 0.01  14  12 | 0.18 0.29 0.41 0.02  14  28  66%
    final                        376 |  4.57  4.71  4.72  4.77 |  5.58  5.67  5.68  5.80 | 0.14 0.25 0.14 0.01  14  12 | 0.18 0.29 0.41 0.02  14  28  66%
    a view, from building            | typical, s              | slowest 1%, s           | the first 90%               | the last 10%
                          validators | first  half   90%  last | first  half   90%  last | user kern stol disk out  in | user kern stol disk out  in same
    building                       1 |  0.00  0.00  0.00  0.00 |  0.00  0.00  0.00  0.00 | 0.50 0.51 0.22 0.01  96  66
    built                          1 |  0.00  0.00  0.00  0.00 |  0.01  0.01  0.01  0.01 | 0.50 0.51 0.23 0.01  98  68
    entered                      376 | -0.03  0.06  0.07  0.14 | -0.08  0.01  0.03  0.07 | 0.45 0.39 0.19 0.02  80  75 | 0.43 0.44 0.34 0.02  78 106  57%
    proposal heard               375 |  0.00  0.09  0.12  0.23 |  0.16  0.27  0.54  0.72 | 0.46 0.40 0.20 0.02  81  81 | 0.43 0.43 0.32 0.02  78  98  45%
    block held                   375 |  0.02  0.10  0.14  0.27 |  0.16  0.27  0.55  0.76 | 0.46 0.40 0.20 0.02  80  81 | 0.40 0.42 0.28 0.02  77  97  41%
    applied                      375 |  0.03  0.11  0.16  0.33 |  0.18  0.35  0.68  0.93 | 0.46 0.40 0.19 0.02  82  81 | 0.41 0.44 0.34 0.02  77  91  41%
    block synced                 376 |  0.01  0.12  0.17  0.40 |  0.05  0.36  0.70  1.05 | 0.46 0.39 0.19 0.02  82  81 | 0.41 0.45 0.41 0.02  75  88  43%
    voted                        376 |  0.01  0.12  0.17  0.41 |  0.06  0.37  0.70  1.08 | 0.46 0.39 0.18 0.02  82  81 | 0.41 0.45 0.41 0.02  76  89  42%
    notarized                    376 |  0.24  0.32  0.34  0.43 |  0.80  0.88  0.91  1.12 | 0.44 0.39 0.19 0.02  75  70 | 0.41 0.44 0.35 0.02  78 107  58%
    intent sent                  376 |  0.25  0.33  0.35  0.47 |  0.81  0.89  0.92  1.17 | 0.44 0.38 0.18 0.02  75  70 | 0.42 0.46 0.44 0.02  78 106  53%
    share sent                   376 |  0.40  0.48  0.51  0.62 |                         | 0.45 0.42 0.21 0.03  85  81 | 0.43 0.46 0.38 0.03  76  93  57%
    intents summed               376 |  0.41  0.50  0.53  0.57 |  0.99  1.08  1.10  1.33 | 0.45 0.38 0.19 0.02  74  72 | 0.42 0.43 0.32 0.02  86 113  59%
    settled                      376 |  0.41  0.50  0.53  0.58 |  0.99  1.08  1.10  1.29 | 0.45 0.38 0.19 0.02  74  72 | 0.42 0.44 0.33 0.02  87 114  58%
    shares gathered                3 |  0.56  0.58  0.58  0.58 |                         | 0.54 0.56 0.18 0.02  88 109
    beacon sent                    3 |  0.58  0.59  0.63  0.63 |                         | 0.53 0.55 0.19 0.02  79 100
    voted to finalize              1 |  0.61  0.61  0.64  0.64 |  1.03  1.03  1.19  1.19 | 0.45 0.60 0.82 0.02 162 158
    beacon known                 376 |  0.55  0.64  0.68  0.77 |                         | 0.46 0.43 0.20 0.02  79  72 | 0.48 0.51 0.36 0.02 104 128  58%
    finalization known           376 |  0.58  0.66  0.67  0.76 |  1.20  1.29  1.34  1.50 | 0.45 0.39 0.19 0.02  76  72 | 0.41 0.44 0.36 0.02  75 108  57%
    finalized                    376 |  0.58  0.66  0.67  0.78 |  1.20  1.29  1.35  1.53 | 0.45 0.39 0.19 0.02  76  72 | 0.42 0.44 0.37 0.02  75 109  57%
    the mean machine, in cores and Mbit/s: user kern stol disk out  in = 0.35 0.37 0.21 0.01  84  83
    mesh0d: mesh0d                    user 0.047, kernel 0.108, queued 0.049, 1221 wakings/s
    process_api: link                 user 0.003, kernel 0.096, queued 1.323, 3330 wakings/s
    lattice: tokio-rt-worker          user 0.040, kernel 0.034, queued 0.239, 1009 wakings/s
    kworker: kworker                  user 0.000, kernel 0.074, queued 0.215, 2191 wakings/s
    lattice: check                    user 0.040, kernel 0.007, queued 0.105, 157 wakings/s
    lattice: lattice                  user 0.024, kernel 0.005, queued 0.072, 310 wakings/s
    lattice: prompt                   user 0.019, kernel 0.001, queued 0.030, 62 wakings/s
    lattice-worker: lattice-worker    user 0.018, kernel 0.001, queued 0.020, 58 wakings/s
    drill: tokio-rt-worker            user 0.004, kernel 0.006, queued 0.013, 40 wakings/s
    kdamond.0: kdamond.0              user 0.000, kernel 0.008, queued 0.005, 8 wakings/s
    process_api: tokio-rt-worker      user 0.001, kernel 0.006, queued 0.002, 8 wakings/s
    drill: lattice                    user 0.001, kernel 0.003, queued 0.007, 14 wakings/s
    ksoftirqd: ksoftirqd              user 0.000, kernel 0.003, queued 0.013, 171 wakings/s
    lattice: api                      user 0.002, kernel 0.001, queued 0.012, 37 wakings/s
    each second: 77.6 disk busy ms, 48.2 disk flushes, 15255.8 segments sent, 6.0 segments sent again
  PASSED

## With 0.5% lost

    genesis   fitted to the load: it states 1 workers and 443 Mbit/s
    blocks    420 of 420 final, 420 by a quick proof
    wait      p50 3.07 s, p99 3.71 s, worst chain's p99 5.08 s (from 0 s on); longest 5.08 s
    accepted  p99 3.51 s, longest 4.92 s
    service   6.0 blocks a chain, at least 6; fairness 1.00
    p50/p99   encoded 0.01/0.08, saved 1.56/2.56, included 0.23/0.73, drawn 0.00/0.40, approved 1.10/1.96, final 0.00/0.00, proven 0.06/0.24
    worst 1%  encoded 0.07, saved 2.79, included 0.02, drawn 0.00, approved 0.95, final 0.00, proven 0.18
    fetch     p50 2.00 s, p99 5.88 s of 111
    checks    63.1 a block, at most 112; 53.5 honest approvals in its certificate
    invalid   0 included, 0 final, the last ended after 0.00 s; 0 orphaned, 0 lapsed, 0 tried
    disputes  0 opened: 0 valid, 0 invalid, 0 moot, 0 unfinished
    punished  0 malicious, 0 honest
    audit     420 blocks rebuilt, 420 run again, 0 gone; 12183500 statements overheard, 0 attackers two-faced
    each      0.323 cores (at most 0.436), 160 MB (276), 62.40 Mbit/s out (89.10)
    in all    161.47 cores, and 7.48 for the drill
    relay     105 blocks: p50 1302 bytes, at most 23742
    gaps      p50 0.26 s between relay blocks, p99 0.90 s, longest 0.91 s
    loop      the event loop is busy 7.5% of the time, at most 20.2%
    lanes     bulk 62.02, duty 0.49, log 0.41, engine 0.07 (Mbit/s each)
    messages  bulk/chunk 58.81, bulk/spread 3.20, log/piece 0.40, duty/ask_quick_vote 0.30, duty/want 0.08, duty/receipt 0.05 (Mbit/s each)
    a block, from when due           | typical, s              | slowest 1%, s           | the first 90%               | the last 10%
                          validators | first  half   90%  last | first  half   90%  last | user kern stol disk out  in | user kern stol disk out  in same
    handed in                      3 |  0.06  0.07  0.08  0.08 |  0.19  0.20  1.28  1.28 | 0.08 0.19 0.13 0.00   6   8
    refused                        2 |  0.63  0.71  2.05  2.05 |  3.67  3.67  8.90  8.90 | 0.61 0.48 0.27 0.01  92 118
    uploaded                       3 |  0.72  0.89  1.18  1.18 |  1.36  2.25  2.79  2.79 | 0.37 0.57 0.22 0.02 130 141
    ticket shown                 210 |  0.83  0.90  2.89  3.46 |  1.13  1.22  3.50  4.10 | 0.45 0.50 0.21 0.04  91  90 | 0.40 0.36 0.15 0.03  17  17  14%
    encoded                        3 |  0.74  0.93  1.26  1.26 |  1.41  2.33  2.89  2.89 | 0.45 0.59 0.22 0.02 155 138
    calling                        3 |  1.12  1.16  1.24  1.24 |  1.55  1.61  2.32  2.32 | 0.40 0.90 0.26 0.02 282 300
    chunk                        500 |  0.82  1.16  1.50  2.05 |  1.36  1.83  2.05  2.59 | 0.38 0.70 0.25 0.04 203 187 | 0.53 0.84 0.47 0.01 307 311  28%
    backed                         3 |  0.91  1.20  1.89  1.89 |  1.72  2.65  3.10  3.10 | 0.75 0.67 0.26 0.02 263 155
    check begun                   62 |  0.98  1.20  1.53  1.88 |  1.55  2.09  3.03  3.32 | 0.41 0.75 0.26 0.04 231 202 | 0.55 0.84 0.44 0.01 318 318  26%
    held by a quorum               3 |  1.42  1.46  1.59  1.59 |  2.17  2.59  2.99  2.99 | 0.54 0.87 0.36 0.02 381 303
    saved                          3 |  1.45  1.52  1.90  1.90 |  2.70  2.73  3.14  3.14 | 0.64 0.81 0.34 0.02 318 269
    at a leader                    3 |  1.57  1.65  2.04  2.04 |  2.74  2.76  2.87  2.87 | 0.69 0.76 0.37 0.01 253 242
    fetched                       62 |  1.54  1.83  2.07  2.41 |  2.21  2.46  2.92  3.71 | 0.70 0.81 0.38 0.00 319 332 | 0.77 0.68 0.40 0.00 154 227  43%
    view: building                 1 |  1.93  1.93  1.93  1.93 |  2.88  2.88  2.88  2.88 | 0.71 0.80 0.38 0.01 203 248
    view: entered                500 |  1.85  1.96  2.00  2.26 |  2.74  2.84  2.86  3.08 | 0.84 0.68 0.30 0.01 215 214 | 0.69 0.74 0.43 0.00 201 288  40%
    view: built                    1 |  1.97  1.97  1.97  1.97 |  2.89  2.89  2.89  2.89 | 0.72 0.80 0.38 0.01 225 198
    view: proposal heard         499 |  2.01  2.09  2.12  2.43 |  2.90  2.98  3.01  3.25 | 0.93 0.64 0.28 0.00 184 183 | 0.88 0.62 0.35 0.00 139 188  33%
    rebuilt                       62 |  1.62  2.11  2.55  3.16 |  2.27  2.71  3.13  3.86 | 0.99 0.63 0.28 0.00 191 186 | 1.23 0.45 0.22 0.00  26  31  39%
    view: block held             499 |  2.04  2.12  2.15  2.50 |  2.91  2.99  3.02  3.32 | 0.96 0.61 0.27 0.00 173 173 | 0.88 0.62 0.34 0.00 136 187  33%
    view: applied                499 |  2.07  2.15  2.20  2.62 |  2.92  3.00  3.04  3.37 | 1.01 0.58 0.25 0.00 156 152 | 0.87 0.62 0.36 0.00 126 170  37%
    view: voted                  493 |  1.99  2.15  2.20  2.60 |  2.89  3.01  3.05  3.38 | 1.02 0.58 0.25 0.00 154 149 | 0.86 0.63 0.38 0.00 130 176  37%
    view: block synced           500 |  1.99  2.16  2.21  2.64 |  2.89  3.01  3.05  3.38 | 1.02 0.58 0.25 0.00 153 149 | 0.86 0.62 0.37 0.00 123 166  39%
    view: notarized              500 |  2.26  2.33  2.35  2.59 |  3.08  3.17  3.19  3.33 | 1.08 0.47 0.20 0.00  87  87 | 0.92 0.55 0.33 0.00  92 147  48%
    view: intent sent            498 |  2.26  2.33  2.35  2.48 |  3.09  3.18  3.20  3.35 | 1.08 0.46 0.19 0.00  86  84 | 0.91 0.56 0.34 0.00  92 147  44%
    checked                       64 |  0.91  2.36  2.77  3.29 |  1.72  2.91  3.31  4.02 | 1.24 0.42 0.17 0.00  73  57 | 1.08 0.46 0.22 0.01  19  18  38%
    run                           61 |  1.92  2.38  2.77  3.28 |  2.44  2.93  3.30  3.96 | 1.27 0.41 0.17 0.00  63  52 | 1.09 0.46 0.22 0.01  20  19  39%
    approval sent                 62 |  1.70  2.38  2.77  3.29 |  2.30  2.93  3.31  3.96 | 1.25 0.42 0.17 0.00  65  53 | 1.06 0.46 0.22 0.01  20  19  39%
    view: intents summed         495 |  2.42  2.49  2.52  2.67 |  3.25  3.34  3.36  3.46 | 0.99 0.39 0.15 0.01  49  49 | 0.90 0.43 0.25 0.01  52  79  51%
    view: settled                495 |  2.43  2.50  2.54  2.72 |  3.26  3.34  3.36  3.48 | 0.99 0.39 0.15 0.01  48  48 | 0.89 0.44 0.26 0.01  51  82  51%
    view: voted to finalize        2 |  2.56  2.58  3.01  3.01 |  3.40  3.41  3.43  3.43 | 0.55 0.67 0.72 0.00  75 185
    view: finalization known     500 |  2.62  2.70  2.72  3.13 |  3.45  3.55  3.57  3.72 | 0.81 0.36 0.13 0.02  28  27 | 0.79 0.42 0.24 0.02  32  46  45%
    view: finalized              500 |  2.62  2.70  2.72  3.13 |  3.45  3.55  3.57  3.74 | 0.81 0.36 0.13 0.02  28  27 | 0.79 0.42 0.25 0.02  32  46  45%
    drawn                        500 |  2.62  2.70  2.72  3.17 |  3.51  3.61  3.63  3.88 | 0.79 0.35 0.12 0.02  24  23 | 0.80 0.43 0.27 0.02  30  41  44%
    included                     500 |  2.62  2.70  2.72  3.17 |  3.51  3.61  3.63  3.88 | 0.79 0.35 0.13 0.02  25  24 | 0.80 0.43 0.27 0.02  32  43  43%
    collected                      5 |  2.81  2.83  2.92  2.92 |  3.72  3.76  3.80  3.80 | 0.75 0.50 0.16 0.02  25  28
    quick votes asked for          2 |  2.83  2.83  2.86  2.86 |  3.76  3.76  3.80  3.80 | 0.60 0.43 0.12 0.04  40  40
    asked for a quick vote       500 |  2.82  2.91  2.92  3.12 |  3.91  3.99  4.01  4.11 | 0.57 0.39 0.13 0.04  19  17 | 0.56 0.46 0.26 0.03  18  26  60%
    proven                         2 |  3.01  3.01  3.04  3.04 |  3.92  3.92  3.94  3.94 | 0.50 0.64 0.15 0.03  57  41
    quick vote sent              496 |  2.96  3.02  3.05  3.23 |  3.83  3.90  3.91  3.99 | 0.55 0.39 0.12 0.04  18  16 | 0.62 0.52 0.39 0.03  21  27  44%
    approved                     500 |  3.55  3.63  3.64  3.81 |  4.44  4.52  4.54  4.67 | 0.13 0.21 0.12 0.01   8   7 | 0.14 0.25 0.32 0.01   7   9  57%
    final                        500 |  3.55  3.63  3.64  3.81 |  4.44  4.52  4.54  4.67 | 0.13 0.21 0.12 0.01   8   7 | 0.14 0.25 0.33 0.01   7   9  57%
    a view, from building            | typical, s              | slowest 1%, s           | the first 90%               | the last 10%
                          validators | first  half   90%  last | first  half   90%  last | user kern stol disk out  in | user kern stol disk out  in same
    building                       1 |  0.00  0.00  0.00  0.00 |  0.00  0.00  0.00  0.00 | 0.42 0.51 0.20 0.02  57  57
    built                          1 |  0.00  0.00  0.00  0.00 |  0.03  0.03  0.03  0.03 | 0.42 0.52 0.20 0.02  61  52
    entered                      500 | -0.03  0.05  0.07  0.16 | -0.00  0.13  0.18  0.43 | 0.37 0.36 0.16 0.02  58  56 | 0.35 0.40 0.30 0.02  58  74  48%
    proposal heard               499 |  0.00  0.08  0.10  0.28 |  0.11  0.19  0.33  0.92 | 0.37 0.36 0.16 0.02  60  58 | 0.36 0.40 0.27 0.02  61  70  38%
    block held                   499 |  0.02  0.10  0.12  0.46 |  0.13  0.28  0.51  0.92 | 0.37 0.36 0.16 0.02  60  58 | 0.36 0.39 0.25 0.02  61  69  37%
    applied                      499 |  0.02  0.10  0.12  0.50 |  0.14  0.31  0.54  0.98 | 0.37 0.35 0.16 0.02  58  55 | 0.37 0.40 0.29 0.02  61  69  35%
    block synced                 500 |  0.01  0.10  0.13  0.48 |  0.08  0.33  0.56  1.02 | 0.37 0.35 0.15 0.02  58  55 | 0.37 0.41 0.36 0.02  61  69  37%
    voted                        497 |  0.01  0.10  0.13  0.44 |  0.08  0.34  0.55  1.09 | 0.37 0.35 0.15 0.02  58  55 | 0.37 0.42 0.38 0.02  62  70  38%
    notarized                    500 |  0.17  0.25  0.27  0.42 |  0.60  0.71  0.76  1.29 | 0.38 0.36 0.16 0.02  61  58 | 0.36 0.40 0.31 0.02  61  77  48%
    intent sent                  498 |  0.17  0.25  0.27  0.41 |  0.62  0.72  0.77  1.04 | 0.37 0.36 0.15 0.02  61  59 | 0.37 0.42 0.39 0.02  62  77  46%
    share sent                   500 |  0.32  0.39  0.41  0.64 |                         | 0.18 0.34 0.15 0.03  44  42 | 0.19 0.39 0.32 0.03  50  48  49%
    intents summed               499 |  0.34  0.42  0.45  0.50 |  0.90  0.98  1.00  1.50 | 0.36 0.38 0.17 0.02  72  70 | 0.34 0.40 0.30 0.01  69  83  49%
    settled                      498 |  0.34  0.42  0.45  0.53 |  0.90  0.98  1.00  1.50 | 0.36 0.38 0.17 0.02  72  70 | 0.34 0.40 0.31 0.01  69  82  48%
    shares gathered                4 |  0.45  0.46  0.50  0.50 |                         | 0.32 0.57 0.17 0.03  70  57
    beacon sent                    4 |  0.47  0.47  0.53  0.53 |                         | 0.35 0.59 0.18 0.03  78  57
    voted to finalize              2 |  0.45  0.48  0.54  0.54 |  1.27  1.27  1.31  1.31 | 0.32 0.49 0.38 0.02  80 107
    beacon known                 500 |  0.46  0.54  0.55  0.72 |                         | 0.23 0.45 0.17 0.04  82  77 | 0.25 0.49 0.37 0.03  89  92  50%
    finalization known           500 |  0.51  0.59  0.61  0.80 |  1.09  1.17  1.19  1.66 | 0.36 0.40 0.17 0.02  80  76 | 0.35 0.43 0.32 0.02  75  92  45%
    finalized                    500 |  0.51  0.59  0.61  0.80 |  1.09  1.17  1.19  1.66 | 0.36 0.40 0.17 0.02  80  76 | 0.35 0.43 0.33 0.02  75  92  45%
    the mean machine, in cores and Mbit/s: user kern stol disk out  in = 0.33 0.37 0.18 0.01  76  75
    mesh0d: mesh0d                    user 0.048, kernel 0.108, queued 0.051, 1188 wakings/s
    process_api: link                 user 0.004, kernel 0.103, queued 1.799, 3748 wakings/s
    lattice: tokio-rt-worker          user 0.048, kernel 0.036, queued 0.296, 1107 wakings/s
    kworker: kworker                  user 0.000, kernel 0.076, queued 0.237, 2302 wakings/s
    lattice: check                    user 0.035, kernel 0.007, queued 0.103, 143 wakings/s
    lattice: lattice                  user 0.028, kernel 0.006, queued 0.091, 341 wakings/s
    lattice: prompt                   user 0.026, kernel 0.002, queued 0.042, 89 wakings/s
    lattice-worker: lattice-worker    user 0.022, kernel 0.002, queued 0.021, 58 wakings/s
    drill: tokio-rt-worker            user 0.005, kernel 0.007, queued 0.017, 46 wakings/s
    process_api: tokio-rt-worker      user 0.001, kernel 0.006, queued 0.002, 8 wakings/s
    kdamond.0: kdamond.0              user 0.000, kernel 0.005, queued 0.003, 5 wakings/s
    lattice: api                      user 0.003, kernel 0.002, queued 0.017, 59 wakings/s
    ksoftirqd: ksoftirqd              user 0.000, kernel 0.004, queued 0.016, 193 wakings/s
    drill: lattice                    user 0.001, kernel 0.003, queued 0.008, 15 wakings/s
    lattice: log                      user 0.000, kernel 0.002, queued 0.023, 101 wakings/s
    jbd2: jbd2                        user 0.000, kernel 0.002, queued 0.005, 65 wakings/s
    each second: 113.9 disk busy ms, 60.6 disk flushes, 15140.6 segments sent, 13.4 segments sent again
  PASSED
