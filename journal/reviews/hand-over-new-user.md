---
summary: "A reader who knew nothing of the project used the shortened manual as a team, an operator and a maintainer. All worked as written except a change of validators behind proxies."
---

# The shortened manual, tried by a new user

The manual had just been cut to a third, and its authors knew too much to see what was missing. So a model that had never seen the project read only the README,
the pages that it links, `--help` and error messages. It then followed a block through the code, and only at the end read the old manual.

The manual was that of 25087391, and the programs those of 754a8bc6. "Again" means that it was repeated with e3e08028. Everything ran on loopback, with four to seven validators on six shared cores and no load.

## What worked as written

| tried | result | again |
|---|---|---|
| The README's example, and a second paste of it | 2 s | yes |
| All of the tutorial | 14 s | yes |
| Two chains from `lattice chain new`: a counter, and one that sends messages | Both built at the first try, and their blocks became final | the counter's module |
| HTTPS: one validator each behind nginx, Caddy and HAProxy, and one with its own certificate | A block of 5 MB became final | small blocks |
| The JavaScript verifier in Chromium, against those four and a gateway behind Caddy | It took the proof, refused a forgery, and got events | no |
| An empty disk, and a lost configuration with `init --rejoin` | Voting within a second, and repaired after about 75 s; repaired after 43 s | only the second |
| A gateway from a backup, and one with an empty folder | It went on with the right parent, and its archive was whole | no |
| Moving a validator | The others and the clients followed | yes |
| A change behind proxies after the fixes below, with a leaver, a newcomer, and a restart of everything in the middle | It completed, and the gateway followed. Two operators on one machine still need different `--api` ports | only then |
| The alerts under Prometheus, with two of four validators stopped | `LatticeDown` and `LatticeLogStalled` fired, and ended after the restart | only then |

Dozens of ordinary mistakes got a clear error: swapped files, an address without a port, a missing authority, a proxy that led to the wrong port, an oversized bundle, a second copy of a validator.
`init` without `--rejoin` after a lost disk is not refused, but the validator then fenced itself on its peers' word.

## Where the product stumbled

| what happened | outcome |
|---|---|
| Behind a proxy, `change join` chose the API port that `init` gives the old validator, and then ignored `--api` | Fixed, [bug 861](../bugs/bug-861-changes-behind-a-proxy.md) |
| `ceremony plan --follows` took a card from before its owner's move | Fixed, the same |
| The old epoch closed although no proxy led to three of the five new validators. Posts got 503 until one did, with a reason that suggests `--force-block` | The manual now warns of it. Nothing checks it |
| A gateway without a token, behind a proxy, signs for everybody | The manual now warns of it. A rule on forwarding headers would miss nginx and HAProxy, which add none by default |
| A gateway with a misspelt `--chain` logged nothing | Already fixed: it warns after 10 s |
| A second `init` did not say how to change a setting. The doctor and the log cited "R12" and the like | Reworded |
| Just after the quorum is lost, `lattice status` takes 16 s, and then prints an age from before that wait | Left |
| An owner who raises a limit is told the old value, but not that only the registrar can raise it | Left. `--help` and the tutorial say so |
| For its first 40 s, even a network without chains has "1 chunks to restore" | Left |
| Messages say "the log" and "order", and the manual "relay chain" and "update" | Left, and added to the glossary |

## Where the reader had to guess

Each of these now has a few words in the manual.

- Where the registrar's key comes from, and how to print a card for an existing key.
- That a first block's parent is 64 zeros, that events are named `final`, and that they have a proof only with `?proofs=true`.
- That the verifier's `index.html` must be served. From a file, it does nothing.
- What to back up after a change of validators, and that systemd then needs a second unit. No unit was run.
- The words card, level, reservation and reference core, and in the tutorial beacon and fuel.

One example was unsafe: if `/prepare` failed, its error was posted as the bundle. One figure was wrong: all modules together may have 128 MiB by default, and the protocol's page said 64.

## Following a block

Every path in the architecture's page exists, and each file's opening comment agrees with its step. A devnet's log showed the same steps. Four things needed asking, and are now on that page:
who votes on a relay block and hands its state on, how a message finds its stage, what the code's "room" is, and why the log has `drawn` after `check begun`.

Some words have two meanings, which the context had to settle. A *stage* is a block's progress and a part of a validator. An *archive* is a gateway's history and a validator's store of rulings.
A *receipt* is a payment's proof and an epoch's signal.

## What the cut had lost

Little: nearly every fact that was looked for stood in `--help`, the OpenAPI file or a comment. The old pages were read whole, except the table of mechanisms, which only moved,
the pages on performance and known issues, and half of that on promises. Their sizes of queues and time-outs were not each traced to a constant. Beside the card and `index.html` above, these went back in:

- A block may take 800 ms by default, and 4 s at most.
- A chain's usual traffic, and the padding that a distant gateway uploads. Both figures are the old manual's, and were not measured again.
- The JavaScript verifier does not check bundles.
- Why validators take no earlier epoch's proofs from their peers.
- The simulator charges for a loop only if it uses `probe::visiting`.
- Where to find the stages' test harness, and how to start liars by hand.
