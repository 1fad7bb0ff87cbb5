# Prometheus alert rules for validators that are scraped as the job `lattice`, and gateways as
# `lattice-gateway`. That job needs the gateway's token, so give it `scheme: https` unless it stays on
# one machine. docs/operating.md says what to do when something fails.
groups:
  - name: lattice
    rules:
      - alert: LatticeAlarm
        expr: lattice_alarms_total > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: The network contradicts its verdict on a block. Check that block on another machine, and tell everybody."

      - alert: LatticeHalted
        expr: lattice_halted > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: Over a third of the validators have gone back on what was final. Keep every disk, and tell everybody."

      - alert: LatticeDown
        expr: up{job="lattice"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: It does not answer."

      - alert: LatticeNotVoting
        expr: lattice_synced == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: It is starting, fenced, behind or without a quorum. Run `lattice doctor`."

      - alert: LatticeWorkersFail
        expr: lattice_workers_fail == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: It can run no rules, so it checks no block. Its /readyz says why."

      - alert: LatticeOutOfMemory
        expr: increase(lattice_memory_kills_total[10m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: Its workers are killed for lack of memory, so some blocks go unchecked. Raise its memory limit."

      - alert: LatticeThrottled
        expr: rate(lattice_cpu_throttled_periods_total[5m]) > 0.25 * rate(lattice_cpu_periods_total[5m])
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: Its CPU quota keeps stopping it. Raise or remove that limit."

      - alert: LatticeMissedChange
        expr: lattice_seat_empty == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: Its epoch has closed, and its seat in the next one is empty. Use `lattice run`."

      - alert: LatticeSeatUntaken
        expr: lattice_service_seat_untaken == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: Its key has a seat in the live epoch, and it runs no validator there. /readyz says why."

      - alert: LatticeClosedEpochLacksData
        expr: lattice_service_closed_chunks_missing > 0
        for: 3h
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }}: It lacks chunks of a closed epoch. Replace no other disk, and see /v1/service."

      - alert: LatticeUnseated
        expr: lattice_service_seated == 0 and max_over_time(lattice_service_seated[1h]) == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: Its key has lost its seat. Unless you have left, see `lattice roll` and /v1/offences."

      - alert: LatticeTrouble
        expr: lattice_service_troubles > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: A validator is down, or a step of a turn keeps failing. /v1/service says which."

      - alert: LatticeRestarts
        expr: increase(lattice_service_restarts_total[15m]) > 2
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: Its validators keep failing. See the log."

      - alert: LatticeAdmission
        expr: lattice_service_admissions > lattice_service_admissions offset 1h or lattice_service_dismissals > lattice_service_dismissals offset 1h
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: The registrar has admitted or dismissed a validator. See `lattice roll`, and if you doubt it, run `lattice hold` within a day."

      - alert: LatticeUpgradeNeeded
        expr: lattice_service_upgrade_needed == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: Over a third accept a later version. Install it, restart, and run `lattice accept`."

      - alert: LatticeNewTerms
        expr: lattice_service_terms_unaccepted == 1
        for: 1h
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }}: Over a third accept other terms. See `lattice roll`."

      - alert: LatticeTurnStuck
        expr: lattice_service_turn_seconds > 7200 or increase(lattice_service_lapses_total[1h]) > 0
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }}: A turn does not end. See `lattice roll` and `lattice change status`."

      - alert: LatticeTurnsHeld
        expr: lattice_service_turns_held == 1
        for: 1h
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }}: Over a third hold turns up. See `lattice roll`."

      - alert: LatticeSharePublic
        expr: lattice_service_share_public == 1
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }}: It missed the last turn, so its share of the randomness is public until the next. Check that it was running."

      - alert: LatticeLogStalled
        expr: lattice_lag_seconds > 30
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: It has seen no relay block for 30 s. It is cut off, or the network has no quorum."

      - alert: LatticeBlocksWait
        expr: lattice_waiting_seconds > 30
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: Blocks of several chains have waited 30 s for {{ $labels.step }}, although the relay chain moves."

      # One chain can bring this about, with slow checks or a disputed block.
      - alert: LatticeBlockPending
        expr: lattice_longest_pending_seconds > 60
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }}: An included block has waited a minute for finality."

      - alert: LatticeDisabled
        expr: lattice_disabled == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: It signed on the losing side of a dispute. See /v1/offences."

      - alert: LatticeDisputesLinger
        expr: min_over_time(lattice_disputes[5m]) > 0
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }}: Disputes have been open for five minutes without a break."

      - alert: LatticeInvalidBlock
        expr: increase(lattice_invalid_total[10m]) > 0
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.instance }}: A dispute stopped an invalid block."

      - alert: LatticeSlowFinality
        expr: histogram_quantile(0.99, rate(lattice_wait_seconds_bucket[5m])) > 12
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }}: One block in a hundred waits over 12 s after its inclusion."

      - alert: LatticeLosingPeers
        expr: lattice_peers < 0.8 * max_over_time(lattice_peers[1d])
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }}: A fifth of its peers are gone. The log stops when a third are."

      - alert: LatticeChecksPileUp
        expr: lattice_queued{queue="workers"} > 64
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }}: Checks wait for a worker. It needs more cores."

      - alert: LatticeRepairStuck
        expr: lattice_files_missing > 0 or lattice_queued{queue="repair"} > 0 unless ignoring (queue) increase(lattice_chunks_restored_total[15m]) > 0
        for: 15m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }}: It lacks mailboxes or inherited proofs, or lacks chunks and is restoring none. Replace no other disk yet."

      - alert: LatticeDamagedRecords
        expr: lattice_chunks_shelf_damaged_total > 0 or lattice_archive_shelf_damaged_total > 0 or lattice_verdicts_shelf_damaged_total > 0 or lattice_votes_shelf_damaged_total > 0 or lattice_records_shelf_damaged_total > 0 or lattice_log_engine_skipped_views_shelf_damaged_total > 0 or lattice_log_archive_store_shelf_damaged_total > 0
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }}: Records failed their checksums since it started. Check the disk."

      - alert: LatticeRootsDiffer
        expr: increase(lattice_log_root_mismatches_total[10m]) > 0
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }}: A relay block's state or rulings root differs from its own. A leader lies, or releases differ."

      - alert: LatticeShortage
        expr: lattice_shortage == 1
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }}: Most validators are slower than the genesis states, so all chains take turns."

      - alert: LatticeLogOverloaded
        expr: rate(lattice_log_dropped_total[5m]) > 1
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }}: The log drops messages because its queues are full."

  - name: lattice-disks
    rules:
      # A validator refuses chunks below 2 GiB, or below a quarter of a smaller disk.
      - alert: LatticeDiskNearlyFull
        expr: lattice_disk_free_bytes < 4 * 2^30 and lattice_disk_free_bytes < lattice_disk_size_bytes / 3
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: Its disk is nearly full. Add room."

      - alert: LatticeDiskFillsUp
        expr: predict_linear(lattice_disk_free_bytes[1h], 6 * 3600) < 0
        for: 30m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }}: At this rate its disk is full within six hours."

  - name: lattice-gateways
    rules:
      - alert: LatticeGatewayDown
        expr: up{job="lattice-gateway"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: The gateway does not answer."

      - alert: LatticeGatewayNotReady
        expr: gateway_ready == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: The gateway refuses posts. Its /readyz says why."

      - alert: LatticeGatewayBlocksWait
        expr: gateway_waiting_seconds > 60
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: A block has waited for a minute. Its status says for what."

      - alert: LatticeGatewayArchiveBehind
        expr: gateway_archive_behind_blocks > 10 * deriv(gateway_final_number[5m])
        for: 30m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: The archive lacks final blocks, which validators keep for only a day."

      - alert: LatticeGatewayArchiveHasGaps
        expr: gateway_archive_lost_blocks > 0
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }}: Blocks are damaged, or expired before they were archived. Link another archive to `import` inside this one, and restart."

      - alert: LatticeGatewayArchiveNearlyFull
        expr: gateway_archive_free_bytes < gateway_archive_size_bytes / 20 or predict_linear(gateway_archive_free_bytes[6h], 3 * 86400) < 0
        for: 30m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }}: The archive's disk is nearly full, or will be in three days. Add room, since a full archive stops posts."

      - alert: LatticeGatewayArchiveLacksInodes
        expr: gateway_archive_free_inodes < gateway_archive_inodes / 20 or predict_linear(gateway_archive_free_inodes[6h], 3 * 86400) < 0
        for: 30m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }}: The archive's disk is running out of inodes, of which a block takes two. Grow it, or move the archive to XFS."

      - alert: LatticeGatewayHasTheOnlyCopy
        expr: gateway_only_copy_messages > 0
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }}: Validators have no room for some untaken messages. `/inbox` names their receivers. Have those take them, or back up the folder `mail`."

      - alert: LatticeGatewayBlockFailed
        expr: increase(gateway_failed_total[10m]) > 0
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }}: An accepted block has failed, and the log names it. A dropped one may yet become final, so compare with the final tip before you send its contents again."
