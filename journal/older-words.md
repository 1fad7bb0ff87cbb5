# Words of the code and the journal

[The glossary](../docs/glossary.md) has the manual's words. The code and the journal also use these.

- **Allowance:** the most that the registrar lets a chain use.
- **Approval:** a drawn checker's signature that a block is valid.
- **Availability vote:** a validator's signature that its chunk is on disk.
- **Check:** to rebuild a bundle and run its rules, which gives a *verdict*.
- **Collector:** a validator that adds others' signatures up into a certificate.
- **Cut:** an order that lowers a chain's limits.
- **Dispute:** a vote of all validators on one block.
- **Entry:** one fact in a relay block.
- **Final:** approved, not in dispute, and on a final parent.
- **Floor:** the tick before which no chunk is owed. A *chain's floor* is its own credit and rate.
- **Keeper:** one of the 20 validators that keep a chain's messages until they are taken.
- **Letter:** messages from one chain to another, with their proof.
- **Level:** how many tranches a block's approvals came from.
- **Liar:** a malicious validator.
- **Mailbox:** a chain's account of what it has sent and received.
- **Mesh:** the connections between all validators.
- **Orphaned:** dropped because an ancestor will never be final.
- **Reference core:** the fixed speed to which each machine scales a block's CPU time, by a benchmark.
- **Reservation:** the CPU time and bytes set aside for a chain in each of its intervals.
- **Retention:** the 24 hours for which chunks are kept.
- **Seal:** relay headers, with the finalization that shows them final.
- **Seat:** a block's place in a draw. A large block's header takes it ahead.
- **Standby:** a second gateway of a chain, with its own disk.
- **Tick:** at least 6 s, as attested by a quorum.
- **Ticket:** a validator's secret lot for checking a block, in one of 100 *tranches*.
- **Twin:** a block that was signed again under another id, with the same line.
- **View:** one leader's try at a relay block.
- **Wait:** the time from a block's being due until its producer has verified its proof.
- **Window:** how many blocks a chain may be ahead of its final one.

## Words that only older pages use

These were used before commit 79b9e25.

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
