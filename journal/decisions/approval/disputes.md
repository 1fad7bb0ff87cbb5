---
round: 1
topic: "Approval and disputes"
summary: "Only a signature on the losing side is punished, and an upheld block counts as approved."
---

# Disputes

R7 to R9 say what a dispute decides. These are the choices that were left, with the attack that settled
each. They were argued, not measured; the tests are in `relay/tests/machine/disputes.rs`.

## Can an honest validator be punished?

Only for a signature against an outcome. An outcome has 400 votes, so at least 200 honest ones, and all
honest verdicts on a block are the same (R1). That leaves framing, and rules that punish the wrong thing:

- Votes and approvals name a serial, not a block. Honest validators take serials only from final states,
  so a serial never comes to mean another block.
- A claim is not a verdict. A checker that claims and then accuses has revealed nothing against itself.
- Those who backed or approved a *descendant* of an invalid block did no wrong: the descendant may be
  valid on its parent's head. Disputes on it end moot, and punish nobody.
- A disabled validator still votes. Otherwise 200 disabled and one slow would leave 399 voters.

In 400 random runs with a hostile third, 659 disputes ended invalid and 239 upheld. No honest validator
was disabled, and every offence verified against the genesis and a proof.

## Can an invalid block become final?

It needs a certificate (under 2⁻³⁰), or 400 valid votes, of which attackers have 200. An accusation that
is censored changes neither. So disputes are not what keeps the promise: they clear the block away and
make the attempt expensive.

## An upheld block counts as approved

It could instead go on waiting for its certificate. But 400 first-hand verdicts say more than any
certificate, and with 199 accusers disabled a certificate is at its slowest. It also cannot be disputed
again, since a second dispute could only have the same outcome.

## One signature on many votes

A flood of 200 disputes needs 80,000 votes, and every validator verifies each: 4 s at 50 µs a signature,
on each of 600 validators. So one signature covers up to 256 verdicts. Two things follow.

*An entry may be partly ready.* Rejecting it whole would let one verdict on a dispute that has just ended
sink the rest. Verdicts that cannot count are skipped, and the entry stays unspent while any might count
later. An entry must have at least one effect, so a leader cannot fill blocks with replays.

*Evidence is large.* The obvious place for it is the dispute. But liars can pad each vote to 2.3 KB, and
200 liars in 200 disputes would add 92 MB to the state. So votes are kept by validator, once, with a cap.

| at the cap | why not |
|---|---|
| refuse further votes | an honest validator's cap could fill too, and then no dispute might end to free it |
| disable without evidence | breaks R9 |
| **count the vote, keep no evidence** | chosen: a liar escapes punishment for a vote that changed nothing |

Accusations are always kept, so a false accuser is always disabled and a flood happens once. For the same
reason nobody is pursued after the outcome: a losing vote that comes late is just dropped.

## Memory of invalid blocks

"Never included again" seemed to need a set that grows for ever. It does not: once the chain has a final
block with that number, the old one is stale anyway. Until then each entry has cost its backers.

## A disputed block is not overdue

A chain gets no new blocks while one of its own has waited 20 s for approval. If disputed blocks counted,
a false accusation would also stop the chain from filling its window while it waits. So they do not, nor
do they count towards the backlog.
