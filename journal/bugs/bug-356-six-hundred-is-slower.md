# Bug 356: The drill `six-hundred` has become several times slower

**Fixed,** though the drill [still misses its 8 s](bug-440-six-hundred-misses-its-limit.md). It broke the 60 s in two runs of three. Every block became final. Only that drill showed it, and CI does not play it.

It was cut to 60 s, and played alternately on 32 otherwise idle cores. The host withheld some CPU from the first pair.

| commit | p50, s | p99, s | cores |
|---|---|---|---|
| d7b9d78 | 14.7, 8.6, 6.9 | 33.0, 11.4, 9.2 | 29.1, 29.2, 27.8 |
| 4027f36 | 35.7, 25.9, 17.7 | **94.4, 62.5, 42.5** | 29.1, 30.3, 29.6 |

**The first cause.** `cost_ms` is now time in [compiled code](../decisions/rules/compiled-runs.md), so on that machine a block has 4.6 times the rounds. But a validator interprets a chain until compiling pays. Among 600 each checks a chain only now and then, so in one minute it interprets nearly everything.

One pair on another machine agrees. With `cost_ms` cut so that blocks had about two fifths of the old rounds, the p99 was 18.4 s on 26.4 cores, where d7b9d78 gave 18.8 s on 28.3. That does not rule out a second cause.

To calibrate the drill by the interpreter would only have hidden it.

## Rules are compiled as they are registered

| question | answer | why not otherwise |
|---|---|---|
| Who pays? | The chain. New rules get one attempt, of 0.12 s and 12 µs a byte, and it owes for those bytes. | With the full 30 s, a small module each second would keep the compiler busy for ever. |
| In what order? | Rules that are being interpreted, and then by arrival. Replaced rules lose their turn. | Many hostile owners could otherwise keep a working chain waiting. |
| What names a file of code? | Hashes of the whole program, the processor's features and the module. | A version number would miss a change of the meter, and stale code would give wrong verdicts. |
| Who shares it? | Validators that name one folder. A lock on each file has one compile it, and nobody waits for that lock for long. | A paused neighbour must stop nobody. |

Failures are kept for ten minutes, so neighbours do not each try a hostile module. Nothing is synced, since a checksum shows a torn file.

## The second cause

That left the p99 at 30, 37 and 41 s, in turns with d7b9d78's 13, 21 and 26 on a slower machine. The profile showed why: a worker that has run native code serves no other chain,
and among 600 a validator checks a chain about once a minute. So nearly every check loaded the program anew, which was 6.5% of all CPU. On a full machine that [takes far more off the relay chain](../measurements/cpu-fourth-round.md#the-roofline).

Workers are now copies of a starter, which takes 1.4%. The copies share one layout of addresses. That helps only an owner who can both learn it, through verdicts, and take a worker over.
The connections that were closed for want of files rose and fell with the waits, on d7b9d78 too, so we take them for an effect.

**Tests.** `expected_rules_are_compiled_and_their_first_run_after_a_restart_is_native` and `copies_of_the_starter_hold_nothing_either_and_a_dead_starter_is_replaced`, in `cli/tests/workers`, and `sandbox/src/folder/tests.rs`.
