---
round: 1
topic: "Tests and reviews"
summary: "A drill believes only signatures, bytes and exit statuses."
---

# The drill and its audit

**The problem.** A drill that asks validators whether all went well proves nothing: the bug under
test would also be in the answer. It must also work on 64 machines that take no commands, with a
small record from each, and must not eat the cores that it measures.

## What the audit believes

Only signatures, bytes, exit statuses, and what its own producers did.

A relay header commits to its rulings by a Merkle root, so the audit cannot simply read which
blocks became final. There were three ways to find out:

| way | why not, or why |
|---|---|
| Ask validators for each block's status | That is their word. |
| Write a second state machine | It would need every timer to reproduce the roots. Not built. |
| Replay with `crates/relay`, then judge separately | Chosen. |

The replay says *what* was ruled, and must match the sealed roots. The ledger then counts backings,
receipts, tickets, approvals and votes from the entries by itself. It has its own thresholds, and
its own R6 table in floating point, which a test finds equal to the integer one at eight sizes from
4 to 1,024. It shares the signature and hash code of `crates/protocol`, the coder and the executor.
It does not check who belonged to a backing group, or the rate limits; no promise rests on them.

Each check is a pure function of the records. `testing/drill/tests/audit` builds a real sealed log,
shows that it passes, and then breaks its record in every way that a check looks for.

## Seeing what validators sign

Certificates hide who voted for what, and a contradicting vote never reaches the log. Tapping only
the malicious processes would miss most votes, which go to four collectors, and all of them in a
scenario with no attackers. Running crash victims as `lattice-rogue` would crash another binary
than the one operators run. So the real validator can keep a *tape* of the votes and entries that
it receives. Two votes of one view go to the same collectors, so each host reads its own tapes and
records only contradictions. Runs without faults or attackers keep none, so their costs are clean.
The tapes do catch things: they show the `double-vote` attackers in `liars`.

A tape sees only what was delivered, and a killed witness loses its last batch.

## Bytes out

The first idea was `wchar` in `/proc/PID/io`. After 13 s of a devnet one validator showed 1.1 MB
there, while `ss` counted 12.6 MB on its sockets. The kernel's list of all sockets does not say
whose they are, and at 600 validators has 360,000 entries (not tried). So the drill borrows each
descriptor with `pidfd_getfd` and asks for `TCP_INFO`, at most 30,000 a second. A socket's last
bytes before it closes are missed.

## Many hosts without a coordinator

- All keys, the genesis, the victims and the schedule derive from the command line.
- The clock starts a fixed time after the log holds everyone's first book, or at `--start-at` if
  that is later. A plain start time would spoil a run whenever one machine is slow to come up.
- A host rebuilds and records only its own chains' blocks. Three hosts with 28 blocks wrote 18 to
  28 kB each.
- A host that has finished must keep its validators up for the others' rebuilds. Each holds a port
  open while it is busy, and leaves when all are closed.
- Each host calibrates the toy chain's cost for itself, so the fuel limits in the genesis allow for
  a very fast machine.

## Readings of the scoring rules

- "Once a quorum is there to stay": recovery is counted from the undoing, or from the quorum's
  return, unless the quorum is lost again before both the recovery and its limit.
- A malicious producer counts as an attack, so percentiles begin with it.
- A wait that never ends is 1e9 in JSON. `null` would compare as less than any limit in `jq`.
- `slow` multiplies CPU time. On a crowded machine, wall time would multiply the queueing too.

## What went wrong

Small drills were first run beside a 600-validator one, at a load of about 1,400. `smoke` on two
pinned cores then failed with a p99 of 14.5 s, and restarted validators answered nothing for about
45 s, against 1.9 s a few minutes later. No promise was broken, but a drill's times mean something
only on a machine of its own. Part of the cause turned out to be the kernel, which shared the cores
equally between terminal sessions however many processes each had.

## First results

One run each, on 32 cores that compilers were using too.

| scenario | final | p99 wait | also | the drill's own cores |
|---|---|---|---|---|
| `smoke` | 24 of 24 | 0.48 s | 0.67 s on two cores that it had first call on | 0.04 |
| `liars` | 500 of 500 | 6.6 s | 2 invalid blocks thrown out, 6 false disputes lost, 24 attackers disabled | 0.19 |
| `crashes` | 868 of 868 | 40.0 s | 40 s of that without a quorum; recovery within 5.0 s | 0.23 |

`liars` gets few invalid blocks onto the log: all 18 validators that would back one also defend the
first, and are disabled for it.
