# The bugs

The fourth round only fixed bugs. Those up to 50 were found in commit 5a09828, and are numbered worst first.
Testers found most of the later ones, on real processes, and their numbers say nothing about their weight.
A bug that is fixed only in part is still open, and is among the [known issues](../../docs/known-issues.md).

| bug | what happened | now |
|---|---|---|
| [1](bug-01-clocks-ahead-at-a-start.md) | Validators that started with clocks ahead deleted blocks that were minutes old. | fixed |
| [2](bug-02-repair-after-a-jump.md) | After a jump of the clocks, repair skipped blocks that were owed and said "done". | fixed |
| [3](bug-03-outage-while-saving.md) | A block whose saving an outage interrupted was lost five hours after it was saved. | fixed |
| [4](bug-04-repair-shortens-a-life.md) | Repair shortened the life of a chunk that was being signed for. | fixed |
| [5](bug-05-lost-proofs.md) | Replacing disks in turn lost the proofs that were 25 to 48 hours old. | fixed |
| [6](bug-06-damaged-chunks.md) | Damaged chunks were found and not repaired, and lost files were not noticed. | fixed |
| [7](bug-07-payments-producer.md) | The payments producer could lose its chain's state for good. | fixed |
| [8](bug-08-gateway-disk.md) | A gateway could lose a block that got 200, and hung on a full disk. | fixed |
| [9](bug-09-listing.md) | An inventory skipped a chunk that pruning copied forward meanwhile. | fixed |
| [9](bug-09-repairs-count.md) | Repair's "done" and its count could be false. | fixed |
| [10](bug-10-a-day-past-the-ruling.md) | A chunk was not kept for 24 hours past its ruling. | fixed |
| [11](bug-11-record-of-votes.md) | Damage to the last write of both files made a validator sign two blocks in one view. | **fixed in part** |
| [12](bug-12-old-disks.md) | A validator on an old disk could contradict its own vote. | **fixed in part** |
| [13](bug-13-gateway-lost-disk.md) | A wiped or rolled-back gateway signed a sibling of its own saved block. | fixed |
| [14](bug-14-forged-proof.md) | `lattice verify` passed a forged finality proof. | fixed |
| [15](bug-15-saved-on-liars-word.md) | A block that no honest validator holds was called "saved" or "approved". | fixed |
| [16](bug-16-final-is-unknown.md) | A final block was called "unknown" after 48 hours. | fixed |
| [17](bug-17-denials-of-the-disabled.md) | Disabled validators counted as denying a block that they held. | fixed |
| [17, 33](bug-17-33-after-a-jump.md) | After a jump, young blocks were called expired and disks filled. | fixed |
| [18](bug-18-refused-signer.md) | A gateway said "refused" of blocks that became final. | fixed |
| [19](bug-19-stale-and-ready.md) | A validator that was cut off stayed "ready", and called a final block not final. | fixed |
| [20](bug-20-rejected-chain-update.md) | A chain update was called "rejected", and took effect. | fixed |
| [21](bug-21-gateway-not-final.md) | A gateway on an empty disk called a final block "not final yet". | fixed |
| [22](bug-22-status-and-terminal.md) | `status` showed a false final tip, and a liar wrote to the terminal. | fixed |
| [23](bug-23-late-accusations.md) | An approved block could not be accused. | fixed |
| [24](bug-24-api-starves-votes.md) | Requests to the API starved the threads that vote. | fixed |
| [25](bug-25-name-lookups.md) | Name lookups hung every validator's disk. | fixed |
| [26](bug-26-one-chain-stops-all.md) | One chain stopped all others' approvals. | fixed |
| [27](bug-27-invented-blocks.md) | Honest validators rebuilt and stored blocks that liars invented. | fixed |
| [28](bug-28-replayed-notarizations.md) | Replayed notarizations restarted the engine for as long as they came. | fixed |
| [29](bug-29-evicted-for-ever.md) | A slow check was evicted for ever. | fixed |
| [30](bug-30-busy-chains-terms.md) | At 600 validators nobody could learn a busy chain's terms. | fixed |
| [31](bug-31-endless-delivery.md) | A delivery never ended, and its chain was stuck. | fixed |
| [32](bug-32-unfinished-messages.md) | Liars could park gigabytes in unfinished messages. | fixed |
| [33](bug-33-skipped-views.md) | A long run of skipped views filled memory and disk. | fixed |
| [34](bug-34-buried-event-loops.md) | Messages within their budgets buried an event loop. | fixed |
| [35](bug-35-thin-link-catch-up.md) | A validator on a thin link did not catch up. | fixed |
| [36](bug-36-a-third-fenced.md) | With a third fenced at once, the network stops for good. | fixed |
| [37](bug-37-panics-and-exits.md) | The guard against a module's panic did nothing, and exits went unexplained. | fixed |
| [38](bug-38-thin-links.md) | `thin-links` breaks the 60 s. | **fixed in part** |
| [39](bug-39-waits-for-backers.md) | A chain's waits for its backers added up. | **fixed in part** |
| [40](bug-40-slow-answers.md) | Slow answers counted as overload. | fixed |
| [41](bug-41-costly-blocks.md) | Nothing bounded the cost of the blocks that are included. | fixed |
| [42](bug-42-full-queues.md) | Full queues shut out a chain whose blocks cost more. | fixed |
| [43](bug-43-corrected-clocks.md) | A corrected or slow clock stalled the network. | fixed |
| [44](bug-44-crowded-out.md) | A producer was kept out of its own places at a backer. | fixed |
| [45](bug-45-too-little-cpu.md) | With too little CPU, accepted blocks wait for minutes. | **fixed in part** |
| [46](bug-46-the-odds.md) | The odds of the 60 s are too kind. | **fixed in part** |
| [47](bug-47-flaky-tests.md) | Tests failed now and then, with nothing wrong in the system. | fixed |
| [48](bug-48-slow-ci.md) | CI took 72 of its 90 minutes, and had lost a check. | fixed |
| [49](bug-49-mild-checkers.md) | Checkers excuse too much, and most scenarios are never played. | **fixed in part** |
| [50](bug-50-documents.md) | Documents said what was false, or promised less after a failure. | **fixed in part** |
| [51](bug-51-damage-at-the-next-start.md) | Damage that had been repaired took the rest of its segment at the next start. | fixed |
| [52](bug-52-gateway-old-terms.md) | After a pause a gateway decided posts by old terms. | fixed |
| [53](bug-53-skipped-ruling.md) | A validator that skipped a ruling called an invalid block "received". | fixed |
| [54](bug-54-retry-on-expired-tip.md) | A retry of a post got 409, and its block became final. | fixed |
| [55](bug-55-rejected-for-now.md) | A chain update was called "rejected", and took effect when a block became final. | fixed |
| [56](bug-56-old-unknown-chain.md) | A gateway said `unknown-chain` of a chain that exists. | fixed |
| [57](bug-57-another-blocks-rules.md) | A gateway gave another block's rules. | fixed |
| [58](bug-58-cut-bundle.md) | `lattice fetch` exited with 0 and left a cut bundle. | fixed |
| [59](bug-59-another-registration.md) | `chain register` exited with 0 though the chain had other terms. | fixed |
| [60](bug-60-limits-from.md) | `chain limits --from N` exited with 0 though block N kept a lower limit. | fixed |
| [61](bug-61-ceremony-strangers.md) | A stranger who only added files stalled the ceremony. | fixed |
| [62](bug-62-stale-no.md) | A validator that was just cut off, or on an empty disk, denied what exists, and gave old tips. | fixed |
| [63](bug-63-gateway-flipped-bit.md) | One flipped bit on a gateway's disk gave a false final tip. | fixed |
| [64](bug-64-not-saved.md) | `submit --backers` said "was not saved" of a final block. | fixed |
| [65](bug-65-suspended-saved-blocks.md) | A suspended chain's saved blocks did not become final. | fixed |
| [66](bug-66-votes-outlive-their-disk.md) | Availability votes outlived the disks that they vouched for, and a saved block was lost. | fixed |
| [67](bug-67-an-unnoticed-old-disk.md) | An old disk that no peer noticed said that it lacked nothing, and replacing the next disk lost saved blocks. | fixed |
| [68](bug-68-evidence-expired.md) | After 48 hours nobody had the evidence against a disabled validator. | fixed |
| [69](bug-69-lost-small-blocks.md) | If small relay blocks were lost on their way, the relay chain stalled. | fixed |
| [70](bug-70-offence-height.md) | `verify --offences` passed an offence with any height. | fixed |
| [71](bug-71-check-unreadable.md) | `chain check --json` called a file that it could not read invalid. | fixed |
| [72](bug-72-watch-expired.md) | `watch` waited for ever for a proof that had expired. | fixed |
| [73](bug-73-ledger-checksum.md) | The payments producer believed a damaged ledger. | fixed |
| [74](bug-74-gateway-tip-after-restart.md) | A gateway's final tip could go back after a restart. | fixed |
| [75](bug-75-saved-ms.md) | A block that was never saved had a `saved_ms`. | fixed |
| [76](bug-76-moved-validators.md) | Once a third of the validators had moved, no gateway could start. | fixed |
| [77](bug-77-stopped-without-a-cause.md) | A full disk sometimes ended with "the validator's runtime stopped". | fixed |
| [78](bug-78-held-after-repair.md) | After a wipe and a restart, the list of held blocks might omit a saved one. | fixed |
| [79](bug-79-badly-encoded-ruling.md) | Replacing disks in turn might lose the ruling on a badly encoded block. | fixed |
| [80](bug-80-empty-inventories-in-turn.md) | The empty inventories of peers that were wiped in turn added up to a proof. | fixed |
| [81](bug-81-scrub-begins-anew.md) | A validator that restarted often never checked its oldest records. | fixed |
| [85](bug-85-kept-too-long.md) | Data outlives its retention after an outage or a new disk. | **open** |
| [86](bug-86-chunk-outlives-proof.md) | A bundle that had expired was served again once its proof was gone. | fixed |
| [87](bug-87-slow-choices.md) | A stranger who writes a choice slowly splits the ceremony. | fixed |
| [88](bug-88-repair-waits-for-bad-encoding.md) | Repair waits a day for a badly encoded block. | fixed |
| [89](bug-89-rate-without-room.md) | Idle chains could hold a chain below the rate that it was granted. | fixed |
| [90](bug-90-doubt-for-a-day.md) | One silent liar can keep repair in doubt for a day. | fixed |
| [91](bug-91-stale-chunks-hid-a-bundle.md) | A saved block was served by nobody once all had lost their archives. | fixed |
| [92](bug-92-a-returning-holder-misled-its-peers.md) | While a holder caught up, its peers called an invalid block "received". | fixed |
| [93](bug-93-ambiguous-genesis-hash.md) | Two genesis files could have one hash. | fixed |
| [94](bug-94-new-tips-old-rules.md) | A gateway gave a chain's new tips with the rules and limits of the old ones. | fixed |
| [95](bug-95-gap-in-the-queue.md) | A gateway that had lost a file of its queue took blocks that could never end. | fixed |
| [96](bug-96-limits-rejected-for-now.md) | New limits were called "rejected", and took effect after one ordinary block. | fixed |
| [97](bug-97-untaken-block-taken.md) | A post that got 503 became final after a restart. | fixed |
| [98](bug-98-paid-twice.md) | The payments producer paid twice after a transfer was cut off. | fixed |
| [99](bug-99-another-genesis.md) | With another network's genesis, clients passed on that network's tips as their own. | fixed |
| [100](bug-100-four-confirm-old-terms.md) | Four validators could confirm a gateway's old terms and tip. | fixed |
| [101](bug-101-parent-that-lost.md) | A post on a parent that had lost to a sibling was told to try again, for ever. | fixed |
| [110](bug-110-removed-files.md) | A running validator went on saving into files that had been removed. | fixed |
| [111](bug-111-raised-rate.md) | Raising a chain's rate stopped the chain. | fixed |
| [112](bug-112-doctor-passes.md) | `lattice doctor` passed a validator that saved nothing, or did not run. | fixed |
| [113](bug-113-limits-start.md) | `chain limits` exited with 0, and the limits started at another block. | fixed |
| [114](bug-114-lost-bounds.md) | A segment that was lost with its store's bounds went unnoticed. | fixed |
| [115](bug-115-slow-snapshots.md) | A validator on a slow link could fetch snapshots for ever. | fixed |
| [116](bug-116-uncancelled-upgrade.md) | `chain upgrade` could report success although it had cancelled nothing. | fixed |
| [117](bug-117-debt-after-a-cut.md) | Cutting a quota could keep an owner from replacing a stolen key. | fixed |
| [118](bug-118-synced-metric.md) | `lattice_synced` stayed 1 on a validator that was cut off. | fixed |
| [120](bug-120-forgotten-second-saving.md) | An old disk kept a chunk's old deadline, and deleted it early. | fixed |
| [121](bug-121-silent-wait.md) | `chain limits` waited for two minutes without saying why. | fixed |
| [122](bug-122-invalid-after-its-ruling.md) | An invalid block whose ruling had expired got "try again" while its chunks were kept. | fixed |
| [123](bug-123-a-losers-stage.md) | A block that lost to a sibling can get "try again" for as long as its chunks are kept. | fixed |
| [125](bug-125-two-pass-copy.md) | A data directory that was copied in two passes lost its newest record of votes. | fixed |
| [126](bug-126-replaced-relay-blocks.md) | A running validator went on writing relay blocks into files that had been replaced. | fixed |
| [127](bug-127-removed-record.md) | A running validator went on voting into a record that had been removed. | fixed |
| [128](bug-128-mixed-copies.md) | An old copy of a segment in the middle of a log went unnoticed. | fixed |
| [129](bug-129-running-time-jumps.md) | After two losses of files the running time jumped ahead, and young proofs were deleted. | fixed |
| [130](bug-130-failed-reads.md) | A few seconds of failed reads made validators delete intact chunks. | fixed |
| [131](bug-131-repeat-of-a-lost-file.md) | A gateway said 200 to a repeat of a block whose file it had lost. | fixed |
| [132](bug-132-a-rivals-child.md) | `wrong-parent` was said of a parent that had no child, and became final. | fixed |
| [133](bug-133-parked-answers.md) | One lying validator parked 16 MiB in a gateway for each request that waited for a proof. | fixed |
| [134](bug-134-anothers-data.md) | A directory that held another validator's data was accepted. | fixed |
| [135](bug-135-large-rules.md) | A gateway on a modest link never got rules with a large module. | fixed |
| [136](bug-136-ready-without-a-disk.md) | A gateway whose disk was full or gone said that it was ready. | fixed |
| [137](bug-137-damaged-block-file.md) | The payments producer paid twice if the file of a cut-off block was damaged. | fixed |
| [138](bug-138-expired-with-a-proof.md) | A gateway called a block "expired" although a proof showed its end. | fixed |
| [139](bug-139-invalid-held-parent.md) | After a lost disk, a post on an invalid parent was told to try again. | fixed |
| [140](bug-140-stray-files.md) | One foreign file in a store's folder stopped a validator. | fixed |
| [141](bug-141-init-ignores-the-environment.md) | `lattice init` founded another directory than the validator used. | fixed |
| [142](bug-142-devnet-keeps-old-rules.md) | A resumed devnet ran other rules than it was given. | fixed |
| [143](bug-143-unreadable-record.md) | A start during a few seconds of failed reads destroyed an intact record of votes. | fixed |
| [144](bug-144-formats-without-versions.md) | Chunks in an older format were taken for missing, and nothing said so. | fixed |
| [145](bug-145-space-freed-late.md) | The space of expired chunks was freed late. | fixed |
| [146](bug-146-deadlines-of-another-clock.md) | A backup that was copied over a newer disk made young blocks expire. | fixed |
| [147](bug-147-writes-into-a-damaged-segment.md) | After eight rescues, confirmed writes went into a damaged segment. | fixed |
| [148](bug-148-a-busy-store-never-looks.md) | A store that was never idle missed removed files. | fixed |
| [149](bug-149-kept-for-the-disks-age.md) | After failed reads at a start, chunks stayed for the disk's whole former age. | fixed |
| [152](bug-152-replaced-snapshots.md) | One liar could keep a validator on a slow link from ever getting a snapshot. | fixed |
| [153](bug-153-unreadable-is-unknown.md) | A saved block was called unknown while the disks could not read it. | fixed |
| [154](bug-154-a-pull-read-the-disk-once.md) | After failed reads at a start, all validators stayed `behind` until they were restarted. | fixed |
| [155](bug-155-padded-certificates.md) | A validator stored a liar's padded finality certificates. | fixed |
| [157](bug-157-rules-hold-up-posts.md) | A post without a head held up all others while rules were fetched. | fixed |
| [158](bug-158-padded-proofs.md) | A gateway kept a liar's padded proofs, and served them to every later reader. | fixed |
| [159](bug-159-bare-errors.md) | A request that could not be parsed got no problem document. | fixed |
| [160](bug-160-doctor-passes-a-non-voter.md) | `lattice doctor` passed a validator that was fenced or behind. | fixed |
| [161](bug-161-devnet-inherits-settings.md) | `lattice devnet` failed if `LATTICE_DATA` was set. | fixed |
| [164](bug-164-questions-starve-the-relay-chain.md) | Questions about the height kept a starved relay chain starved. | fixed |
| [165](bug-165-polls-for-refused-blocks.md) | Producers' polls for refused blocks loaded an overloaded network. | fixed |
| [173](bug-173-slow-relay-time.md) | Relay time that was ahead of the clocks ran so slowly that every chain fell behind. | fixed |
| [174](bug-174-a-disk-mounted-late.md) | A validator overwrote a disk that was mounted after its start. | fixed |
| [175](bug-175-a-copied-devnet.md) | A copied devnet ran on the original's disks. | fixed |
| [176](bug-176-restored-ledger.md) | A payments ledger from a backup paid twice, and could lose the state of its chain. | fixed |
| [177](bug-177-unreported-transfer.md) | The payments producer paid twice if it was stopped between saving the ledger and reporting. | fixed |
| [178](bug-178-a-strangers-file-in-the-queue.md) | A foreign file in a gateway's queue stopped it, and its advice deleted the queue. | fixed |
| [179](bug-179-a-distant-validators-entries.md) | A distant validator's entries did not reach a busy relay chain. | fixed |
| [180](bug-180-one-post-for-each-round.md) | A gateway takes one post of a producer for each quorum round. | fixed |
| [181](bug-181-a-long-pause-after-an-outage.md) | Bundles got "try again" for up to a minute after all disks read again. | fixed |
| [182](bug-182-lists-wait-after-an-outage.md) | After a long outage of reads, `chunks_missing` stayed at 1 for minutes. | fixed |
| [183](bug-183-done-while-the-disk-is-out.md) | `chunks_missing` was 0 while the disk read nothing. | fixed |
| [187](bug-187-far-numbers.md) | One chain's headers with far numbers cost every validator quadratic work. | fixed |
| [188](bug-188-an-emptied-folder-has-no-owner.md) | A data directory that was emptied under its validator could be taken by another. | fixed |
| [189](bug-189-attending-again.md) | `lattice ceremony attend`, run again, undid the moves of validators. | fixed |
| [190](bug-190-a-disk-error-called-a-bug.md) | A disk error at the very start was reported as a bug in the program. | fixed |
| [191](bug-191-silent-while-starting.md) | `/healthz` gave no answer while a start waited for its disk. | fixed |
| [192](bug-192-ignored-settings.md) | A resumed devnet ignored `--retention-ms` and its other settings. | fixed |
| [193](bug-193-many-names.md) | A stranger stalled the ceremony with many hard links to one file. | fixed |
| [194](bug-194-a-folder-for-one-user.md) | The guide's founding steps failed for founders who are different users. | fixed |
| [195](bug-195-a-gateways-disk-mounted-late.md) | A gateway went on using a disk that was mounted after its start. | fixed |
| [196](bug-196-two-files-with-one-number.md) | Of two queued blocks with one number, a gateway kept only one. | fixed |
| [197](bug-197-a-queued-sibling.md) | A gateway on an old disk handed in a sibling of its own saved block. | fixed |
| [198](bug-198-no-room-for-saved-blocks.md) | Repair had no room for saved blocks of a slow chain, and did not end. | fixed |
| [199](bug-199-saved-after-its-ruling.md) | Replacing disks lost an orphan that was saved again after its ruling had expired. | fixed |
| [200](bug-200-a-queued-repeat-called-untaken.md) | A gateway answered 503 or 429 to the repeat of a queued block, and then made it final. | fixed |
| [201](bug-201-transfers-that-move-nothing.md) | The payments producer named the wrong one of two transfers to oneself as final. | fixed |
| [202](bug-202-the-doctors-own-threshold.md) | `lattice doctor` passed a validator for some seconds after `/readyz` had failed. | fixed |
| [203](bug-203-a-mount-during-an-opening.md) | A disk that was mounted just while a file was opened got a stray record of votes. | fixed |
| [204](bug-204-a-refused-start-has-written.md) | A start that refuses a relay store's version has already written to other stores. | fixed |
| [205](bug-205-another-validator-at-the-address.md) | `lattice status`, and a doctor without the passphrase, took another validator's answer for that of a dead one. | fixed |
| [206](bug-206-done-while-the-others-are-out.md) | A new disk said that nothing was missing while no other disk could be read. | fixed |
| [207](bug-207-ready-is-not-repaired.md) | An operator or an orchestrator that replaced disks by `/readyz` lost every bundle. | fixed |
| [208](bug-208-an-overtaken-cut.md) | A cut of memory that an upgrade overtook got honest validators banned. | fixed |
| [209](bug-209-a-backups-record-of-a-drop.md) | A backup's record of a drop deleted a block that was posted again. | fixed |
| [210](bug-210-a-late-sibling-has-expired.md) | A late sibling of an old final block gets 410 as soon as it is saved. | fixed |
| [211](bug-211-a-rival-during-the-draft.md) | `lattice submit` turned a valid block away if a rival became final while it drafted. | fixed |
| [212](bug-212-dispute-flood-is-slow.md) | The drill `dispute-flood` misses its p99 of 30 s. | **open** |
| [213](bug-213-doubt-beside-a-queued-block.md) | A gateway on an old disk passed over the doubt about a saved sibling of a queued block. | fixed |
| [214](bug-214-a-restart-forgets-an-outage.md) | A restart during an outage of reads brought `chunks_missing` to 0. | fixed |
| [215](bug-215-the-probe-reads-the-cache.md) | The page cache hides an outage of reads, so `chunks_missing` can be 0 in one. | fixed |
| [216](bug-216-an-idle-chains-proof.md) | The head of an idle chain became unprovable. | fixed |
| [217](bug-217-an-upgrade-drops-a-block.md) | A default upgrade dropped an accepted block. | fixed |
| [220](bug-220-a-vote-from-an-earlier-saving.md) | A vote from an earlier saving kept a holder from getting its chunk. | fixed |
| [221](bug-221-a-sync-for-each-block.md) | With a short retention, a busy network fell ever further behind. | fixed |
| [230](bug-230-a-gateways-readers.md) | A gateway's readers used up its ports and memory, and delayed its blocks. | fixed |
| [240](bug-240-doctor-passes-closed-ports.md) | `lattice doctor` passed closed ports, and 157 checkers on three cores. | fixed |
| [241](bug-241-init-listens-elsewhere.md) | `lattice init` did not listen where the validator's card said. | fixed |
| [242](bug-242-ready-but-barred.md) | A gateway that could not post was ready. | fixed |
| [243](bug-243-hidden-throttling.md) | Blocks waited 43 s for their chain's rate, and no status said so. | fixed |
| [244](bug-244-files-as-saved.md) | A card with a byte order mark was left out of a plan, with exit status 0. | fixed |
| [245](bug-245-error-as-old-proof.md) | `lattice verify` called a server's error a proof of version 0. | fixed |
| [246](bug-246-variable-hides-genesis.md) | `LATTICE_GENESIS` silently replaced a validator's configured genesis. | fixed |
| [247](bug-247-nothing-saved-behind-a-proxy.md) | Behind nginx, Caddy or Traefik no bundle over 16 KiB was saved. | fixed |
| [248](bug-248-proxy-errors-unseen.md) | `submit` retried a proxy's 413 for ever. | fixed |
| [255](bug-255-a-verdict-races-an-adoption.md) | A validator stopped when its verdict raced an adoption. | fixed |
| [270](bug-270-a-starved-burst.md) | With too little CPU, accepted blocks wait over 60 s again. | fixed |
| [280](bug-280-far-jumps.md) | Jumps through large code take longer than their fuel counts as. | fixed |
| [281](bug-281-empty-slices.md) | A starved worker was stopped before it had run. | fixed |
| [300](bug-300-a-fork-under-outgoing-rules.md) | After an upgrade, a gateway with a new disk forks its stored blocks. | fixed |
| [301](bug-301-an-undone-upgrade.md) | Undoing an upgrade drops queued blocks. | fixed |
| [303](bug-303-a-fifth-upgrade.md) | A fifth upgrade drops a block that is still queued. | fixed |
| [315](bug-315-failover-behind-a-balancer.md) | Behind a TCP balancer, a failover cost up to 16 minutes. | fixed |
| [316](bug-316-a-silent-first-address.md) | A name's silent first address hid its working second one. | fixed |
| [317](bug-317-an-outage-ends-event-sources.md) | A minute's outage ended every EventSource for good. | fixed |
| [318](bug-318-an-unread-log.md) | A log that nobody read froze the validator. | fixed |
| [325](bug-325-gateways-in-turns.md) | Two gateways in turns sign siblings of final blocks. | fixed |
| [326](bug-326-a-stranded-block.md) | After a gateway's disk is lost, a block can stay `received`. | fixed |
| [355](bug-355-old-blocks-after-a-jump.md) | After a jump of the clocks, a carried-over network stops serving old blocks. | fixed |
| [356](bug-356-six-hundred-is-slower.md) | The drill `six-hundred` has become several times slower. | fixed |
| [357](bug-357-unsealing-twice.md) | `change unseal` failed if it had been killed with its work done. | fixed |
| [358](bug-358-hoards-on-small-machines.md) | On too small machines, hostile chains keep honest ones waiting for minutes. | **open** |
| [359](bug-359-an-unmeasured-chain-again.md) | A backer again kept out a cheap chain that it had not measured. | fixed |
| [360](bug-360-long-blocks-on-slow-machines.md) | On far slower machines, the chains with the longest blocks get least. | **open** |
| [361](bug-361-a-slow-relay-chain.md) | Credits came back before a slow relay chain could show what they let in. | fixed |
| [380](bug-380-late-lapses.md) | A block that overruns can be pending for over a minute. | **fixed in part** |
| [381](bug-381-time-to-start.md) | A block gets more time to start than the registrar counts. | fixed |
| [400](bug-400-an-old-queue-called-damaged.md) | A gateway called the first release's queue damaged. | fixed |
| [440](bug-440-six-hundred-misses-its-limit.md) | The drill `six-hundred` sometimes misses its limit. | **open** |
| [460](bug-460-no-help-after-a-replay.md) | A new disk that replayed the relay chain asked nobody for help, and rebuilt every block by itself. | fixed |
| [500](bug-500-inherited-tip-without-a-quorum.md) | Without a quorum, a validator held back an inherited tip's proof. | fixed |
| [501](bug-501-too-late-to-join.md) | An absent validator could not join once the old ones were off. | fixed |
| [502](bug-502-a-crossing-waited-for-denials.md) | A block could not cross until the earlier epochs had denied it. | fixed |
| [503](bug-503-waits-across-two-changes.md) | On an overloaded host, blocks wait over 60 s across two changes of validators. | **open** |
| [504](bug-504-an-old-id-gets-no-answer.md) | After a change of validators, a wiped gateway could give no answer for an old id. | fixed |
| [520](bug-520-orphaned-by-a-twin.md) | A block was called orphaned because its parent's twin was final. | fixed |
| [521](bug-521-no-record-while-a-holder-is-paused.md) | A new disk was done without a saved block whose other holders were too slow to make its record. | fixed |
| [540](bug-540-two-half-hours.md) | A client could be told "saved" of a block with less than a day left. | fixed |
| [541](bug-541-a-stall-ends-the-wait.md) | A stall ended the wait of an order. | fixed |
| [542](bug-542-a-stall-that-is-run-through.md) | Validators that ran through a stall voted for its whole length before the votes from before it had lapsed. | fixed |
| [560](bug-560-a-thousand-short-of-cpu.md) | A thousand validators that are short of CPU fall behind under attack. | **open** |
| [600](bug-600-the-same-silent-peer.md) | A validator that was catching up waited ever longer for the same silent peer. | fixed |
| [601](bug-601-an-overwritten-vote.md) | A mended forger's next vote replaced the one that a bare quorum needed. | fixed |
| [620](bug-620-a-tiny-hand-in-waits.md) | On slow machines, a tiny block waited behind costly hand-ins. | fixed |
| [640](bug-640-a-forged-snapshot-panics.md) | A forged snapshot could stop a validator that was catching up. | fixed |
| [641](bug-641-lists-of-junk.md) | A producer and one liar could keep a new disk from being done for hours. | fixed |
| [660](bug-660-received-with-a-final-twin.md) | Just after a start, a gateway called a block `received` whose twin was final. | fixed |
| [720](bug-720-a-stall-of-over-a-day.md) | After a stall of over a day, a block could be included whose chunks were gone. | fixed |
| [740](bug-740-an-unwanted-mailbox.md) | A producer could give any chain a mailbox. | fixed |
| [741](bug-741-a-sudden-slowing-in-a-hurry.md) | The patience learned only from blocks that came in time, so quick liars kept it too short. | **open** |
| [742](bug-742-retirement-deleted-too-much.md) | A retiring validator deleted whatever else was in its folder. | fixed |
| [743](bug-743-no-stage-in-the-first-release.md) | After a carry-over, no old block had a status. | fixed |
| [744](bug-744-a-liar-hides-moves.md) | One liar could hide every move from a client. | fixed |
| [745](bug-745-liars-on-starved-hosts.md) | On hosts that are short of CPU, stalling leaders cost more. | **open** |
| [746](bug-746-a-cut-list-denies.md) | One chain's flood could push another chain's stored block off the lists that a new disk goes by. | fixed |
| [760](bug-760-change-status-after-moves.md) | `lattice change status` did not follow moves. | fixed |
| [761](bug-761-the-last-to-move.md) | An operator's commands lose the network once everybody has moved. | fixed |
| [762](bug-762-slow-backers.md) | The case `slow_backers` demanded what the protocol forbids. | fixed |
| [780](bug-780-the-long-tier.md) | The long tier has not passed as a whole. | **open** |
| [790](bug-790-a-day-of-26-hours.md) | The doctor passed a disk that was too small. | fixed |
| [810](bug-810-chunks-that-came-back.md) | Chunks that a start could not read never got a held record, so replacing disks lost their blocks. | fixed |
| [840](bug-840-a-lookup-ends-too-soon.md) | A validator crashed at its start, in the C library. | fixed |
| [850](bug-850-a-lost-refusal.md) | A refusal was lost if its socket could not take it at once. | fixed |
| [851](bug-851-a-queue-leaves-at-once.md) | After a spell of refusals, a queue of large blocks filled its producer's own link with copies. | **fixed in part** |
| [852](bug-852-uploads-outlive-their-use.md) | Uploads to added backers went on after their block was saved, and delayed the next. | fixed |
| [853](bug-853-an-outages-backlog.md) | The drill `second-crash` misses its limit of 10 s on recovery. | **open** |
| [860](bug-860-tiny-hand-ins-starve-others.md) | Tiny hand-ins starved every other one. | fixed |
| [861](bug-861-changes-behind-a-proxy.md) | A change of validators stumbled behind a proxy, or after a move. | fixed |
| [862](bug-862-evidence-holds-up-pruning.md) | After a punishment, the archive frees its space late. | fixed |
| [863](bug-863-a-backlog-that-stays.md) | In `cascade-heavy`, the backlog of a slow spell stays. | **fixed in part** |
| [880](bug-880-a-mover-chose-the-path.md) | A liar that moved chose the path that clients call. | **fixed in part** |
| [881](bug-881-machines-that-were-given.md) | A plan ignored machines that were given. | fixed |
| [882](bug-882-a-wrong-first-head.md) | A wrong first head was called an earlier transfer. | fixed |
| [900](bug-900-a-restored-chunk-left-unlisted.md) | A new disk could restore a listed chunk and leave it out of its own list. | fixed |
| [901](bug-901-spared-chains-were-not-fetched.md) | In a large network, a spared chain's block was not fetched until the costly chains' queue had reached it. | fixed |
| [902](bug-902-waits-for-large-blocks.md) | The first cure for thin links let four liars delay each large block of a queue again. | fixed |
| [903](bug-903-a-hold-without-an-end.md) | The second cure for thin links would have slowed a quick chain of large blocks for good. | fixed |
| [1001](bug-1001-a-backup-hid-the-queue.md) | A backup that was copied over a gateway's folder hid its queue. | fixed |
| [1002](bug-1002-queued-mail.md) | A gateway that returned after two days deleted the last copies of final messages. | fixed |
| [1003](bug-1003-foreign-mail.md) | A gateway did not keep the messages of another producer's block. | fixed |
| [1004](bug-1004-a-merge-destroyed-blocks.md) | The repair of an archive overwrote sound blocks. | fixed |
| [1005](bug-1005-lower-cap.md) | After a change had lowered the cap on bundles, larger final blocks were never repaired. | fixed |
| [1006](bug-1006-asleep-through-four-changes.md) | A gateway that slept through four changes never started. | fixed |
| [1007](bug-1007-imported-proof.md) | An import got 200 and threw its proof away. | fixed |
| [1008](bug-1008-given-up-while-unreadable.md) | Repair gave a stored block up while one file of a peer could not be read. | fixed |
| [1009](bug-1009-old-copy-asks-for-lists.md) | A validator on an old copy said 0 without a block that it had stored. | fixed |
| [1010](bug-1010-an-old-epoch-moves.md) | An old epoch was lost when its validators moved. | fixed |
| [1011](bug-1011-wrong-payee.md) | `sync` called a transfer final that was never made. | fixed |
| [1012](bug-1012-final-bundle-called-refused.md) | A bundle that is final is called refused or expired. | fixed |
| [1013](bug-1013-final-repeat-called-untaken.md) | In an outage, the repeat of a final block's post is called not taken. | fixed |
| [1014](bug-1014-an-archive-gave-up.md) | After a long stop, an archive denied blocks that it held. | fixed |
| [1015](bug-1015-an-upgrade-like-it.md) | `chain upgrade --from` exited with 0 although its order had lost. | fixed |
| [1016](bug-1016-a-revoked-key-comes-back.md) | A carry-over brought back a revoked producer's key. | fixed |
| [1017](bug-1017-stage-denies-old-block.md) | After a change, the stage of a final block is denied. | fixed |
| [1018](bug-1018-unread-mail.md) | The inbox and `receive` said that no message waits while payments did. | fixed |
| [1019](bug-1019-a-rejected-order-comes-back.md) | A rejected order took effect later. | fixed |
| [1020](bug-1020-sibling-of-a-final-block.md) | A distant gateway signed a sibling of a final block. | fixed |
| [1021](bug-1021-lost-approvals.md) | After 9 s without packets, chains stopped becoming final. | fixed |
| [1022](bug-1022-a-cut-of-time.md) | An order cut a block's time, and the chain stopped behind its queue. | fixed |
| [1023](bug-1023-a-cold-gateway.md) | A gateway without compiled rules signed a block that was too slow. | fixed |
| [1024](bug-1024-raised-mean.md) | A chain stayed stopped after its reservation was raised. | fixed |
| [1025](bug-1025-hung-worker.md) | One hung worker stopped a gateway without end. | fixed |
| [1026](bug-1026-backlog.md) | A backlog of payments stopped `receive` for good. | fixed |
| [1027](bug-1027-no-withdrawal.md) | `join` gave up and left its endorsement. | fixed |
| [1028](bug-1028-ports-in-use.md) | A plan gave out the ports of an epoch that still ran. | fixed |
| [1029](bug-1029-rejoin-without-records.md) | `init --rejoin` took a genesis on which no validator starts. | fixed |
| [1030](bug-1030-no-workers.md) | A validator that could check no block looked healthy. | fixed |
| [1031](bug-1031-a-folder-that-hangs.md) | Blocks waited for the folder of compiled code. | fixed |
| [1032](bug-1032-a-new-authority.md) | A running gateway never learned of a new authority. | fixed |
| [1033](bug-1033-bundle-as-order.md) | A worker read a producer's bundle as its next order. | fixed |
| [1140](bug-1140-unseal-drops-a-queue.md) | `change unseal` drops queued blocks. | fixed |
| [1141](bug-1141-stale-terms.md) | A carry-over lifts a suspension. | fixed |
| [1142](bug-1142-offenders-after-a-change.md) | Offenders are misnamed or forgotten after a change. | fixed |
| [1143](bug-1143-idle-tips-are-left-behind.md) | Retirement leaves an idle chain's proof behind. | fixed |
| [1144](bug-1144-a-lapsed-genesis.md) | A gateway waits for an epoch that lapsed. | fixed |
| [1150](bug-1150-a-drop-undoes-an-upgrade.md) | A dropped block undoes an upgrade. | fixed |
| [1151](bug-1151-a-dispute-on-trial.md) | A dispute vanishes when its block lapses. | **fixed in part** |
| [1152](bug-1152-a-fetch-for-every-view.md) | A validator that returns opens a fetch for every view that it missed. | fixed |
| [1160](bug-1160-dropped-mail.md) | A dropped block's envelope took the place of a final block's letters. | fixed |
| [1161](bug-1161-a-twins-children.md) | A twin's children were called orphans. | fixed |
| [1162](bug-1162-sync-without-a-proof.md) | `sync` could not pass a block that the archive held without a proof. | fixed |
| [1163](bug-1163-an-archived-twin.md) | An archive denied a bundle that it held under another id. | fixed |
| [1164](bug-1164-import-not-on-disk.md) | The repeat of an import got 200 while nothing was on disk. | fixed |
| [1165](bug-1165-the-same-body.md) | A repeat with another envelope was called expired. | fixed |
| [1166](bug-1166-silent-partner.md) | An idle partner that had never paid stayed `uncertain`. | fixed |
| [1167](bug-1167-backup-over-mailbox.md) | A backup replaced the chain's mailbox with an older one. | fixed |
| [1168](bug-1168-a-repeat-on-a-twin.md) | A repeat on a twin's old id was called untaken. | fixed |
| [1170](bug-1170-an-import-gave-up.md) | An import gave up bundles that validators had. | fixed |
| [1171](bug-1171-a-late-restore.md) | A late restore deleted queued blocks above the tip. | fixed |
| [1172](bug-1172-a-cut-like-it.md) | `chain limits --from` exited with 0 although its order lost. | fixed |
| [1173](bug-1173-join-after-an-install.md) | A `join` whose program was installed anew ended at a lapse. | fixed |
| [1174](bug-1174-a-token-in-a-refused-folder.md) | A refused start wrote its token. | fixed |
| [1175](bug-1175-an-import-lost-ancestors.md) | One damaged bundle made an import lose its ancestors. | fixed |
| [1176](bug-1176-a-restore-overwrote-a-block.md) | Restoring a backup overwrote a sound queued block. | fixed |
| [1177](bug-1177-a-restore-revived-a-token.md) | Restoring a backup brought back a replaced token. | fixed |
| [1180](bug-1180-a-false-twin.md) | A dropped block's child was called final. | fixed |
| [1181](bug-1181-an-import-kept-an-old-mailbox.md) | An import kept an older mailbox. | fixed |
| [1182](bug-1182-a-gap-in-a-crossing-queue.md) | A damaged file in a backup lost the queue above it. | fixed |
| [1183](bug-1183-an-import-skipped-letters.md) | An import skipped the letters of a chain called "import…". | fixed |
| [1184](bug-1184-an-import-lost-twins.md) | An import lost the old ids of twins. | fixed |
| [1185](bug-1185-a-move-in-a-private-mesh.md) | `lattice move` refused a move within a private mesh. | fixed |
| [1186](bug-1186-left-behind-by-id.md) | Servers still call a block final that a carry-over left behind. | fixed |
| [1190](bug-1190-no-repeats-under-overload.md) | Validators that woke late never repeated a lost approval. | fixed |
| [1200](bug-1200-damage-that-nobody-read.md) | An archive found damage only when a file was read. | fixed |
| [1220](bug-1220-idle-mailbox.md) | A chain ends if its gateway loses its disk after an idle day. | fixed |
| [1221](bug-1221-output-over-a-key.md) | A command's output could replace a key or a ledger. | fixed |
| [1222](bug-1222-letters-at-a-crossing.md) | A crossing deleted a final block whose letters were only in memory. | fixed |
| [1223](bug-1223-stored-in-an-earlier-epoch.md) | A new disk did not take up what an earlier epoch had stored. | fixed |
| [1240](bug-1240-gateway-signs-for-anybody.md) | By default a gateway signs for anybody behind a proxy, and any web page reads it. | fixed |
| [1260](bug-1260-stored-twice.md) | A new disk left a block that was stored twice out of its own list. | fixed |
| [1261](bug-1261-lists-that-were-cut.md) | A list of unrecorded chunks that was cut to its limit denied the stored blocks that it left out. | fixed |
| [1280](bug-1280-limits-of-a-slowed-chain.md) | `chain limits` called a good order incomplete. | fixed |
| [1281](bug-1281-a-discounted-time.md) | `chain check` gave a discounted time as the true one. | fixed |
| [1300](bug-1300-unreachable-successor.md) | A change completed although clients could not reach the new validators. | fixed |
| [1301](bug-1301-a-seal-drops-a-queue.md) | A seal dropped the queue of a gateway that still ran. | fixed |
| [1320](bug-1320-lax-backers.md) | Backers that ignore the pace break the 60 s. | fixed |
| [1321](bug-1321-too-little-link.md) | With a third of the link that the load needs, accepted blocks wait over 60 s. | **fixed in part** |
| [1340](bug-1340-proofs-that-were-left-behind.md) | The carried genesis took the old network's later blocks, and nobody heard of a rival link. | fixed |
| [1341](bug-1341-retired-keys.md) | Retired keys can prove a block that never was. | **fixed in part** |
| [1342](bug-1342-doubt-after-a-restart.md) | A short outage left a repeated post in doubt. | fixed |
| [1360](bug-1360-outbox-order.md) | The outbox read its files in the order of blocks. | fixed |
| [1361](bug-1361-damaged-letters.md) | Damage to sent letters was found only at a start. | fixed |
| [1362](bug-1362-busy-partner.md) | A busy partner kept `receive` from taking the payments of others. | fixed |
| [1363](bug-1363-half-proven-mail.md) | One lost message held back a block's letters to other chains. | fixed |
| [1400](bug-1400-a-sibling-under-a-new-key.md) | A gateway on a backup signs a sibling of a block that it stored under a new key. | fixed |
| [1401](bug-1401-a-full-queue-outlasts-the-minute.md) | The end of a full queue waits over a minute. | fixed |
| [1410](bug-1410-an-orphan-revived.md) | A change of validators made an orphan's bundle final. | fixed |
| [1411](bug-1411-a-live-backup.md) | A backup of a running gateway hid a block's letters. | fixed |
| [1412](bug-1412-a-mailbox-denied.md) | An idle chain's mailbox is denied just after a change. | fixed |
| [1413](bug-1413-an-idle-tip-denied.md) | A new disk denies an idle chain's newest block for a second. | fixed |
| [1500](bug-1500-an-unread-tip-expired.md) | An outage of reads deleted an idle tip's proof. | fixed |
| [1501](bug-1501-heirlooms-uncounted.md) | `chunks_missing` was 0 without the inherited proofs. | fixed |
| [1502](bug-1502-mailboxes-after-moves.md) | No mailbox was repaired once all validators had moved. | fixed |
| [1520](bug-1520-orphaned-then-final.md) | A gateway called a block orphaned, and then final. | fixed |
| [1521](bug-1521-a-twins-child.md) | A post on the old id of a live block got 409. | fixed |
| [1522](bug-1522-a-crossing-forgot-the-tip.md) | After a change of validators, the repeat of a final block was called not taken. | fixed |
| [1523](bug-1523-an-unfetched-partner.md) | `receive` said that no message waits, at a gateway that fetches none. | fixed |
| [1524](bug-1524-a-repeat-with-mail.md) | A body that was prepared and posted again got 409. | fixed |
| [1525](bug-1525-a-stale-inbox.md) | The inbox missed messages that were final. | fixed |
| [1526](bug-1526-a-final-repeat.md) | After a failover, the repeat of a final bundle got 409. | fixed |
| [1527](bug-1527-posts-held-up-a-crossing.md) | Posts kept a gateway from following a change of validators. | fixed |
| [1528](bug-1528-a-message-before-a-lost-one.md) | A kept message could not be taken after a change of validators. | fixed |
| [1529](bug-1529-too-old-and-revived.md) | A restart revived a block that was dropped as too old. | fixed |
| [1540](bug-1540-a-second-join.md) | A second `change join` deleted the running validator's genesis. | fixed |
| [1541](bug-1541-an-interrupted-import.md) | A gateway that was killed during an import never started again. | fixed |
| [1542](bug-1542-below-a-lone-proof.md) | An archive gave up the blocks below a lone proof. | fixed |
| [1543](bug-1543-an-import-forgot-old-ids.md) | An import left out the old ids of an earlier epoch's backup. | fixed |
| [1544](bug-1544-a-damaged-genesis.md) | A backup did not mend a gateway's genesis or owner. | fixed |
| [1545](bug-1545-a-bad-sector-in-an-archive.md) | An archive never fetched a block again that had a bad sector. | fixed |
| [1546](bug-1546-an-old-epoch-cannot-call.md) | An old epoch that cannot call the new one never retires. | fixed |
| [1547](bug-1547-a-foreign-backup.md) | Importing another chain's mail deleted untaken messages. | fixed |
| [1548](bug-1548-a-mailbox-of-a-retired-epoch.md) | `chunks_missing` never became 0 after an upgrade. | fixed |
| [1549](bug-1549-a-successor-that-nobody-finds.md) | A change completed although no client could find the new validators. | fixed |
| [1550](bug-1550-a-carried-tip-without-a-header.md) | A carried-over idle chain could make no block under rules with messages. | fixed |
| [1551](bug-1551-https-takes-a-serving-port.md) | A plan that turned HTTPS on took the running validator's port. | fixed |
| [1560](bug-1560-limits-twice.md) | A second `chain limits` on a slowed chain was called incomplete. | fixed |
| [1561](bug-1561-a-discounted-time-again.md) | `chain check` still printed a discounted time. | fixed |
| [1562](bug-1562-a-gateway-without-workers.md) | A gateway that could start no worker stayed ready. | fixed |
| [1563](bug-1563-a-removed-authority.md) | A removed authority stayed believed. | fixed |
| [1570](bug-1570-a-rejected-upgrade-dropped-a-queue.md) | A rejected `chain upgrade --from` dropped queued blocks. | fixed |
| [1571](bug-1571-a-block-freed-no-room.md) | After new limits, a block freed no room. | fixed |
| [1572](bug-1572-replaced-rules-came-back.md) | A replaced module came back after 16 blocks under the new one. | fixed |
| [1573](bug-1573-a-long-queue-after-a-change.md) | After a change of validators, an upgrade dropped the end of a long queue. | fixed |
| [1574](bug-1574-an-overrun-quota.md) | An owner overran its module quota. | fixed |
| [1575](bug-1575-a-named-start-floated.md) | A drop brought an upgrade before the block that its owner named. | fixed |
| [1576](bug-1576-an-urgent-upgrade-was-rejected.md) | An urgent upgrade to a large module was rejected. | fixed |
| [1580](bug-1580-final-bodies-orphaned.md) | After a failover, blocks whose bodies were final were called orphaned. | fixed |
| [1581](bug-1581-a-gap-and-the-rate.md) | The limit on the queue refused the lost block that it waited for. | fixed |
| [1582](bug-1582-another-networks-mail.md) | A backup of another network's mail was imported. | fixed |
| [1583](bug-1583-two-damaged-blocks.md) | With two damaged blocks in a row, a gateway signed a sibling of the first. | fixed |
| [1584](bug-1584-a-damaged-block-in-a-backup.md) | An import did not keep a damaged block's place. | fixed |
| [1585](bug-1585-heavy-blocks-and-the-burst.md) | Blocks above their chain's mean still waited over a minute. | fixed |
| [1586](bug-1586-prepare-by-new-rules.md) | A standby's `/prepare` refused a stored body that then became final. | fixed |
| [1587](bug-1587-another-envelope.md) | A post got 200 for the same body with other messages. | fixed |
| [1588](bug-1588-the-inbox-of-all.md) | With `--senders all`, the inbox left out a final message in an outage. | fixed |
| [1589](bug-1589-an-expired-twin.md) | Once a proof had expired, a post on the old id of the final tip got 409. | fixed |
| [1590](bug-1590-ready-without-mailboxes.md) | `/readyz` passed without the idle chains' mailboxes. | fixed |
| [1591](bug-1591-refusals-held-connections.md) | Refused reads held every connection of their address. | fixed |
| [1600](bug-1600-a-trial-holds-up-a-change.md) | A trial holds up a change of validators. | **fixed in part** |
| [1601](bug-1601-a-valid-block-lapses.md) | A valid block that overruns its time loses its place. | **fixed in part** |
| [1602](bug-1602-padded-votes.md) | A liar that pads its votes escapes punishment. | **fixed in part** |
| [1620](bug-1620-a-damaged-queued-block.md) | One damaged queued block kept a gateway from starting. | fixed |
| [1621](bug-1621-letters-in-the-archive.md) | An untaken message was lost although the sender's archive had it. | fixed |
| [1622](bug-1622-refused-by-new-rules.md) | A standby refused a bundle that then became final. | fixed |
| [1623](bug-1623-an-import-skipped-files.md) | An archive's import passed over files that it could not read. | fixed |
| [1624](bug-1624-a-damaged-letter.md) | A repeated import got 200 and left a damaged letter on disk. | fixed |
| [1625](bug-1625-holes-in-a-restore.md) | Five holes in the restoring of a gateway's backup. | fixed |
| [1626](bug-1626-a-slow-block-after-a-restart.md) | A restarted gateway built on a block that it had dropped as too slow. | fixed |
| [1627](bug-1627-a-slow-earlier-epoch.md) | A new disk gave up an earlier epoch's blocks after 15 s. | fixed |
| [1628](bug-1628-a-token-for-all.md) | A gateway accepted a token file that any user could read. | fixed |
| [1629](bug-1629-trials-wait-for-each-other.md) | A chain's trial waited for another chain's. | **fixed in part** |
| [1630](bug-1630-a-deep-cut.md) | After a deep cut of the bundles, the blocks that it spares wait for minutes. | fixed |
| [1640](bug-1640-an-old-orphan.md) | A liar could have an earlier epoch's orphan called `received`. | fixed |
| [1641](bug-1641-status-in-an-outage.md) | `lattice status` printed an age from before its wait, and a gateway advised a risk. | fixed |
| [1642](bug-1642-a-flood-of-posts.md) | Nothing limited the rate of posts. | **fixed in part** |
| [1644](bug-1644-a-saved-mesh-address.md) | `change status --save` wrote a mover's loopback address. | fixed |
| [1645](bug-1645-a-lapse-undoes-edits.md) | A lapse undid the edits of a configuration. | fixed |
| [1646](bug-1646-a-plan-for-a-closed-epoch.md) | `ceremony plan --follows` took a closed epoch. | fixed |
| [1647](bug-1647-the-doctors-compiler.md) | The doctor judged the compiler by its own process. | fixed |
| [1648](bug-1648-signals-with-edited-urls.md) | Signals carried the URLs of an edited genesis. | fixed |
| [1649](bug-1649-a-leavers-endorsement.md) | A leaver's `join` failed and left its endorsement. | fixed |
| [1660](bug-1660-a-pending-block-without-room.md) | Repair said 0 without a pending block that had found no room. | fixed |
| [1661](bug-1661-a-chunk-without-chains.md) | A network without chains had a chunk to restore. | fixed |
| [1662](bug-1662-help-without-end.md) | One liar could keep 50 Mbit/s of every validator busy for good. | fixed |
| [1664](bug-1664-no-thread-left.md) | A validator ended if its host could start no thread. | fixed |
| [1665](bug-1665-down-at-retirement.md) | A validator that was down at retirement never ended. | **fixed in part** |
| [1666](bug-1666-repair-yields-to-checks.md) | Under overload, the repair of a saved block waits up to 55 s longer. | **open** |
| [1667](bug-1667-repair-on-a-thin-link.md) | On a thin link, repair gave up on chunks that were on their way. | fixed |
| [1668](bug-1668-a-trial-without-chunks.md) | New disks in turn could leave a trial without chunks. | fixed |
| [1680](bug-1680-a-fast-chain-never-catches-up.md) | After an outage, a fast chain that is far from its backers never catches up. | fixed |
| [1700](bug-1700-a-watch-ends-at-a-change.md) | `lattice watch` exited with 1 when the validators changed. | fixed |
| [1701](bug-1701-a-doctor-under-faults.md) | The doctor passed failing reads and stopped workers, and hung on a stalled disk. | fixed |
| [1702](bug-1702-one-key-in-two-files.md) | `join` founded a validator again with another file of the same key. | fixed |
| [1703](bug-1703-a-join-finds-its-own-port.md) | Just after a kill, `join` found its own port in use. | fixed |
| [1704](bug-1704-a-message-in-flight.md) | `change withdraw` and `move` exited with 0 while an earlier message could still undo them. | fixed |
| [1705](bug-1705-an-owner-holds-up-the-signing.md) | One owner's repeated orders hold up `change sign`. | fixed |
| [1720](bug-1720-a-drill-switched-off-too-soon.md) | A drill blamed honest validators when an epoch retired. | fixed |
| [1721](bug-1721-memory-that-seemed-to-leak.md) | A calm validator's memory kept growing. | fixed |
| [1722](bug-1722-a-stamp-outside-the-root.md) | The state's root leaves out a field that a rule reads. | fixed |
| [1740](bug-1740-remembered-moves.md) | A gateway's remembered moves overrode a current genesis. | fixed |
| [1741](bug-1741-old-moves-replayed.md) | A liar's replay of old moves sent a gateway to dead addresses. | fixed |
| [1742](bug-1742-moves-after-a-restore.md) | A restored gateway called the validators before it recalled their moves. | fixed |
| [1743](bug-1743-moves-after-a-crossing.md) | A gateway that had crossed did not ask the old validators for moves. | fixed |
| [1790](bug-1790-posts-behind-a-distant-quorum.md) | A quick producer falls behind a distant quorum. | **open** |
| [1800](bug-1800-a-change-set-relay-time-back.md) | A change of validators set relay time back, and chains with messages stopped. | fixed |
| [1801](bug-1801-heirlooms-were-never-checked.md) | A running validator never checked its inherited proofs. | fixed |
| [1802](bug-1802-no-mailbox-while-a-chain-is-away.md) | No mailbox was kept while any chain was away. | fixed |
| [1803](bug-1803-no-receipt.md) | An epoch without its receipt never retired. | fixed |
| [1820](bug-1820-payments-and-authorities.md) | `lattice-payments` ignored `LATTICE_CA_FILE`. | fixed |
| [1821](bug-1821-twins-with-other-heads.md) | After an upgrade and a change of validators, a final bundle was called orphaned. | fixed |
| [1822](bug-1822-twins-with-envelopes.md) | After the upgrade that turns messages on, final bodies were called refused. | fixed |
| [1823](bug-1823-a-stale-outbox.md) | The outbox missed messages that were final when it was asked. | fixed |
| [1824](bug-1824-a-restart-forgot-the-burst.md) | A restarted gateway forgot that its burst was spent. | fixed |
| [1825](bug-1825-twins-with-other-parts.md) | A final bundle was called refused if its head depends on its parts. | fixed |
| [1826](bug-1826-a-receipt-had-many-spellings.md) | A receipt passed with added members in its proof. | fixed |
| [1827](bug-1827-a-twin-during-a-post.md) | A post got 409 if its bundle became final behind a twin meanwhile. | fixed |
| [1828](bug-1828-expired-behind-a-twin.md) | In a later epoch, blocks behind a twin were called expired at once. | fixed |
| [1829](bug-1829-a-lapsed-block-was-rebuilt.md) | A restarted gateway took up a lapsed block, and refused its replacement. | fixed |
| [1840](bug-1840-an-alerts-advice.md) | An alert advised the copy that destroys an archive's blocks. | fixed |
| [1841](bug-1841-a-late-archive-disk.md) | A gateway whose archive's disk was mounted late archived nothing. | fixed |
| [1843](bug-1843-a-bundle-taken-for-a-ledger.md) | `fetch --out` took its own bundle for a ledger. | fixed |
| [1844](bug-1844-a-cut-of-memory-stopped-the-seal.md) | One owner's scheduled cut of memory kept `change seal` from ending. | fixed |
| [1845](bug-1845-a-repeated-accept.md) | A repeated `change accept` ignored other options. | fixed |
| [1846](bug-1846-an-inner-archive.md) | A backup did not mend an archive inside the data directory. | fixed |
| [1847](bug-1847-changed-digits.md) | A backup mended no changed digit in a genesis, an owner or the twins. | fixed |
| [1850](bug-1850-no-line-after-a-crossing.md) | After a change of validators, two lost files let a sibling in. | fixed |
| [1851](bug-1851-past-a-deadline.md) | A standby's `/prepare` refused a stored body whose deadline had passed. | fixed |
| [1852](bug-1852-a-lost-block-after-an-upgrade.md) | After an upgrade, a lost block could not be posted again. | fixed |
| [1853](bug-1853-stored-behind-a-twin.md) | A standby refused the second of two stored blocks. | fixed |
| [1854](bug-1854-two-takes-at-once.md) | A waiting post got 200 for a twin that took other messages. | fixed |
| [1855](bug-1855-an-undecided-parent.md) | `/prepare` called an undecided parent expired. | fixed |
| [1856](bug-1856-a-forgotten-wish.md) | After a restart, a second envelope gets 409 where it got 200. | fixed |
| [1857](bug-1857-a-new-chain-waits.md) | A chain that was registered after a change waits for the old validators. | fixed |
| [1858](bug-1858-an-overdrawn-burst.md) | Heavy blocks of a slow chain waited over a minute. | fixed |
| [1859](bug-1859-a-standby-with-a-full-disk.md) | A standby with a full disk called a stored block untaken. | fixed |
| [1860](bug-1860-an-archive-in-a-mount-point.md) | A gateway began a new archive in the mount point of an absent disk. | fixed |
| [1861](bug-1861-an-import-in-an-outage.md) | A true backup of `mail` was left out if the start met an outage. | fixed |
| [1862](bug-1862-messages-of-an-imported-archive.md) | The messages of an imported archive were called lost until a second restart. | fixed |
| [1863](bug-1863-messages-behind-a-gap.md) | A long gap in the archive hid the untaken messages before it. | fixed |
| [1864](bug-1864-lost-before-it-looked.md) | The outbox called messages lost before it had looked in the archive. | fixed |
| [1865](bug-1865-a-backup-of-a-later-epoch.md) | A gateway imported a later epoch's backup, and then called its own data another's. | fixed |
| [1866](bug-1866-messages-below-the-tip.md) | A standby's outbox missed the messages of blocks below the tip. | fixed |
| [1867](bug-1867-silent-left-addresses.md) | Silent left addresses kept a command in a closed epoch. | fixed |
| [1870](bug-1870-a-shared-ledger.md) | `--out` destroyed a ledger that its group may read. | fixed |
| [1871](bug-1871-a-distant-cut.md) | A cut of the bundles with a distant `--from` stalled the blocks before it. | fixed |
| [1872](bug-1872-a-gateway-without-threads.md) | A gateway whose host had no thread ended at a change of validators. | fixed |
| [1873](bug-1873-a-short-trial-got-no-worker.md) | A short trial got its seat beside a long one, but almost no worker. | fixed |
| [1880](bug-1880-a-rebuild-asked-old-validators.md) | A starting gateway asked the old validators about its present blocks. | fixed |
| [1881](bug-1881-an-ended-twin-ignored-wishes.md) | A repeat got 200 for a twin with another `take`. | fixed |
| [1882](bug-1882-a-rival-like-an-envelope.md) | On a chain without mail, a rival that looks like an envelope gets `wrong-mail`. | fixed |
| [1883](bug-1883-an-emptied-inner-archive.md) | A backup without its inner archive's files is never done. | fixed |
| [1884](bug-1884-an-inner-archives-owner.md) | A backup does not mend an inner archive's owner. | fixed |
| [1885](bug-1885-an-orphan-with-the-winners-body.md) | An orphan was called expired if the winning line had its body. | fixed |
| [1886](bug-1886-an-archive-and-a-first-id.md) | An archive calls a final id dropped. | fixed |
| [1890](bug-1890-a-kept-mean.md) | A mean bundle that was kept for a cut held back a later raise. | fixed |
| [1891](bug-1891-a-failed-import-counted.md) | A message was called lost after an archive's import had failed. | fixed |
| [1892](bug-1892-other-mount-points.md) | A gateway still began an archive in a mount point. | fixed |
| [1893](bug-1893-a-genesis-only-in-memory.md) | A restored gateway forgets the later epoch. | fixed |
| [1900](bug-1900-a-registration-in-force-called-rejected.md) | A registration that had taken effect was called rejected. | fixed |
| [1901](bug-1901-modules-above-a-cut-quota.md) | `join` endorsed a plan whose room for modules was too small. | fixed |
| [1920](bug-1920-each-post-waited.md) | In a long outage, each post in doubt waited 20 s. | fixed |
| [1921](bug-1921-refused-in-an-outage.md) | In an outage, a queued rival refused a body that might be final. | fixed |
| [1922](bug-1922-a-passing-failure-to-compile.md) | A passing failure to compile was believed for ten minutes. | fixed |
| [1923](bug-1923-an-impossible-stand-in.md) | A test of orders failed now and then under load. | fixed |
| [1924](bug-1924-a-half-spread-block.md) | A half-spread block holds up a gateway that has lost it. | **open** |
| [1925](bug-1925-a-first-id-comes-back.md) | A block that got its first id back stood for its dropped twin. | fixed |
| [1940](bug-1940-a-validators-old-moves.md) | A validator's file of moves overrode a current genesis. | fixed |
| [1941](bug-1941-an-import-mends-too-little.md) | An import did not mend files that were no text or could not be read. | fixed |
| [1942](bug-1942-damaged-twins.md) | A damaged list of twins stopped a gateway's start. | fixed |
| [1943](bug-1943-a-backups-damaged-owner.md) | A damaged owner or genesis in a backup blocked the whole import. | fixed |
| [1944](bug-1944-a-closed-epoch-is-never-ready.md) | A closed epoch's validator never passed `/readyz`. | fixed |
| [1945](bug-1945-no-alert-for-slow-chains.md) | No alert saw the waits of chains with slow checks. | fixed |
| [1946](bug-1946-alerts-missed-losses.md) | The alerts on damage and repair left some data out. | fixed |
| [1947](bug-1947-an-absent-archive-denies.md) | While an archive's disk was away, its old blocks got 410. | fixed |
| [1960](bug-1960-a-removed-mailbox.md) | A removed mailbox went unnoticed for up to an hour. | fixed |
| [1961](bug-1961-unread-heirlooms.md) | Inherited proofs that a start could not read were forgotten. | fixed |
| [1962](bug-1962-lost-by-peers-alone.md) | A proof counted as lost while the old validators had it. | fixed |
| [1963](bug-1963-a-restart-made-a-new-disk-ready.md) | A restart made a new disk ready without its mailboxes. | fixed |
| [1964](bug-1964-a-slowed-chains-strays.md) | A gateway took up only part of a slowed chain's strays. | fixed |
| [1965](bug-1965-a-block-fetched-for-ever.md) | A validator far behind read and dropped one relay block without end. | fixed |
| [1966](bug-1966-small-files-reached-a-late-disk.md) | A validator's small files reached a disk that was mounted late. | fixed |
| [1980](bug-1980-making-room-was-charged-as-a-module.md) | The order that makes room for a module was charged like a new module. | fixed |
| [1981](bug-1981-cascade-heavy-recovers-later.md) | `cascade-heavy` recovers later than on 17f47d9e. | **open** |
| [2000](bug-2000-a-cut-that-was-called-off.md) | A distant cut that was called off left its mean bundle. | fixed |
| [2001](bug-2001-a-raise-forgot-a-chosen-mean.md) | A raise of the bundles forgot a mean that the registrar chose. | fixed |
| [2002](bug-2002-a-waiting-cut-and-a-plan.md) | `join` endorsed a plan that only a waiting cut would have made fit. | fixed |
| [2020](bug-2020-refused-for-a-queued-rival.md) | A body got `wrong-parent` for a rival that was only queued, and became final. | fixed |
| [2021](bug-2021-a-twins-proof-and-a-losers-bundle.md) | `/letters` joined a twin's proof with the loser's bundle. | fixed |
| [2022](bug-2022-a-repeats-stage-in-an-outage.md) | In an outage, a repeat got 200 with a stage that was out of date. | fixed |
| [2023](bug-2023-an-old-count-of-taken-messages.md) | After a restart, an earlier parent's inbox counted too few messages. | fixed |
| [2024](bug-2024-two-verifiers-and-an-edited-genesis.md) | The two verifiers disagreed on edited genesis files. | fixed |
| [2040](bug-2040-one-damaged-letter.md) | One damaged file made the outbox call all later messages lost. | fixed |
| [2041](bug-2041-implied-mail-after-an-import.md) | After an import, messages in proofless blocks were called lost. | fixed |
| [2042](bug-2042-mail-of-an-unfinished-restore.md) | A message was called lost while its backup was still to be read. | fixed |
| [2043](bug-2043-lost-while-still-in-the-queue.md) | Just after a start, the outbox called messages lost that were in its own queue. | fixed |
| [2044](bug-2044-mailboxes-of-one-name.md) | A restore left out the newer mailbox of version 2. | fixed |
| [2045](bug-2045-a-limit-during-a-seal.md) | A limit that was ordered during a seal was undone. | fixed |
| [2046](bug-2046-an-upgrade-during-a-seal.md) | An owner could undo a cut of memory during a seal. | fixed |
| [2047](bug-2047-an-owners-order-lifts-a-suspension.md) | An owner's order made a carry-over lift a suspension. | fixed |
| [2048](bug-2048-a-silent-witness-of-a-letter.md) | One paused validator held the outbox up for 90 s. | fixed |
| [2060](bug-2060-letters-that-come-back.md) | A read while the disk was away lost letters until a restart. | fixed |
| [2061](bug-2061-an-old-wish.md) | On a backup, a post got 200 for a block with another `take`. | fixed |
| [2062](bug-2062-a-failed-read-strands-messages.md) | One failed read made the outbox pass over sound messages. | fixed |
| [2063](bug-2063-an-empty-import.md) | Messages were called lost while the backup was not mounted. | fixed |
| [2064](bug-2064-stored-on-the-parents-twin.md) | A body that was stored on its parent's twin still got `wrong-parent`. | fixed |
| [2070](bug-2070-a-hidden-raise.md) | A cut of memory that was called off during a seal came back. | fixed |
| [2071](bug-2071-an-upgrade-and-an-unseal.md) | `unseal` gave an owner's upgrade more memory than its allowance. | fixed |
| [2072](bug-2072-a-stuck-bundle-size.md) | `unseal` left the next blocks cut, which dropped a queued one. | fixed |
| [2073](bug-2073-a-cut-brought-forward.md) | A cut that is brought forward during a seal waits again. | fixed |
| [2074](bug-2074-an-archive-that-is-still-restored.md) | A restored archive gives 410 for blocks that it later serves. | fixed |
| [2075](bug-2075-a-stored-block-behind-an-old-silence.md) | A new disk waits for validators that never had its chain. | fixed |
| [2080](bug-2080-a-large-module-kept-out.md) | One owner's small upgrades kept another's large module out. | fixed |
| [2081](bug-2081-a-read-of-an-absent-archive.md) | A read while the archive's disk was away made blocks count as lost. | fixed |
| [2082](bug-2082-a-mailbox-after-a-pause.md) | After a long pause, a missing mailbox was not counted. | fixed |
| [2090](bug-2090-a-letter-for-two.md) | A file of letters that came back was deleted too early. | fixed |
| [2091](bug-2091-a-kept-mean-after-two-cuts.md) | After two cuts, a kept mean held back a raise again. | fixed |
| [2092](bug-2092-a-chosen-mean-fell.md) | Calling off a cut lowered a chosen mean. | fixed |
| [2093](bug-2093-rivals-hold-the-room.md) | Rivals that wait for their refusal hold the room for uploads. | fixed |
| [2095](bug-2095-a-cut-below-mail.md) | A cut below the least limits for mail stops a chain, despite a raise. | fixed |
| [2100](bug-2100-the-outbox-and-stranded-messages.md) | The outbox gave 410 at a stranded message, and hid the later ones. | fixed |
| [2101](bug-2101-a-rejection-that-was-read-late.md) | A command believed a stale rejection that it read late. | fixed |
| [2120](bug-2120-a-restore-without-marks.md) | A restored archive called its proofless blocks expired. | fixed |
| [2121](bug-2121-line-rewritten-in-place.md) | A start could destroy the ids of a queue's lost blocks. | fixed |
| [2122](bug-2122-a-stale-heirloom.md) | An older proof passed for that of an idle chain's tip. | fixed |
| [2140](bug-2140-two-stalls-at-a-change.md) | Two tests stalled around a change of validators. | **fixed in part** |
| [2141](bug-2141-one-benchmark.md) | One disturbed benchmark scaled down a second of runs. | fixed |
| [2142](bug-2142-a-paused-gateway-without-threads.md) | A gateway ended after a pause if its host could start no thread. | fixed |
| [2160](bug-2160-scaled-runs-draw-anew.md) | The test of scaled bundles compared two different draws. | fixed |
| [2180](bug-2180-a-shorter-queue.md) | A gateway queues fewer blocks than was promised. | **open** |
| [2181](bug-2181-a-damaged-blocks-place.md) | A post can take the place of a damaged queued block. | fixed |
| [2182](bug-2182-an-idle-chains-upgrade.md) | An idle chain's upgrade can wait without end. | **fixed in part** |
| [2183](bug-2183-a-short-deep-overload.md) | In a short, deep overload a chain gets under half the mean service. | **open** |
| [2184](bug-2184-a-restart-of-mended-disks.md) | A restart of mended disks holds posts up for 38 s. | fixed |
| [2300](bug-2300-a-fetched-proof-was-refused.md) | `lattice verify` refused what `lattice fetch --proof` had just written. | fixed |
| [2301](bug-2301-a-silent-leader-after-a-long-stall.md) | After a long stall, a silent leader costs a whole long deadline. | **open** |
| [2320](bug-2320-a-final-body-with-another-head.md) | A final body got `wrong-parent` for naming another head. | fixed |
| [2321](bug-2321-a-failed-id-freed-its-body.md) | A parent that had failed under one id made its children lost. | fixed |
| [2322](bug-2322-submit-could-not-be-repeated.md) | `lattice submit` could not be repeated safely. | fixed |
| [2323](bug-2323-lost-after-an-undone-upgrade.md) | A final body could be called lost after an upgrade to mail was undone. | fixed |
| [2324](bug-2324-a-chain-called-events.md) | A chain called `events` finalized nothing. | fixed |
| [2380](bug-2380-one-proxy-for-all.md) | One proxy counts as all validators. | fixed |
| [2381](bug-2381-all-restored.md) | Restoring all backups forks the chains silently. | **fixed in part** |
| [2440](bug-2440-a-force-gave-up-all-lists.md) | A force of one number let a sibling in at a later one. | fixed |
| [2500](bug-2500-a-quick-final-expires.md) | A block that was final by its quick proof is later called expired. | fixed |
| [2520](bug-2520-one-bundle-had-two-lines.md) | One bundle had two lines, so it was called lost and became final twice. | fixed |
| [2521](bug-2521-a-guessed-line-was-passed-on.md) | A guessed line was passed on, so a standby called a final body lost. | fixed |
| [2540](bug-2540-unsigned-refusals.md) | One proxy has a gateway drop sound blocks. | fixed |
| [2541](bug-2541-forged-offences.md) | Retired keys forge an offence. | fixed |
| [2560](bug-2560-a-message-on-one-disk.md) | A final message came to rest on one disk, or on none. | fixed |
| [2561](bug-2561-a-wiped-intent.md) | Wiped validators could help to replace a settled block. | fixed |
| [2580](bug-2580-an-overtaken-queue-at-a-handover.md) | A queue that two orders had overtaken lost blocks on its way to version 4. | fixed |
| [2581](bug-2581-a-borrower-had-no-spare.md) | A chain that had borrowed never had a spare token at its backers. | fixed |
| [2582](bug-2582-floors-rode-free.md) | Loans exceeded the genesis's blocks a second. | fixed |
| [2583](bug-2583-a-pool-that-overran.md) | Lent blocks that overran were pending for 74 s. | fixed |
| [2600](bug-2600-a-withdrawn-report.md) | A withdrawn report lets a revival revert a final block. | fixed |
| [2601](bug-2601-a-second-successor.md) | A closed epoch gets a second successor from backups. | fixed |
| [2602](bug-2602-a-revival-keeps-hearsay.md) | A revival keeps an offence that retired keys forged. | fixed |
| [2603](bug-2603-a-revival-forgets-the-epoch-before.md) | A revived epoch calls blocks expired that an earlier one still serves. | fixed |
| [2640](bug-2640-a-revival-forgot-the-epoch-before.md) | A revival forgets the epoch before the one that it revives. | fixed |
| [2641](bug-2641-lost-disks-deny-a-stored-block.md) | After a revival, validators with lost disks deny a stored block. | fixed |
| [2642](bug-2642-a-restart-lost-the-links.md) | A restarted gateway gives proofs without their links. | fixed |
| [2643](bug-2643-a-tip-behind-a-quick-proof.md) | A gateway's tip falls behind a quick proof that it has told of. | fixed |
| [2644](bug-2644-no-record-of-a-stored-block.md) | After a revival, the proof of a stored block gets "no record". | fixed |
| [2645](bug-2645-a-final-block-with-an-old-timeline.md) | A block with a quick proof is called final beside an older timeline. | fixed |
| [2680](bug-2680-descendants-of-a-lost-block.md) | The grandchild of a lost block did not end on an idle chain. | fixed |
| [2681](bug-2681-junk-as-a-sign-of-life.md) | Junk on a dead connection ended a restarted validator. | fixed |
| [2800](bug-2800-a-full-disk-hid-a-lost-block.md) | A full disk hid a lost block from `/readyz`. | fixed |
| [2801](bug-2801-an-ack-for-each-pair.md) | Founders who came one by one wrote a file for each pair. | fixed |
| [2820](bug-2820-given-up-beside-an-import.md) | An archive gave a block up beside the import that proved it. | fixed |
| [2821](bug-2821-a-busy-backers-time.md) | A gateway ignored how long a busy backer asked to be left alone. | fixed |
| [2840](bug-2840-two-hiccups-stop-quick-proofs.md) | Two hiccups of 50 ms stop an idle validator's quick votes for 10 s. | fixed |
| [2841](bug-2841-final-beside-a-pending-timeline.md) | The library calls a block final beside a timeline without approvals. | fixed |
| [2842](bug-2842-a-turn-that-does-not-fit.md) | One wish to leave stopped all turns of a full network. | fixed |
| [2843](bug-2843-a-dismissal-ripens-unanswered.md) | A dismissal ripened while nobody could answer it. | fixed |
| [2844](bug-2844-an-outbox-behind-a-quick-proof.md) | An outbox misses a block that its gateway has just called final. | fixed |
| [2845](bug-2845-closed-epochs-on-a-new-disk.md) | Replacing disks by the guide could lose a closed epoch's bundles. | fixed |
| [2846](bug-2846-a-quick-proof-without-its-closing.md) | A client's quick proof can lack its epoch's closing. | fixed |
| [2847](bug-2847-a-revival-made-the-service-delete-an-epoch.md) | After a revival, the service deleted an epoch that still had to serve. | fixed |
| [2848](bug-2848-a-lost-home-after-a-revival.md) | After a turn and a revival, a restored home did not find the network. | fixed |
| [2849](bug-2849-a-closed-epoch-after-a-revival.md) | After a revival, a closed epoch could stop serving, and kept `chunks_missing` above 0. | fixed |
| [2870](bug-2870-a-whole-archive-gave-410.md) | A gateway whose archive was whole gave a follower 410. | fixed |
| [2871](bug-2871-terms-behind-a-newer-tip.md) | A chain's terms could begin at its final block. | fixed |
| [2872](bug-2872-no-backers-from-one-draw.md) | A read could name no backers while a third of the validators answered. | fixed |
| [2873](bug-2873-a-lock-that-a-child-still-held.md) | A gateway refused its own folder while a lock was about to end. | fixed |
| [2900](bug-2900-hosts-read-the-relay-chain-slowly.md) | Some hosts of a drill ended 20 to 40 s after the others. | fixed |
| [2901](bug-2901-fast-chains-fall-behind-on-full-machines.md) | On full machines, chains with four blocks a second fall behind. | fixed |
| [2940](bug-2940-a-flood-began-a-shortage.md) | A flood of false disputes began a shortage on machines that had room. | fixed |
| [2960](bug-2960-a-revival-that-never-agrees.md) | Revivers could refuse every choice, even their own. | fixed |
| [2980](bug-2980-a-refused-post-was-offered-again.md) | After a power cut, a gateway offered a block whose post it had called lost. | fixed |
| [2981](bug-2981-a-pairing-held-too-much-memory.md) | One pairing held more memory than a run had reserved. | fixed |
| [2982](bug-2982-a-page-held-up-the-archive.md) | One page of history with bundles could hold up every read of an archive. | fixed |
| [2983](bug-2983-the-ethereum-module-is-not-reproducible.md) | The Ethereum module is rebuilt differently in another folder. | **open** |
| [3000](bug-3000-an-inbox-waits-for-a-strangers-trial.md) | After a change of validators, an inbox waited for another chain's trial. | fixed |
| [3030](bug-3030-a-doomed-block-keeps-its-place.md) | After a change and a revival, a block that validators refuse keeps its place. | fixed |
| [3031](bug-3031-a-queue-behind-a-twin.md) | A failover can drop queued blocks of a chain with messages. | fixed |
| [3032](bug-3032-a-lost-bundle-gets-410.md) | A bundle that a revival has lost gets 410 within its day. | fixed |
| [4001](bug-4001-a-wrong-key-empties-the-queue.md) | One start with a wrong key deletes the queue. | fixed |
| [4002](bug-4002-a-200-rests-on-one-disk.md) | A block that got 200 is lost with one disk. | fixed |
| [4003](bug-4003-an-outage-drops-a-timed-block.md) | An outage drops a block that reads the time, and its descendants. | fixed |
| [4004](bug-4004-a-late-revival-drops-a-queued-taker.md) | A revival after over a day drops queued blocks that take a message. | fixed |
| [4005](bug-4005-a-dropped-parent-that-was-final.md) | A migrated gateway dropped queued blocks whose parent was final. | fixed |
| [4006](bug-4006-a-measured-block-lapses.md) | A sound block lapses, because its gateway measured too short a time. | fixed |
| [4007](bug-4007-another-envelope-under-an-id.md) | A standby keeps another envelope under a block's id. | fixed |
| [4008](bug-4008-a-distant-follower-falls-behind.md) | A distant follower fell behind, and lost blocks for good. | fixed |
| [4009](bug-4009-a-busy-chains-rules.md) | A follower of a busy chain never got its rules. | fixed |
| [4010](bug-4010-an-archive-with-a-short-path.md) | With `--archive archive`, an import never ended and left out rules. | fixed |
| [4011](bug-4011-the-filler-and-an-import-race.md) | The filler gave a block up just after an import had brought it. | fixed |
| [4012](bug-4012-a-bad-file-at-the-source.md) | One unreadable file at the source ended a follower's copy. | fixed |
| [4013](bug-4013-a-follower-that-was-down-for-a-day.md) | A follower that was down for a day lacks those blocks. | **open** |
| [4014](bug-4014-nothing-repaired-a-revived-epochs-chunks.md) | Nothing repaired the chunks and proofs from before a revival. | fixed |
| [4015](bug-4015-a-repeated-join-founded-a-fenced-validator.md) | A repeated `migrate join` founded a fenced validator. | fixed |
| [4016](bug-4016-prove-missed-a-final-block.md) | `migrate prove` missed a block that the gateway had called final. | fixed |
| [4017](bug-4017-exported-proofs-verified-nowhere.md) | After a change of validators, `migrate export` wrote proofs that nothing verified. | fixed |
| [4018](bug-4018-export-after-a-power-cut.md) | After a power cut, `migrate export` left out the last final blocks in silence. | fixed |
| [4019](bug-4019-a-revival-frees-a-saved-blocks-place.md) | A revival gives a saved block's place to a sibling. | fixed |
| [4020](bug-4020-stored-blocks-are-not-listed-after-a-revival.md) | After a revival, a gateway on an empty disk signs siblings of stored blocks. | fixed |
| [4021](bug-4021-moves-hid-a-revived-epochs-bundles.md) | Once all validators had moved, bundles from before a revival got 503. | fixed |
| [4022](bug-4022-an-older-tip.md) | Other servers gave an older tip after `wait=final`. | fixed |
| [4023](bug-4023-an-inbox-behind-a-quick-proof.md) | An inbox missed the message of a block that `submit` called final. | fixed |
| [4024](bug-4024-an-archive-denies-rules.md) | An archive denied the rules of a block that it had just called final. | fixed |
| [4025](bug-4025-410-for-blocks-that-it-holds.md) | An archive gave 410 for blocks that it held. | fixed |
| [4026](bug-4026-410-while-copying.md) | A follower gave 410 for blocks that it was still copying. | fixed |
| [4027](bug-4027-a-revived-validator-denied-young-blocks.md) | A revived validator gave 410 for young final and stored blocks. | fixed |
| [4028](bug-4028-prepare-ignores-the-archive.md) | A repeated `/prepare` gets 410 from a gateway whose archive has the bundle. | fixed |
| [4029](bug-4029-own-final-blocks-expire.md) | A gateway that was away calls its own final blocks `expired`. | fixed |
| [4030](bug-4030-final-blocks-were-received-after-a-migration.md) | After a migration, validators called final blocks `received`. | fixed |
| [4031](bug-4031-a-false-wrong-head.md) | `wrong-head` is said of a body that is nowhere. | fixed |
| [4032](bug-4032-trust-epoch-null.md) | `trustEpoch: null` trusted every retired epoch. | fixed |
| [4033](bug-4033-ready-with-a-dead-disk.md) | A validator with a dead disk stayed ready. | fixed |
| [4034](bug-4034-one-cause-hides-another.md) | On a full disk, a gateway's `/readyz` hides a lost block. | fixed |
| [4035](bug-4035-full-disks-are-not-named.md) | A team is not told that the validators' disks are full. | fixed |
| [4036](bug-4036-other-rules-for-a-hash.md) | `rules?hash=` gave another module with 200. | fixed |
| [4037](bug-4037-a-removed-sender.md) | Blocks still take the letters of a chain that was removed from `--senders`. | fixed |
| [4038](bug-4038-a-migrated-queue-was-not-listed.md) | `gateway queue` did not see a migrated queue. | fixed |
| [4039](bug-4039-a-migration-lost-the-token.md) | `migrate gateway` lost the token. | fixed |
| [4040](bug-4040-two-commands-misled-after-a-revival.md) | Two commands misled after a revival. | fixed |
| [4041](bug-4041-the-explorers-false-words.md) | The explorer blamed an ancestor for a lapse, and counted old blocks in a stall. | fixed |
| [4042](bug-4042-no-answer-after-a-half-close.md) | A client that shut its sending side after a post's body got no answer. | fixed |
| [4043](bug-4043-a-post-signed-without-end.md) | A gateway signs one block without end, and eats all memory. | fixed |
| [4044](bug-4044-readers-deadlock-an-archive.md) | Readers of history deadlocked an archive, which stayed ready. | fixed |
| [4045](bug-4045-many-chains-lock-the-loop.md) | Many chains locked the validators' event loops. | fixed |
| [4046](bug-4046-two-late-ticks.md) | Two late ticks ended a validator's quick votes. | fixed |
| [4047](bug-4047-less-work-past-the-knee.md) | Past its limit the network does less, and quick proofs stop. | **fixed in part** |
| [4048](bug-4048-a-start-reads-the-backlog.md) | A restarted sender's next block waits for all its untaken messages to be fetched. | **open** |
| [4049](bug-4049-submit-waits-for-a-silent-validator.md) | One silent validator holds `submit --senders` up for over 60 s. | **open** |
| [4050](bug-4050-a-slow-disk-fills-the-memory.md) | A slow disk took a validator past its stated memory. | fixed |
| [4051](bug-4051-a-slow-archive-grows-the-queue.md) | An archive that is slower than its chain grows the gateway's queue without bound. | fixed |
| [4052](bug-4052-a-false-second-process.md) | A restarted validator takes itself for a second process. | fixed |
| [4053](bug-4053-a-page-that-vanishes.md) | Anybody could take over the Solidity verifier. | fixed |
| [4054](bug-4054-retired-keys-finalize-a-block.md) | The Ethereum node calls a block final on retired keys. | fixed |
| [4055](bug-4055-the-node-deletes-its-blocks.md) | The Ethereum node deletes its blocks if one small file is missing. | fixed |
| [4056](bug-4056-a-node-that-is-behind-denies.md) | An Ethereum node that is behind denies final payments. | fixed |
| [4057](bug-4057-new-code-is-missing-from-the-witness.md) | A transaction that makes code which an older account has is never included. | fixed |
| [4058](bug-4058-refused-transactions-keep-others-out.md) | Transactions that the relay refuses keep out all others. | fixed |
| [4059](bug-4059-one-account-closes-the-pool.md) | One account closes the Ethereum node's pool. | fixed |
| [4060](bug-4060-a-rollback-drops-a-transaction.md) | A rollback drops a valid transaction that had a receipt. | fixed |
| [4061](bug-4061-the-token-goes-in-plain-text.md) | The Ethereum node sends the gateway's token in plain text. | fixed |
| [4062](bug-4062-two-evms-differ-on-an-empty-account.md) | The two EVMs differ on an empty account of the genesis. | fixed |
| [4063](bug-4063-a-new-node-never-takes-block-1.md) | After a change of validators, a new Ethereum node never takes block 1. | fixed |
| [4064](bug-4064-decimals-are-read-as-hex.md) | Decimals in an Ethereum genesis are read as hex. | fixed |
| [4065](bug-4065-a-producer-chooses-its-header.md) | A producer can choose `prevrandao` and old timestamps. | **fixed in part** |
| [4066](bug-4066-offered-rules-stop-the-chain.md) | An offer of other rules stops the Ethereum chain, and an innocent sender is banned. | fixed |
| [4067](bug-4067-a-new-token-stops-the-chain.md) | The Ethereum chain stops when its gateway gets a new disk. | fixed |
| [4068](bug-4068-idle-connections-end-the-producer.md) | Idle connections end the Ethereum node. | fixed |
| [4069](bug-4069-a-power-cut-in-a-flush.md) | After a power cut in a flush, the Ethereum node cannot start. | fixed |
| [4070](bug-4070-a-live-backup-may-not-open.md) | A copy of a running Ethereum node's blocks may not open. | **open** |
| [4071](bug-4071-a-far-follower-falls-behind.md) | An Ethereum follower 200 ms from its gateway never keeps up. | fixed |
| [4072](bug-4072-calls-differ-from-the-chain.md) | Calls and estimates differ from the Ethereum chain. | fixed |
| [4073](bug-4073-prestate-is-wrong.md) | `prestateTracer` is wrong after a block's first transaction. | fixed |
| [4074](bug-4074-init-founds-nothing.md) | `lattice-evm init` founds nothing, or a chain on which no block can pass. | fixed |
| [4075](bug-4075-the-readmes-commands-race.md) | The Ethereum manual's commands for a real network fail as written. | fixed |
| [4076](bug-4076-the-node-ignores-the-ca-file.md) | The Ethereum node ignores `LATTICE_CA_FILE`. | fixed |
| [4077](bug-4077-a-replacement-is-refused-by-rounding.md) | A replacement at 110% of the fee is refused. | fixed |
| [4200](bug-4200-a-slow-block-begins-a-shortage.md) | One chain's slow block began a shortage, and took all its room. | fixed |
| [4201](bug-4201-native-code-that-fails.md) | A block on which compiled code fails never lapsed. | fixed |
| [4220](bug-4220-a-bad-sector-in-the-queue.md) | One bad sector in a final block's queued file stops the chain for good. | fixed |
| [4221](bug-4221-an-import-skips-unreadable-rules.md) | An import left out rules that it could not read, and said that it was done. | fixed |
| [4222](bug-4222-damaged-rules-are-not-mended.md) | A running archive never mended damaged rules, and so lost them. | fixed |
| [4223](bug-4223-final-and-then-included.md) | A gateway says `final`, and then `included`, of one block. | fixed |
| [4224](bug-4224-proven-reads-miss-a-quick-proof.md) | The reads that prove themselves current missed a quick proof. | fixed |
| [4225](bug-4225-a-bad-sector-in-the-mail.md) | One bad sector in any file of `mail` keeps a gateway from starting. | fixed |
| [4226](bug-4226-a-failed-verify-used-a-payment-up.md) | A failed `verify` used a payment up. | fixed |
| [4227](bug-4227-a-refund-was-destroyed.md) | A refund to a full account was destroyed. | fixed |
| [4228](bug-4228-one-sender-stopped-receive.md) | One sender stopped `receive` for good. | fixed |
| [4229](bug-4229-too-few-receipts.md) | A sender to many chains gets 429 for good, although every message is taken. | fixed |
| [4230](bug-4230-the-same-take-is-wrong-mail.md) | The same body, parent, `take` and `time_ms` get `wrong-mail`. | fixed |
| [4240](bug-4240-a-latecomers-chunks-did-not-count.md) | A latecomer to a revival lost its chunks for the network if its service started first. | fixed |
| [4241](bug-4241-a-second-rotation-lost-the-key.md) | A second `rotate` took the seated key out of the backup. | fixed |
| [4242](bug-4242-a-revived-epoch-was-founded-twice.md) | A service founded a revived epoch a second time, beside its whole data. | fixed |
| [4243](bug-4243-backups-revived-a-closed-epoch.md) | With their backups, operators revived an epoch that had closed, and chains forked. | fixed |
| [4244](bug-4244-a-revoked-admission-was-seated.md) | An admission that was taken back during a hold got its seat. | fixed |
| [4245](bug-4245-a-ceremonys-key-was-not-found.md) | After a ceremony, the backup did not give the seat back. | fixed |
| [4246](bug-4246-leave-before-the-seat.md) | An admitted newcomer that left was told to destroy its key. | fixed |
| [4247](bug-4247-a-moved-home-counted-as-a-lost-disk.md) | After a turn, `migrate join` took a whole disk for a lost one if its folder had moved. | fixed |
| [4248](bug-4248-a-mover-was-cut-off-by-a-turn.md) | A validator that had moved was cut off by the next turn. | fixed |
| [4249](bug-4249-all-had-moved.md) | Once all validators had moved, their epoch could not turn. | fixed |
| [4250](bug-4250-dismissals-stopped-a-hold.md) | The registrar could keep validators from `hold`, by dismissing them. | fixed |
| [4251](bug-4251-the-first-genesis-lost-the-network.md) | After a turn, a revival and another turn, the first genesis no longer found the network. | fixed |
| [4252](bug-4252-a-missed-turn-abandoned-the-first-data.md) | An operator that had missed a turn abandoned its whole data in a revival. | fixed |
| [4253](bug-4253-an-epoch-was-chosen-by-its-number.md) | Repeating a finished `migrate join --change-failed` hung, and broke the home's commands. | fixed |
| [4254](bug-4254-a-move-missed-the-closed-epoch.md) | A move never reached the closed epoch, whose bundles then got 503. | fixed |
| [4255](bug-4255-a-rotation-dropped-private-routes.md) | A rotation dropped the private routes to that validator. | fixed |
| [4300](bug-4300-unreadable-is-taken-for-absent.md) | A gateway takes a file that it cannot read for a damaged one, or for none. | fixed |
| [4320](bug-4320-a-stalled-stream-keeps-a-turn.md) | A stream whose client took nothing could hold up other readers. | fixed |
| [4321](bug-4321-stages-were-lost-silently.md) | A slow reader of `stages=true` lost events without notice. | fixed |
| [4322](bug-4322-a-sources-forged-blocks.md) | A follower kept and served blocks that its source had made up. | fixed |
| [4360](bug-4360-a-restart-forgets-transactions.md) | The Ethereum node forgets accepted transactions when it stops. | fixed |
| [4361](bug-4361-the-ethereum-devnet-loses-a-port.md) | The Ethereum devnet can lose a port before it uses it. | fixed |
| [4400](bug-4400-leave-undo-cancelled-a-rotation.md) | `leave --undo` cancelled a rotation. | fixed |
| [4401](bug-4401-a-second-join-kept-the-old-ports.md) | A second `join` kept the old ports without a word. | fixed |
| [4402](bug-4402-all-have-changed-hosts.md) | An epoch whose validators have all moved to new host names cannot turn. | **open** |
| [4420](bug-4420-a-pause-while-preparing-again.md) | A pause of the gateway drops a block that it is preparing again. | fixed |
| [4421](bug-4421-a-standby-changes-a-stated-head.md) | A body becomes final with another head than its team has stated. | fixed |
| [4422](bug-4422-every-envelope-is-archived.md) | The archive keeps every replaced envelope for good. | fixed |
| [4423](bug-4423-a-suspension-is-not-named.md) | A stored block of a suspended chain says that it waits for the rate. | fixed |
| [4424](bug-4424-the-first-id-has-no-bundle.md) | A gateway calls a block final, and its bundle unknown. | fixed |
| [4440](bug-4440-a-dropped-transaction-returns.md) | A restart brings back a dropped transaction, which pushes out an accepted one. | fixed |
| [4441](bug-4441-a-restart-after-a-rollback.md) | A restart just after a rollback loses a payment that had a receipt. | fixed |
| [4443](bug-4443-a-tip-alone-is-refused.md) | An estimate that names only a small tip is refused. | fixed |
| [4444](bug-4444-a-trace-names-the-wrong-callee.md) | `callTracer` names the wrong callee of a `DELEGATECALL` to an EIP-7702 account. | fixed |
| [4460](bug-4460-rules-denied-during-a-copy.md) | A follower that waited for its source denied rules by their hash. | fixed |
| [4461](bug-4461-rules-of-blocks-without-proofs.md) | A follower left out the rules of blocks without proofs. | fixed |
| [4462](bug-4462-a-copied-block-was-called-expired.md) | A follower called copied blocks expired when its source went down in mid-copy. | fixed |
| [4463](bug-4463-rules-lost-after-a-start-in-an-outage.md) | After a start during an outage, damaged rules were lost at the next upgrade. | fixed |
| [4480](bug-4480-a-revivals-backup-counted-as-notes.md) | The backup that follows a revival got past the guard against closed epochs. | fixed |
| [4481](bug-4481-older-backups-counted-as-notes.md) | Backups from before the hand-over to version 5 revived the closed epoch. | fixed |
| [4482](bug-4482-a-latecomer-runs-the-stopped-epoch.md) | A latecomer whose service started first keeps running the stopped epoch's validator. | fixed |
| [4520](bug-4520-an-unmounted-disk-counts-as-lost.md) | `migrate join` takes a disk that is not mounted for a lost one. | fixed |
| [4521](bug-4521-restored-homes-revive-a-closed-epoch.md) | Whole homes that are restored from before a turn can revive the closed epoch. | **fixed in part** |
| [4540](bug-4540-a-repeats-time-is-not-kept.md) | A body becomes final with another time than a repeat has stated. | fixed |
| [4541](bug-4541-a-standby-drops-a-timed-block.md) | A standby drops a block of which nothing was stated. | fixed |
| [4542](bug-4542-a-first-id-is-forgotten.md) | An archive calls the first id of a final block unknown. | fixed |
| [4543](bug-4543-damage-brings-a-sender-back.md) | Damage to `mail/senders` brings a removed sender back. | fixed |
| [4544](bug-4544-a-repeat-misses-a-ruling.md) | A second gateway calls a ruled body `included`. | fixed |
| [4560](bug-4560-a-new-port-and-url-stop-turns.md) | Moves of the mesh's port and the API's host can stop all turns. | fixed |
| [4561](bug-4561-a-move-from-a-backup-is-lost.md) | `lattice move` on a restored backup reports success, and the live epoch never follows. | fixed |
| [4562](bug-4562-a-sound-key-is-called-damaged.md) | `lattice move` calls a backup's sound key damaged. | fixed |
| [4580](bug-4580-a-lost-rival-is-not-named.md) | A post is told to wait for a rival that its gateway has lost. | fixed |
| [4600](bug-4600-a-latecomer-is-asked-once.md) | A case asked a validator once, before it had caught up. | fixed |
| [4601](bug-4601-a-refusal-ends-the-next-request.md) | The Ethereum node hung up on a request that was too large. | fixed |
| [4602](bug-4602-three-tests-that-failed-by-chance.md) | Three more tests of the landing check could fail by chance. | fixed |
| [4603](bug-4603-a-late-read-loses-a-bundle-again.md) | A gateway waited for good for a bundle that had been posted again. | fixed |
| [4620](bug-4620-the-simulator-expects-a-rotten-disk-to-remember.md) | The simulator expects a damaged disk to remember a loss. | fixed |
| [4621](bug-4621-the-simulator-warms-a-backer-that-is-gone.md) | The simulator sends to a backer that the new epoch lacks. | fixed |
| [4640](bug-4640-a-revival-made-a-lapsed-block-final.md) | A revival made a lapsed block final. | **fixed in part** |
| [4641](bug-4641-compiled-code-was-anybodys.md) | Whoever could write in the folder of compiled rules decided verdicts. | fixed |
| [4660](bug-4660-a-block-waits-for-its-second-backer.md) | A block that one backer has taken waits long for a second. | fixed |
| [4680](bug-4680-a-backlog-multiplied-the-polls.md) | A backlog multiplied the library's polls. | fixed |
| [4700](bug-4700-a-shortage-on-a-slow-relay-chain.md) | Where a block's way takes 12 s without any queue, a shortage lowers throughput. | **open** |
| [4740](bug-4740-a-bare-start-counted-as-a-disk.md) | A start on a bare mount point made it count as a whole disk. | fixed |
| [4741](bug-4741-a-stored-parent-was-refused.md) | After a revival, a post on a stored parent got 404. | fixed |
| [4742](bug-4742-an-import-lost-earlier-proofs.md) | An import lost some proofs of an earlier epoch. | fixed |
| [4743](bug-4743-a-lapse-of-another-hands-block-is-not-kept.md) | A gateway keeps the proof of a lapse only for a block that it delivers. | fixed |
| [4760](bug-4760-a-short-outage-hides-a-restore.md) | After a very short outage, a running gateway may show restored validators no seal. | **open** |
