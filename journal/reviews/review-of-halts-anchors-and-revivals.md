# Review of halts, anchors and revivals

A model that wrote none of it read R22, R18's anchors, signed words, R23 and the rule for one key in two processes, at 85af2d21.
It then played each scenario once, on four validators that were real processes. Four finds were played, and three are by reading.

## Finds

**1. One proxy has a gateway drop sound blocks (played).** A hand-in asks for no signed word, yet `too_slow_for` counts its refusals up to `faulty`+1.

1. Put one proxy between a gateway and all validators. A first block becomes final through it.
2. Let it answer each `/v1/hand-in` with a made-up 422 `too-slow`, and pass all else on.
3. Post three tiny blocks, each on the last. Each gets 200.

After 0.4 s all three are `dropped`: "its rules ran for too long at more than a third of the validators". No validator has seen them.
The page on reads says that whoever is on the path can only withhold. A refusal that is counted needs a signature, also as `Declined` inside a streamed answer.

**2. An epoch gets two successors, and nobody lies (played).** Only the data directory remembers a closing.

1. Finalize block 1, and back all disks up. Finalize block 2.
2. Change the validators, with the same four keys, and finalize block 3 in the new epoch.
3. Put three old backups back, and run `lattice migrate join --absent 1` with their old configurations.
4. Start them, and submit two other blocks.

Blocks 2 and 3 now each have two proofs that the first genesis accepts, in Rust and in JavaScript. The true newest genesis refuses the rivals, and on a whole disk `join` refuses.
It takes an operators' mistake, and over a third of old disks. But that is what revivals are for, and their page promises one successor even then.
The note `validator.key.founded-…` of the real successor lay beside the key. `join` could refuse on such a note, and a leaver's key would need one too.

**3. A withdrawn report loses a final block, and nobody lies (played).** The page on revivals says that this takes liars. Using the folder again is enough.

1. Validator 0 runs `join`, then `withdraw`, and goes on voting.
2. Back all disks up, finalize block 2, stop all, and restore the other three.
3. Those three run `join` in the same folder, without `--absent`.

They do not wait for validator 0, which `status` does not list as missing. Their account names no loss. Validator 0 comes with a whole disk, and its account says that block 2 is reverted.
`withdraw` could post a later report that takes the first back. Failing that, the operator's page must demand a new folder.

**4. Junk on a dead connection stops a restarted validator (played).** `Seat::on_heard` counts bytes before they are authenticated.

1. Route validator 0's calls through a relay. A restart through it works.
2. Kill the validator. The relay keeps its sockets to the peers open, sends a record's length, and then one junk byte a second.
3. Start the validator.

It exits after 8 s with "this validator's key runs in two places", and all its peers log the same. It starts again once the junk ends.
Such a relay could also cut it off, so the harm is the exit and the false alarm. Counting only records that have opened would end it.

**5. Retired keys can still accuse (by reading).** `Offence::verify` takes any earlier epoch's ruling, and no anchor. A retired quorum can rule a block invalid that an honest validator has approved.
`lattice verify --offences` accepts that with the newest genesis. A revival takes it from the shared folder, and `Bequest::write` keeps it without comparing it with the disabled, so `/v1/offences` serves it. Nobody is disabled by it.

**6. Proxies' refusals are counted unsigned too (by reading).** `turned_away` counts `faulty`+1 foreign 4xx answers, which one proxy can give. That ends a library's delivery. A gateway only tries again.

**7. Liars can turn a second process against the first (by reading).** If a stray second process has won the place at one honest peer, that peer and `faulty` liars make the first exit. The others refuse the second, so both can stop.

## What held

| rule | what was tried | result |
|---|---|---|
| R22 | Played: 45 s of posts, while all restart, one is wiped or rolled back, one is cut off, and the gateway restarts. New and old seals are shown to all | 161 final blocks. Of 2,660 seals that were answered, 43 were ahead and none conflicted. No halt, no contradiction, and no stale tip in 333 |
| R22 | Played: all restart into two halves that cannot reach each other, beside a gateway | No halt in 10 s, and they go on once healed |
| R22 | Played: a revival's closing is shown to all | The successor's validators answer 403. One that still ran the old epoch halts, rightly, and votes in the successor after `join`. The gateway follows |
| R22 | By reading: a leader repeats its parent's time, or an arrival moves the state's time on | Voters demand a time above the parent state's, so a lagging validator sees no conflict |
| R22 | By reading: lagging validators deny a chain, so that a gateway sees a contradiction | A denial needs a current state, and a chain on its way is not called absent |
| R18 | Played: 48 proofs against the newest genesis. They mix find 2's rivals with true, rival and missing links and anchors, or damage a true anchor | Rust and JavaScript refuse all, and accept the three true ones |
| R23 | By reading: an invalid block through a notarization | Validators verify before they notarize, and the replay of version 4 checks the state root |
| Words | By reading: replays, and other requests' answers | The nonce, path, query, block header and both bodies are signed |
| Two processes | By reading: replayed greetings and refusals, and liars alone | A refusal covers one greeting, and it takes `faulty`+1 |

The earlier reproductions of bugs 1341, 2200 and 2380 were played unchanged. All three run, and no longer show their bugs.

## Not tried

Lying validators as processes, more than four validators, seals shown during a change of validators, a start from a peer's snapshot as such, and revivals of versions 1 to 3.
