# What versions 2 and 3 fixed

These lists were in the changelog. A number names a page among [the bugs](../bugs/README.md).

## Version 3, commit aaa20719

### Losses fixed

- A backup that was copied over a gateway's folder after a change of validators hid its queued blocks (1001).
- A gateway lost the messages of blocks whose proofs expired while it was away, and of another producer's block just before its own (1002, 1003).
- `chunks_missing` left out earlier epochs' proofs and evidence, so disks that were replaced in turn could lose them (1501).
- Those were also lost if their file was damaged or removed under running validators, or unreadable at their start (1801, 1961). A removed mailbox went unnoticed for an hour (1960).
- No mailbox was kept while any chain was still in the last epoch (1802).
- Repair was called done while only silent old validators had a proof, and a restart made a new disk ready without its mailboxes (1962, 1963).
- A store lost records in a long outage of reads, and after several faults could keep a key's older value (130).
- A dropped block's messages could replace or hide those of final blocks in the outbox (1160, 1360).
- A backup that was copied over a gateway's folder replaced the chain's mailbox with an older one (1167).
- A gateway found damage to its sent letters only at a start (1361).
- A gateway whose archive's disk was mounted late archived nothing, and an alert advised a copy that destroys blocks. Load `deploy/alerts.yml` again (1840, 1841).
- A backup did not mend an archive inside the data directory, and was called removable (1846).
- A gateway did not fetch again a file of sent letters that vanished while it was down, or take one from its archive (1411, 1621).
- A lost file in a queue that crossed a change of validators cost the blocks above it (1182).
- Validators listed a block under a retired key although it was stored again under the new one, so a gateway on a backup signed its sibling (1400).
- An archive said that it had imported all, although it could not read some files (1623).
- A gateway did not mend a damaged file of received letters, even when they were imported again (1624).
- Restoring a backup left out its longer letters, hid a new disk's failed blocks, and wrote into a running gateway's folder (1625).
- A gateway on a new disk gave up an earlier epoch's stored blocks after 15 s (1627).
- Another block could take the place of the first of several that a gateway had lost (1583). After an upgrade, a lost one could not be posted again (1852).
- Importing another chain's `mail` deleted untaken messages (1547).
- One lost message kept an old block's letters to other chains from being proven (1363).
- Repairing an archive from another overwrote sound blocks. An archive now also finds damage without being read (1004, 1200).
- Final blocks were not repaired after a change lowered the cap on bundles (1005).
- Repair said 0 without a stored block, which the next new disk then lost: if a peer's file was unreadable, on an old copy, if the block was stored twice, or in a flood (1008, 1009, 1260, 1261).
- Replacing disks by `/readyz` lost bundles (207). A very busy repair could say 0 without a pending block (1660).
- While a file was unreadable, a store could keep a key's older value (130). An outage of reads could delete an idle tip's proof (1500).
- A gateway that slept through four changes did not start (1006).
- An archive gave up the blocks below a proof without a bundle, and never fetched a file again that gave a read error (1542, 1545).
- Importing a message with a newer proof changed nothing (1007).
- A queue that was restored long after a change of validators lost its blocks above the tip (1171).
- A chain with messages could make no further block if its gateway lost its disk after an idle day (1220).
- `--out`, `--proof` and `lattice-payments rules` overwrote a key or a ledger that was named by mistake (1221).
- A gateway that followed a change of validators could delete a final block before it had written that block's messages (1222).
- A gateway on a new disk did not take up blocks that an earlier epoch had stored, and signed others in their place (1223).
- Old bundles and proofs were out of reach once all of their epoch's validators had moved (1010).
- Lower limits, a full quota or a fifth upgrade dropped queued blocks. The fix needs version 3 (303).
- `change unseal` brought scheduled limits forward, which dropped queued blocks (1140).
- An epoch could retire before the next had copied the proofs of idle chains (1143).
- `change seal` cut off the queue of a gateway that still ran. It now waits until the chains stand still, and looks again once they are suspended (1301).

### Wrong answers fixed

- One damaged file of letters made the outbox call all later messages lost (2040).
- A carry-over undid limits and suspensions that were ordered during the seal (2045, 2047).
- `lattice-payments verify` passed a receipt with added members in its proof (1826).
- A liar that padded its votes escaped punishment. This needs version 3 (1602).
- An order that was overtaken could take effect after its command had failed. The commands now call it off. For a registration that needs version 3 (1019).
- A drop of pending blocks undid an upgrade, or new limits. The fix needs version 3 (1150).
- `lattice-payments sync` could call the wrong transfer final (1011).
- A standby gateway refused a bundle by new rules, while it was stored under the outgoing ones and became final (1622).
- A network without chains had a chunk to restore for 40 s (1661).
- A restarted gateway built on a block that it had dropped as too slow or too old, and refused its replacement (1626, 1529).
- A gateway said that a block had lost, although it or its ancestor was final under another id (1520, 1521, 1526, 1543).
- After a change of validators, a failed read made the outbox call sound messages expired (2062). A silent validator could hold it up for 90 s (2048).
- A body got `wrong-parent` for a queued rival, and then became final. That answer now waits up to 5 s, and is 500 if validators hold the body (2020, 2064).
- `/letters` and `lattice-payments prove` joined a twin's proof with the wrong bundle (2021). Just after a start, the outbox called queued messages lost (2043), and an earlier parent's inbox counted too few (2023).
- A rival that looked like an envelope got `wrong-mail` for ever (1882). After two changes of validators, a gateway could deny a final id (1886).
- The outbox gave 410 at a message without a proof, and hid the later ones (2100). A paused command could believe a stale rejection (2101).
- A body that was prepared and posted again could get 409. It now gets its first block, unless that differs in what was asked for (1524, 1587).
- After a failover, a body that became final could get 422 or 409, or be called `refused` or `orphaned` (1586, 1589, 1821, 1822, 1825, 1827, 1851, 1853, 1921).
- A restarted gateway took up a lapsed block, and refused its replacement (1829).
- After changes of validators, a queued block could be called `expired` or `dropped` without cause (1828, 1925).
- A gateway that knew no tip called the repeat of a final block not taken (1522).
- The repeat of a final block could be called `refused`, `expired` or not taken, and its children `orphaned` (1012, 1013, 1161, 1165, 1168).
- New servers called a block final that a carry-over had left behind (1186).
- After a change or on a new disk, validators denied an idle chain's mailbox or newest block before they had fetched it (1412, 1413).
- A liar could have an earlier epoch's orphan called `received` (1640).
- The doctor misjudged an API behind a firewall or a NAT, and a validator that may not compile (240, 1647).
- Just after the quorum was lost, `lattice status` printed too low an age (1641).
- After a long stop, an archive denied final blocks that it held (1014, 1163).
- `chain upgrade --from` and `chain limits --from` exited with 0 although their orders had lost (1015, 1172).
- A change completed although no client could find the new validators, and an old genesis led nowhere once they had all moved (1549).
- A carried-over chain whose last proof had expired could make no block under rules with messages (1550).
- A plan that turned HTTPS on took a running validator's port (1551).
- `lattice watch` ended when the validators changed (1700).
- The doctor passed a disk that could not be read and workers that hung, and never ended on a stalled disk (1701).
- With another file of its key, `change join` founded a validator a second time. Just after a kill it found its own port in use (1702, 1703).
- A standby's outbox and inbox missed final blocks of its own chain (1823, 1866).
- The outbox called messages lost that the archive had. It now gives 503 until it has looked (1862, 1863, 1864).
- An earlier command's message could undo a `move` or a `change withdraw` that had exited with 0 (1704).
- A carry-over could bring back a revoked producer's key (1016).
- After a change, `/v1/blocks/{id}/stage` gave 410 for a block that had just become final (1017).
- `/v1/disputes`, the explorer and `lattice_disputes` left out an open dispute whose block had lapsed (1151).
- After a long stall, a liar could have a block called stored on an old certificate (540).
- The inbox said that no message waited while some did (1018).
- The repeat of an import got 200 before its letter was on disk (1164).
- An order that a command called rejected could take effect later (1019).
- A distant gateway could sign a sibling of a block that was already final (1020).
- `chain limits` exited with 1 after a good order, if the chain had once been faster (1280).
- `chain check` gave a sixteenth of a block's time if compiled code failed to run (1281).
- After a fault, a worker could read a producer's bundle as its next order (1033).
- A carry-over could undo a suspension or a limit that the registrar had ordered between its steps (1141).
- `verify --offences` gave an index without its epoch and key, and a disabled key that left and returned was pardoned (1142).
- `init --rejoin` called a validator ready that could not start. It now fetches what its genesis lacks (1029).
- A repeated `change join` ignored another certificate (861), and `change accept` any other option (1845).

### Halts fixed

- `lattice-payments` ignored `LATTICE_CA_FILE` (1820).
- A change of validators set back a relay time that was ahead of the clocks, and chains with messages stopped (1800).
- A liar's snapshot could stop a validator at a later upgrade or change (1722).
- A scheduled cut of one chain's memory could keep `change seal` from ending (1844).
- One damaged queued block kept a gateway from starting, as did an interrupted import, or a damaged genesis despite a backup (1620, 1541, 1544).
- Concurrent posts kept a gateway from following a change of validators (1527).
- Chains stopped if approvals were lost without a connection being seen to break (1021).
- One liar could keep 50 Mbit/s of every validator busy for good (1662).
- A bad header of a replaced record was found only at a start (51). One disturbed benchmark could make `chain check` understate a block's time (2141).
- After a long pause, `chunks_missing` left out an idle chain's mailbox (2082). Small upgrades could keep another owner's large module out (2080).
- A gateway could end if its host could start no thread (1872, 2142).
- A validator ended if its host could start no thread (1664), and never ended if it was down when its epoch closed or retired, or could not call the next one (1665, 1803, 1546).
- A large snapshot never arrived over a thin link (152). Where few peers can help, repair now uses half of the stated link (9).
- On a thin link, repair kept giving up on chunks that were on their way (1667). New disks in turn could leave a trial without chunks (1668).
- A chain stopped behind a block that was too slow, after an order had cut its time or a gateway had timed it in the interpreter (1022, 1023).
- A second `change join` deleted the genesis of the first one's validator, and a lapse undid edits of its configuration (1540, 1645).
- Once all validators had moved, a restarted gateway found none, and no mailbox was repaired (761, 1502).
- A gateway or a command lost the validators through old moves that a liar or a file gave it, after a restore, or after a change (1741, 1742, 1743, 1940).
- A damaged or unreadable `owner`, genesis or `twins.json` blocked a gateway's restore or its start (1847, 1941, 1942, 1943).
- After a change of validators, a receiver could not take the messages of a sender whose last bundle had expired (1528).
- `ceremony plan` took a closed epoch, or a card from before a move (1646, 861).
- In a large network, `submit` retried a proxy's 413 without end (248).
- One address's flood of posts could take a validator's API from others (1642).
- A chain stayed stopped after its reservation was raised (1024).
- A validator that came back took 1 KB of memory for every view that it had missed, and on an empty disk for every view since the genesis (1152).
- After a punishment, the space of expired proofs came back late (862).
- One hung worker stopped a gateway (1025).
- `lattice-payments sync` could not pass a block that an archive held without a proof (1162).
- A second `chain limits` on a slowed chain was called incomplete, and `chain check` could still print a discounted time (1560, 1561).
- A gateway that could run no rules stayed ready (1562).
- A removed certificate authority stayed believed beside a malformed file, or if it was the last in its own (1563).
- The inbox missed messages that had just become final (1525).
- An idle partner that had never paid stayed `uncertain`, so `receive` kept failing (1166).
- A busy partner could keep `receive` from taking the payments of others (1362).
- A file that hung in the folder of compiled code held up blocks (1031).
- A running gateway never learned of a new certificate authority (1032).
- With little fuel, a backlog of payments stopped `receive` (1026).
- A `change join` that gave up could leave its endorsement standing, which paused chain updates again and again (1027).
- A plan gave out the ports of an epoch that still ran (1028).
- A `change join` whose program was installed anew ended at a lapse (1173).
- A gateway with the genesis of a lapsed change did not follow the true successor (1144).
- A change completed although clients could not reach the new validators (1300).

### Waits shortened

- After a restart or a failover, a gateway took blocks that waited over a minute for their rate (1824). So it did after a very heavy block (1858).
- Rules whose compiler had failed to start were interpreted for ten minutes (1922).
- A short trial no longer waits for another chain's long one (1629). Under version 3, a deep cut of the bundles no longer slows the blocks that it spares (1630).
- A gateway took more blocks than its chain's rate could finalize in a minute (1401).
- After an outage, a chain whose interval was shorter than the round trip to its backers fell ever further behind (1680).
- Under overload, producers gave their blocks to backers that ignore the pace. They now ask for room first (1320). Code that drives `lattice_client::machine` itself must fill two more fields of `View`, and answer `Step::AskForRoom`.
- A block that only a few validators could finish stayed pending for minutes while others were down (380).
- Backers took slow runs for a queue, and so refused a backlog beside idle workers (863). Starved ones let all chains back in at once (45).
- Under version 3, `chain upgrade --from` with the present module no longer holds up the owner's next orders (1980).
- After two slow blocks, lying backers could delay a queue of small blocks by 48 s (39).
- With too little CPU or link, surplus checks and relay blocks held up needed checks. Up to 70% more blocks now end. With too few workers, an accepted block can wait longer for its backers than before.

## Version 2, commit 17f47d9e

### Faster

[The figures](../../docs/performance.md) say how much.

- Each validator checks an even share of a burst, and no-shows are replaced sooner.
- A block's approvals are one signature, so it takes far less of the relay chain.
- In a large network, a small bundle's chunks come in a few parcels, and not one from each holder.
- A leader who stalls costs under half as much time.
- Networks of up to 100 validators keep their connections warm, which takes up to four small packets a second for each peer. Up to 64 send their votes directly.
- Among up to 14 validators a costly block is run once, and not twice in a row. Its producer uploads up to five copies, where it uploaded three.
- The relay chain says which chunks are owed, so a start reads no peer's list of blocks. Restored chunks and proofs are freed with the others.
- On busy machines, fewer checkers are replaced for being late.
- In a large network, an overloaded validator fetches several blocks in the same packets.
- On a thin link a producer sends fewer needless copies of a bundle.
- Commands open a large genesis four times as fast.

### Fixed

- The page cache hid a disk that read nothing or was damaged, so `chunks_missing` could be 0 while chunks were gone.
- A backup that was copied over a gateway's folder deleted blocks that had been posted again.
- The proof of an idle chain's newest block expired.
- A start that refused a store's version had already written to others.
- A crash in a run ended the validator.
- A validator whose verdict a dispute had refuted still voted, and was disabled. It now raises the alarm.
- No bundle over 16 KiB passed nginx, Caddy or Traefik. A proxy's refusal now reaches the user, and `deploy/nginx.conf` is new.
- A failover behind a TCP balancer took minutes. A name's silent address hid the others. A log that nobody read froze the validator.
- A gateway's readers delayed its blocks and used up its ports.
- The doctor passed closed ports, and more checkers than cores. A gateway that could not post was ready, and its `waiting_s` left out its queue.
- Files with a byte order mark or in UTF-16, and hex with `0x`, failed obscurely. `verify` took a server's error for an old proof.
- A block that a gateway was handing in when it lost its disk could stay `received` for a day.
- After many of a chain's blocks were dropped, one that had lost to a sibling could get 503 for a day.
- A validator that was catching up waited again and again for one silent peer.
- A gateway that found no validator, or not its chain, logged nothing. Commands that wait through an outage now say why.
- `lattice-payments` blamed an earlier transfer for a wrong first head.
- The doctor asked for an eighth too little disk.
- A refusal could be lost if its socket was busy.
- A lookup of a peer's name could, rarely, crash a validator.
