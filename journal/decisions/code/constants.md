---
round: 2
topic: "Keeping the code simple"
summary: "Tuning belongs in one `Config`, outside the replicated state. That is only partly done."
---

# The constants, and which of them are tuning

**The problem.** The review of f62fe12 counted about 200 constants among the rules, and found that some fought
each other. The aim is one `Config` of at most 60 values, outside the replicated state. Not every number
belongs there, so I first sorted them.

## Three kinds

- **Rules and formats** are numbers that validators or clients must agree on, or that follow from an
  encoding: `GROUP_SIZE`, `MAX_CANDIDATES`, `TAG_BYTES`. They stay where the rule is.
- **Resource bounds** limit what somebody else can make this machine spend: the length of a queue, the
  price of a request, the life of a connection. They stay beside the resource, because that is where a reader
  asks "who can fill this?". [The table of resources](who-pays.md) has those that a peer or a client meets.
- **Tuning** says who works when, and how long to wait. A wrong value costs only time. It belongs in
  `lattice_policy::Config`.

The line between the last two is a judgement. The scheduler's lead of 500 ms could be called tuning. I count
it as a bound, since it is the promised limit on how far one chain's use of the workers can get ahead of
another's. The same goes for repair's six tries, which limit what a liar's block can cost.

## The count

It counts named numeric constants outside tests. Numbers written into expressions are not counted, so the
true figures are higher. `client` includes `http` and `gateway`, which were split from it meanwhile. The
figures go from 79b9e25, before the pipeline was rebuilt, to 9b55d1b, after it.

| crate | tuning | all, with rules and bounds |
|---|---|---|
| `validator` | 58 → 17 | 123 → 84 |
| `consensus` | 27 → 23 | 71 → 74 |
| `net` | 9 → 9 | 31 → 31 |
| `relay` | 16 → 3 | 34 → 19 |
| `client` | 46 → 47 | 74 → 75 |
| `policy` | 0 → 4 | 0 → 4 |
| all | 156 → 103 | 333 → 287 |

`Config` had 5 values at the first commit and has 49 at the second. **So the aim is not met:** 103 tuning
constants are still outside it, and with them there are 152 values where we wanted 60. They are listed at the end.
Halfway, at 45c0d60, there were 30 inside and 127 outside. To list all the constants again:

    git grep -E 'const [A-Z_0-9]+: ' -- crates/{validator,consensus,net,relay,client,http,gateway,policy}/src

## Peer scores, the beacon, serving and recovery: 24 constants became 10 values

Moving each constant into `Config` would have used 24 of the 60 places. Writing them all as multiples of one
time-out would have made the count small and only hidden them. So I asked what each wait means, and merged those
that mean the same. Most were one of three: "a healthy peer would have answered", "the message is probably
lost" and "congestion no longer explains this".

| value | replaces | what changed |
|---|---|---|
| `answer_ms`, 1 s | an overdue peer; a lookup's wave; a rebuild of a block that is probably unsaved; repair's first pause | That pause was 0.5 s. |
| `resend_ms`, 2 s | repeating a beacon share; asking again for a page of an inventory | nothing |
| `silence_ms`, 5 s | a mute peer; probing it; a stalled repair; the grace for a chunk on its way; the first pause before rereading an inventory; the tries for a page; repair's longest pause; repeating a book | A peer was mute after 6 s and probed every 10 s. Repair paused up to 8 s. Books were repeated every 10 s. |
| `sample_peers`, 24 | a lookup's sample and first wave; the inventories read first | A lookup asked 20. |
| `absent_ms`, `distrust_ms`, `beacon_collectors`, `beacon_timeout_ms`, `inventory_wait_ms`, `spot_check_ms` | one each | nothing |

Four more are derived. The longest pause before rereading an inventory is the slack in a chunk's life, which is an
hour when chunks are kept for a day. Rereading ends once the pauses add up to that life, in place of after 35 times.
Both now follow a shorter retention time, which they did not before. The time allowed for a page is two ticks of the
event loop. Peers' lookups use the same kind of budget as their other requests, in place of a copy of it.

I kept `absent_ms` and `beacon_timeout_ms` apart on purpose, although `silence_ms` and `answer_ms` are near them.
Both lie on a block's way to finality when validators are down, and I had no measurement that allowed raising them.

`policy` now has the back-off that repair and the inventories share, and the peer score of the validator's stages.
The mesh, the relay chain's ban list and the client still have back-offs and scores of their own. None of these four
parts estimates a latency, so I added no estimator.

**Evidence.** The simulator's tests of answers, repair, retention, restarts and floods pass unchanged with the new
values. I did not measure their effect on a large network. Before the change these stages had no unit tests. To test
the new ones, I broke 55 decisions in holding, serving, the beacon, lookups, rebuilds, inventories, repair and
backing, one at a time. Each break failed a test, and each test failed for some break.

## The tuning that is still outside `Config`

Of those in `relay`, only `SLACK_MS` affects the replicated state, through the clock by which blocks age. Those of `client` and
`gateway` run in the producer's process, and most of the client's are now in [its own `Config`](../gateway/delivery.md).

| file | constants |
|---|---|
| `client/reads` | BUNDLE_TIMEOUT, BUNDLE_BYTES_PER_MS |
| `consensus/budget` | FIRST_MS, LONGEST_MS |
| `consensus/engine/bridge` | HANDSHAKE_TICK_MS |
| `consensus/engine/restart` | GRACE_MS, ASK_AGAIN_MS, ASK_AGAIN_MS_PER_PEER, ASK_AGAIN_MOST_MS |
| `consensus/import/catch_up` | NEAR_HEIGHTS, JUMP_HEIGHTS, USUAL_PIECES, RETRY_MS |
| `consensus/import/entries` | SPARE_TURNS, GATHER_MS |
| `consensus/import/finality` | SLACK_HEIGHTS |
| `consensus/import/outbox` | BATCH_MS |
| `consensus/import/propagation` | FEW_PEERS |
| `consensus/import/pull` | PIECES_TIMEOUT, QUICK_ROUNDS, KEEP_ROUNDS |
| `consensus/import/route` | SPARE_CANDIDATES |
| `consensus/import/size_limit` | REMEMBERED_VIEWS |
| `consensus/schedule` | ALL_TO_ALL, LAST_RESORT |
| `gateway/accept` | DOUBT_TIME |
| `gateway/follow` | LOOK_EVERY, LOOK_TIME, SETTLING_HEIGHTS |
| `gateway/ledger` | STALLED_AFTER |
| `gateway/reads` | DETAIL_TIME, CATCH_UP_TIME |
| `gateway/routes` | START_TIME, LOOK_TIME |
| `http/problem` | DEFAULT_RETRY_MS |
| `http/server/events` | POLL, GIVE_UP_AFTER |
| `net/mesh/connection` | UNACKNOWLEDGED, SPARE_PROBES |
| `net/mesh/listener` | PAUSE_AFTER_ERROR |
| `net/mesh/outbox` | STALLED_AFTER |
| `net/mesh/peer` | CONNECT_TIMEOUT, SHORTEST_PAUSE, MIDDLE_PAUSE, LONGEST_PAUSE |
| `net/workers` | CHECK_NICENESS |
| `policy/assignment` | CERTAIN, CANDIDATES |
| `policy/collector` | LEAST_ANSWER_RATE |
| `policy/window` | MEMORY_MS |
| `relay/clock` | SLACK_MS |
| `relay/pool` | BAN_HEIGHTS |
| `relay/rejection` | RETRY_MS |
| `validator/approval/checking` | FAULT_PAUSE_MS |
| `validator/approval/priority` | QUEUE_PLACE_MS |
| `validator/availability/distribution` | OUTAGE_MS, REAGGREGATE_FROM_VALIDATORS, MOST_REAGGREGATIONS |
| `validator/availability/distribution/deliveries` | MOST_STRETCH |
| `validator/backing/limits` | RETRY_MS |
| `validator/disputes/voting` | REPEAT_MS |
| `validator/driver` | TICK_MS, LONGEST_STEP_MS |
| `validator/duties` | RECONCILE_MS |
| `validator/recovery/fetch` | RELEASED_MS |
| `validator/recovery/whole` | FAR_BYTES, NEAR_BYTES, LEAST_BYTES, NEAR_MS, MEMORY_MS |
