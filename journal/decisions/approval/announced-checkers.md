---
round: 1
topic: "Approval and disputes"
summary: "We pay for that rule because, under the cheaper one, an attacker who holds the network gets an invalid block final."
---

# The attack on "enough announced checkers, none objecting"

The design pays for about twice Polkadot's checks because of one attack, which until now was only
argued. `experiments/announced-checkers/run` plays it against both rules in the simulator.

The attacker has exactly ⌊n/3⌋ validators and the network. Two of its validators back a block with
a wrong head, and all approve it with every ticket. It holds back each packet that carries an
honest claim or accusation, honest leaders' proposals among them, and delivers everything else.

The patch replaces R6 with the shape of Polkadot's rule: a block is approved once 30 checkers (or a
third of a smaller network) have announced themselves, all of those have approved, and no dispute is
open. A tranche opens at each height while too few are announced.

| validators | R6 | announced checkers |
|---|---|---|
| 6 | not final after 120 s, with both liars' approvals on the log | **invalid block final** 3.6 s and 1 height after inclusion |
| 120 | not final after 120 s, with 32 approvals at level 82 | **invalid block final** 12.7 s and 6 heights after inclusion |

Times are simulated, from one seed each. Under R6, once the packets are let go, the block is found
invalid, its backers are disabled, and the chain carries on. The test at 6 and 7 validators is in
`cargo test`.

What this does not show:

- It is our system under Polkadot's rule, not Polkadot. Polkadot states the assumption that the
  attack breaks: that announcements and disputes get through in time.
- R6 buys safety, not progress. While the attack lasted the log made only 17 and 27 heights in
  120 s, since only the attacker's leaders could propose.
- At these sizes and levels a certificate is simply `faulty` + 1 approvals, so the runs are no
  evidence for the lottery's 2⁻³⁰; for that see `approval-rule.md`.
