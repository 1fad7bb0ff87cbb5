# Words that only older pages use

[The glossary](../docs/glossary.md) has today's words. These were used before commit 79b9e25.

| then | now |
|---|---|
| a quiet claim; a noted validator | no-show |
| admission window, pending work | credit |
| book | ticket commitment |
| canvass, inquest, nudge | quorum query, diagnosis, offer |
| cap | ceiling |
| certificate | approval certificate |
| claim | assignment |
| committee | thresholds |
| desk | bridge |
| desk; chore | context, effect, job |
| door, knock, seat | listener, reconnect, permit |
| follower, keeper | importer, archiver |
| gate | signer |
| judge, referee | validation |
| jury, juror | participation |
| log time | relay time |
| order | chain update |
| pace | block time |
| patience | leader time-out |
| receipt | availability vote |
| repute; shun | peer score, ban list |
| roster | validator set |
| seal | finality certificate |
| shelf | segment store |
| spread | distribute, cover |
| starved | event-loop lag |
| the log | relay chain |
| trial; judging | check |
| tuning | policy |
| widen | aggregate again |

## Mechanisms that are gone

| word | what it was | what does its job now |
|---|---|---|
| escalation, raise, step | The relay chain itself opened more tranches when claims went quiet. | collectors' calls |
| reserve | Validators who claimed early, and checked only if the first level fell short. | assignments below the ceiling |
| turnout, forecast | Estimates of how many checkers would answer, and of the level that a block would need. | each collector's count for one block |
| throttle, jam | Each backer's own limit on hand-ins, and the congestion that turned it on. | credit |
| budget | One limit on the work in flight for all chains. | credit |
| admission window, pending work | Limits on a chain's blocks by how long they had taken, and by the worst use of their fuel. | credit |
| offer of a name | A sender named an entry, and the leader fetched it. | pushing the entry |
| estimate | A bound on what a module would cost to compile. | the caps, and limits on workers |
| overdue | A block that had waited so long that its chain could bring no more. | credit |
