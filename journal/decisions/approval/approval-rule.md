---
round: 1
topic: "Approval and disputes"
summary: "A block needs more approvals than a third of the validators could have been drawn to give."
---

# When is a block approved?

## The problem

The promise is that an invalid block never becomes final, on any network. Only a sample of the
validators can afford to check each block, and an attacker who controls the network decides which of
them the log hears from.

## The choice

A block needs a *certificate* (R6): more approvals from the open tranches than a third of the
validators could have been drawn to give, except once in 2³⁰ tries. The rule looks only at approvals
that are present, never at objections that are absent, so holding messages back gains nothing. Timers
choose who works; they are not consulted by `has_certificate` or `finalize`.

The price is checks. With 600 validators and everyone answering, 48 approvals is the least that an
average draw reaches, and we spend about 63 ([escalation.md](escalation.md)). Polkadot spends 30.

## What was checked

- The `need` table is computed with big integers. A convolution in floating point, which shares
  nothing with it, gives the same table at all 100 levels for eight values of `faulty`.
- With soundness turned down to one bit, 30 attackers' real tickets forged **1,604 certificates in
  40,000 tries. The exact formula says 1,622** (`protocol/tests/needs.rs`).
- That is 4%, against a bound of 50%. The bound adds up 100 levels as if they were independent, so it
  is loose by about a factor of 12 there. We kept it: an exact table would save perhaps three
  approvals (estimate), and the simple one can be checked by hand.
- In 400 random runs of the state machine, a third of the validators sent forgeries, replays and every
  ticket they had, while honest entries were dropped at random. 14,814 blocks became final, none of
  them invalid, and 659 invalid ones were thrown out (`LATTICE_SEEDS=400 cargo test -p lattice-relay`).

## Details that matter

- Certificates are counted at the end of a relay block, after its votes. So an accusation anywhere in
  the block stops finality, and the order of entries cannot be used to slip past one.
- A disabled validator's approvals stop counting on blocks that are not yet approved. This is not
  needed for the bound, which already gives the attacker all 200; it only takes tickets from them.
- The log takes claims only from open tranches. The bound holds at every level at once, so this too is
  about cost, not safety.

## Roads not taken

These were ended while designing, before this code existed. Their figures are estimates, or come from
an earlier queueing model.

| first idea | what ended it |
|---|---|
| Polkadot's rule: 30 announced checkers, none objecting | Delayed messages let attackers fill the 30 alone, in about 4.5 s (estimate) |
| Forks and reversion, as in BABE and GRANDPA | One slow block holds up every chain, and a finalize-anyway timeout follows |
| The engine's per-view seed as the beacon | A leader can drop the block and draw again, for free |
| A beacon from 201 shares | Key generation can reveal honest shares; one, with the attacker's 200, predicts every draw |
| Backers may not approve | Four validators with one down can never approve |
| No claims, only a timer | 80 checks against 61, and a p99 of 4.5 s against 3.0 s (model) |
| Noting every quiet claim | One slow chain raised the other chains from 61 checks to 172 (model) |
| Disputes end at 401 | 200 attackers accuse once and abstain; the dispute never ends |
| Any validator that is behind sits out the current view | After a power cut half are behind, and the view never ends |
