# Review of quick proofs, settled states and lending

A model that wrote none of it read R24, R5 and R12, the meter, the spared terms, the signed overrun and the stripes, at 833daa57.
Three finds were played, and two are by reading. None reverts a block, or lets an invalid one through. The pages of the rules say what has been fixed since.

## Finds

**1. Strangers can break an admitted producer's striped hand-in (played in part).** A stripe is paid for as a long poll, from its address's share of 1,024.

1. Hold 1,024 long polls at one of four real validators, from 100 addresses.
2. Send 15 stripes from another address, and then five more polls.

Four stripes get 429 within a second, and without the polls none does. The producer holds the most, so it is evicted first.
By reading, that also cuts a stripe that is being read, and fails the whole hand-in. The client sends stripes for ten minutes after it has seen losses, which a validator can stage, and does not fall back to one connection.

**2. Loans exceed the genesis's blocks a second (played on the relay's state machine).** One chain brings all that it may, and the others exactly their rates. Relay blocks are 300 ms apart, and approve all that is pending.

| stated | the others | all blocks a second | the borrower's |
|---|---|---|---|
| 71 | 15 chains of 250 ms | 97 | 36 |
| 71 | 5 chains of 100 ms | 96 | 46 |
| 20 | 3 chains of 250 ms | 34 | 22 |

A turn overshoots by a fifth of a window. Until that is paid off, blocks within their floors are not charged.

**3. Bytes are lent as a debt, and not from savings (played likewise).** The manual says that a chain is lent only what its rate left unused in the last hour. A new chain was given 1,387 blocks of 5 MiB in 554 s. The bound on a day's bytes still holds.

**4. After a loan, a backer never has room for a second key's saving (by reading).** `ChainBuckets::has_spare` takes the plain time, and the bucket runs on the time with loans. Once a chain has borrowed about 36 default blocks, a standby with its own key only ever joins the other key's work.

**5. A lying leader cancels quick proofs for free (by reading).** It shows a proposal that accuses every pending block to a third of the validators, and lets it be skipped. They refuse their quick votes, and nobody brings the accusations to the relay chain, so nobody is punished.
Those blocks wait for their rulings. That takes back what the quick proof gains against stalling leaders.

## What held, by reading

| rule | what was tried | why it holds |
|---|---|---|
| R24 | A late call that races a lock; a restart, a wipe or a lost folder between them | A lock binds before it is synced. Lost locks bar late calls up to a height that a nonce shows |
| R24 | A fresh child of a parent from before the start | The worst standing of all pending ancestors counts |
| R24 | A lapsed or orphaned block that is included again, under the same id | It or its parent is barred |
| R24 | Forged, early or stray certificates | One try for each peer and block, and a share of the early ones for each peer |
| R12 | A skipper of a later view that had sent an intent for V+1 | Its answer shows that view's certificate, which raises V |
| R12 | All the needed validators have sent intents | They hold the notarization, and skip the next view |
| The pool | Floor blocks beside a grant; hoarded grants; a chain that blocks the line | Every block uses the grant up. A grant is at most a credit. Loans drain while the line waits |
| Disks | Saving rivals under a grant, or refilling a bucket with loans of time | Bytes have a bucket that no loan refills |
| A post's 200 | A grant that floor blocks use up, and that is not renewed | The rate's wait then rises from 15 s to 30 s, since tokens come at twice the rate |
| Overruns | A proxy that swaps the bundle, the nonce or the backer | The bundle is checked before it runs. The word names the nonce and the block, and is checked with the key of the backer that was asked |
| Spared terms | Old terms that outlast a cut | They end within one queue, and their blocks count in full against the credit |

## What held in play

Seven real validators ran for 100 s, three times, with two rival producers on each of two chains. Honest validators were killed, paused, killed all at once, and with one liar also wiped: 45 faults in all.

| liars | what they did | quick proofs |
|---|---|---|
| 2 | `never-finalize`, `double-vote`, `false-dispute` | 218 |
| 1 | `withhold-proposal`, `never-finalize`, `trickle-forgeries` | 216 |
| 1 | `false-dispute`, `censor` | 288 |

The relay chain ruled each of those blocks final. No honest validator was disabled, raised an alarm or exited.

## Not tried

Nothing ran in the simulator. No block overran its time, so lapses against locks have only been read. The faults were random, and not aimed at a hop.
