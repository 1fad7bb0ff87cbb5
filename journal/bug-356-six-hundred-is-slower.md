# Bug 356: The drill `six-hundred` has become several times slower

**Open.** It broke the 60 s in two runs of three. Every block became final. Only that drill shows it, and CI does not play it.

It was cut to 60 s, and played alternately on 32 otherwise idle cores. The host withheld some CPU from the first pair.

| commit | p50, s | p99, s | cores |
|---|---|---|---|
| d7b9d78 | 14.7, 8.6, 6.9 | 33.0, 11.4, 9.2 | 29.1, 29.2, 27.8 |
| 4027f36 | 35.7, 25.9, 17.7 | **94.4, 62.5, 42.5** | 29.1, 30.3, 29.6 |

**The likely cause.** `cost_ms` is now time in [compiled code](compiled-runs.md), so on that machine a block has 4.6 times the rounds. But a validator interprets a chain until compiling pays. Among 600 each checks a chain only now and then, so in one minute it interprets nearly everything.

One pair on another machine agrees. With `cost_ms` cut so that blocks had about two fifths of the old rounds, the p99 was 18.4 s on 26.4 cores, where d7b9d78 gave 18.8 s on 28.3. That does not rule out a second cause.

**What to try.** Compile rules when they are registered, and measure again. To calibrate the drill by the interpreter would only hide it.
