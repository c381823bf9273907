# Prometheus alert rules for one cluster, whose admin ports are scraped as the job `kestrel`.
# Its archiver's is scraped as the job `kestrel-archive`.
# Each alert has a runbook of its own name in docs/runbooks.md.
groups:
  - name: kestrel
    rules:
      - alert: KestrelStalled
        expr: |
          sum by (job) (kestrel_serving unless kestrel_observer == 1) == 0
            or min by (job) (kestrel_stuck_seconds and kestrel_serving == 1 unless kestrel_observer == 1) > 2
            or sum by (job) (up{job="kestrel"}) == 0
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "No replica is settling transfers."

      - alert: KestrelNothingToSpare
        expr: |
          sum by (job) (kestrel_serving == 1 and kestrel_history_missing_blocks == 0 unless kestrel_sync_wait_seconds > 2 unless kestrel_observer == 1)
            <= floor(max by (job) (kestrel_replicas > 1) / 2) + 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "One more failure would stall the cluster."

      - alert: KestrelReplicaDown
        expr: up{job="kestrel"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is down. It may have diverged, or its disk may have failed."

      - alert: KestrelReplicaNotServing
        expr: kestrel_serving == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} runs, but serves no members."

      - alert: KestrelDateInDoubt
        expr: max by (job) (kestrel_date_known and kestrel_leader == 1) == 0 or min by (job) (kestrel_date_known and kestrel_serving == 1) == 0
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "Payments are refused until you confirm the date or correct the clocks."

      - alert: KestrelClockOffset
        expr: abs(kestrel_clock_offset_seconds) > 1 and kestrel_date_known == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from the ledger's date."

      - alert: KestrelSlowAnswers
        expr: histogram_quantile(0.99, rate(kestrel_wait_seconds_bucket[2m])) > 0.25
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Members at {{ $labels.instance }} wait more than 250 ms."

      - alert: KestrelMembersLate
        expr: max_over_time(kestrel_late_members[30s]) > 0 or max_over_time(kestrel_client_lag_seconds[30s]) > 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} answers many of its members later than the network explains."

      - alert: KestrelCallerRefused
        expr: |
          sum by (job, member, address) (
            sum_over_time(kestrel_most_refused_per_second{reason!="by_the_ledger"}[2m])
              / on (job, instance) group_left count_over_time(up[2m])
          ) > 10
            or sum by (job, member, address) (kestrel_most_refused_per_second{reason="by_the_ledger"}) > 1000
        for: 3m
        labels: { severity: ticket }
        annotations:
          summary: "{{ with $labels.member }}Member {{ . }}{{ else }}Address {{ $labels.address }}{{ end }} keeps being refused."

      - alert: KestrelUnderAttack
        expr: sum by (job, instance) (rate(kestrel_refused_total{reason!="by_the_ledger"}[1m])) > 100
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} refuses callers more than 100 times a second."

      # Clients that keep to their credit are not refused, so overload shows as a standing queue. Every
      # replica repeats the leader's figure. The credit bounds it, so the threshold must stay well under
      # what one gateway's budget of 400 ms leaves after a trip through the pipeline.
      - alert: KestrelOverloaded
        expr: |
          max by (job) (avg_over_time(kestrel_queue_delay_seconds[2m])) > 0.05
            or rate(kestrel_retries_total{reason="overloaded"}[2m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ with $labels.instance }}{{ . }} keeps turning members away{{ else }}Members send more than the cluster can order{{ end }}."

      - alert: KestrelSlowDisk
        # A sync that never ends is in no histogram.
        expr: |
          histogram_quantile(0.99, rate(kestrel_worker_round_seconds_bucket{worker="log"}[2m])) > 0.05
            or kestrel_sync_wait_seconds > 2
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "An fsync takes more than 50 ms on {{ $labels.instance }}."

      - alert: KestrelDiskFilling
        expr: |
          kestrel_disk_free_bytes / kestrel_disk_size_bytes < 0.1
            or predict_linear(kestrel_disk_free_bytes[6h], 24 * 3600) < 0
            or kestrel_disk_free_inodes / kestrel_disk_inodes < 0.1
        for: 15m
        labels: { severity: page }
        annotations:
          summary: "The data disk of {{ $labels.instance }} is nearly full, or will be within a day."

      - alert: KestrelFewDaysOfDisk
        expr: kestrel_disk_days_left < 3
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "The data disk of {{ $labels.instance }} has room for less than three more days of history."

      - alert: KestrelLeaderFlapping
        expr: max by (job) (delta(kestrel_term[10m])) > 10
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The cluster keeps holding elections."

      - alert: KestrelLinkDown
        expr: kestrel_peer_link_up == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot dial replica {{ $labels.peer }}."

      - alert: KestrelHistoryIncomplete
        expr: kestrel_history_missing_blocks > 0 and delta(kestrel_history_missing_blocks[10m]) >= 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} lacks history and is not filling it in."

      - alert: KestrelHistoryLost
        expr: max(kestrel_history_lost_blocks) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No replica holds some blocks that should be retained."

      - alert: KestrelDisksFull
        expr: max(kestrel_disks_full) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Members are refused, because too few disks have room."

      - alert: KestrelCertificateExpiring
        expr: kestrel_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends within 30 days."

      - alert: KestrelMemberCertificateExpiring
        expr: min by (job) (kestrel_member_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "A member's certificate ends within 30 days."

      - alert: KestrelUpgradeUnfinished
        expr: count by (job) (count by (job, version) (kestrel_build_info)) > 1
        for: 1d
        labels: { severity: ticket }
        annotations:
          summary: "The replicas have run different releases for a day."

      - alert: KestrelForgedBatch
        expr: max by (job, gateway) (kestrel_forged_batches_total) > 0
        labels: { severity: page }
        annotations:
          summary: "Replica {{ $labels.gateway }} is the gateway of a forged batch."

      - alert: KestrelMemberSilent
        expr: max by (job) (kestrel_silent_members and on (instance) kestrel_serving == 1) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "A member answers no offers, which lock their payers' money."

      - alert: KestrelMistimedBlock
        expr: kestrel_events_total{event="mistimed_block"} > 0 unless kestrel_events_total{event="mistimed_block"} == kestrel_events_total{event="mistimed_block"} offset 1h
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} refused a block whose times most clocks contradict."

      - alert: KestrelUnreadableBlock
        expr: increase(kestrel_events_total{event="unread"}[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} found bytes in a block that its rules cannot read."

  - name: kestrel-archive
    rules:
      - alert: KestrelArchiveAlarm
        expr: kestrel_archive_alarms > 0
        labels: { severity: page }
        annotations:
          summary: "The archiver has found a wrong result, a fork or a loss, and has frozen the floor."

      - alert: KestrelArchiverDown
        expr: up{job="kestrel-archive"} == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "The archiver at {{ $labels.instance }} is down, so nothing is archived or freed."

      - alert: KestrelArchiveLagging
        expr: kestrel_archive_lag_seconds > 300
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "The archive is over five minutes behind the ledger."

      - alert: KestrelArchiveCopyFailing
        expr: kestrel_archive_failing_copies > 0 or delta(kestrel_archive_repaired_objects[1h]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "A copy of the archive cannot be written, or has had to be repaired."

      - alert: KestrelArchiveFreesNothing
        expr: kestrel_archive_floor_blocked == 1 or kestrel_archive_executing == 0
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "The archiver cannot raise the floor, so the replicas' disks are filling."

      - alert: KestrelPaymentIdsWithoutSince
        expr: >-
          max by (job) (kestrel_members_without_since) > 0
            and on () (kestrel_history_floor > 1 or kestrel_archive_floor_blocked)
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Members send payment ids without `since`, which retention may make too old. `kestrel floor show` names them."
