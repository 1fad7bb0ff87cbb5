# A revival keeps every block that has a certificate, and runs none

[The protocol](argument-revivals.md) has the rule.

## The problem

A quick proof makes a block final about half a second before the relay chain rules on it. A network that stopped in between was revived without the block, and a sibling could become final.
The case `revived_by_a_quick_proof` shows that state: all disks are whole but for their locks, a client holds a proof, and `status` calls the block not final.

## What shows that a block may have a quick proof

| option | why not, or why |
|---|---|
| Only the proofs that teams hand in | A team that is late loses a block although every disk is whole |
| The quick votes of a third and one | Five of seven sign, and three are wiped. Two are left, and three are needed |
| Every pending block, run again | It needs the bundles, and so the chunks of a third of the disks in one folder |
| The certificate, and a new run if the block is accused | The same, and any liar can bring it about by accusing |
| **The certificate, unless a third and one have voted against** | One honest disk is enough, and liars can neither forge nor block it |

The price is the last line of defence. If liars win a draw, at 2⁻³⁰, and the network stops before a third have voted against the block, it becomes final. R6 states those odds, and a quick proof has the same.

A certificate must count although one of its approvers has been disabled since. The relay chain would refuse it, but the quick proof already exists.

## Smaller choices

- **Proofs come before certificates.** A certified block can have lapsed in a lost relay block, and its rival be final.
- **The closing rules each such block final,** so gateways and messages get the ordinary proof that they wait for.
- **Those rulings have a serial that no block has.** Verdicts sign only serials. A made-up one could have turned an honest vote against some invalid block into an offence.
- **Certificates are checked against the pooled state, and not as they are read.** A signer may lack the relay block that another has. Only those that pass are posted, one for each block, so junk cannot swell a choice.

## What it costs

One more replay of the relay blocks whenever new evidence comes, and two pairings for each pending block. About 200 lines.
