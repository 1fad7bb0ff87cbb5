# From version 4 to version 5

**The problem.** Commit dbfcd1be became a release. Work that had followed it had been free to change its formats, and still called itself version 4. We compared the golden vectors, and then the code, since the vectors missed two of the differences.

| what | how it differed | what we did |
|---|---|---|
| The relay chain's rules, state and entries | Seats, shortages and turns | The genesis, snapshots and relay blocks have version 5 |
| Verdicts | The import `curve`, and envelopes must count their messages | The same. One queue of old envelopes stays valid after the arrival |
| Messages between validators, and the store of records | The greeting, parcels, new entries, and waivers | Version 5 |
| The records that an epoch hands over | A row of seats, a ration and the roll | They begin with a mark. Without it they are read as version 4's |
| **A proof of a chain's tip** | `granted_through` was hashed, so none of version 4 verified | It is hashed only in a shortage |
| **A letter from an idle chain** | It holds such a proof, so final and queued bundles did not decode | The old bytes again, and a new variant for a shortage |
| A gateway's directory | The same files, but new envelopes in them | It opens in place. One byte of `owner` changes, which keeps old programs out |
| Finality proofs, links, archives, keys, cards, payment ledgers | Not at all. An archive has one more kind of file, which version 4 ignores | Nothing |

The two in bold would have lost messages. `golden/release-4` now pins them.

## How a successor knows that it follows version 4

| option | what decided it |
|---|---|
| Begin `version_since` anew | Verifiers go by it to tell where headers have lines |
| Another field in the genesis | It changes the genesis' hash in both verifiers, and the plan, for something that only the relay chain reads |
| **A mark before the records** | Chosen. The opening's hash covers it, and version 4 refuses it as a list that is too long |

## How a stopped network of version 4 is read

| option | lines | what decided it |
|---|---|---|
| A frozen machine, as for versions 1 to 3 | about 1,400 there, and more here | It would need terms, tickets and certificates too, for the quick proofs. It checks no root, so a mistake would be silent |
| A copy of that release's relay crate | about 8,000 | Nobody would read it |
| **Today's machine, with the old layout and root** | about 210 | Chosen. Without the new entries the rules are the same, and every block's root is compared |

Its cost: a later change to a rule must keep the old one for version 4. If it does not, the replay stops at that block, and misreads nothing. The recorded folders catch that only for rules that they use, and `version_4_stopped` and `version_4_replayed` in the long tier use more.

## A gateway that is moved too early

A gateway goes on in the epoch that its directory is in, until its chain has arrived in the next. Given a genesis that has not taken over yet, a new gateway would have signed new envelopes for old validators, who call them invalid. So the first start on an old directory waits for the arrival.

## The landing check

Recorded folders need no history and are the same in every run, but they cannot hand chains over. A build of dbfcd1be can, but needs that commit. So the check does both, and says so if it has to leave the second out.
The recorded network gets its clocks set back to a minute after it was killed, so the case does not change as the recording ages.
