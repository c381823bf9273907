# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: the disks fill at 5m, and blocks are lost at 10m
    interval: 1m
    input_series:
      - { series: 'kestrel_disks_full{instance="a"}', values: 0x4 1x10 }
      - { series: 'kestrel_history_lost_blocks{instance="a"}', values: 0x9 7x5 }
    promql_expr_test:
      - eval_time: 4m
        expr: &storage 'count by (alertname) (ALERTS{alertstate="firing", alertname=~"Kestrel(DisksFull|HistoryLost)"})'
      - eval_time: 8m
        expr: *storage
        exp_samples:
          - { labels: '{alertname="KestrelDisksFull"}', value: 1 }
      - eval_time: 13m
        expr: *storage
        exp_samples:
          - { labels: '{alertname="KestrelDisksFull"}', value: 1 }
          - { labels: '{alertname="KestrelHistoryLost"}', value: 1 }

  - name: a cluster of three loses one replica at 10m, and stalls at 20m
    interval: 1m
    input_series:
      - { series: 'up{job="kestrel", instance="a"}', values: 1x30 }
      - { series: 'up{job="kestrel", instance="b"}', values: 1x30 }
      - { series: 'up{job="kestrel", instance="c"}', values: 1x9 0x20 }
      - { series: 'kestrel_serving{job="kestrel", instance="a"}', values: 1x19 0x10 }
      - { series: 'kestrel_serving{job="kestrel", instance="b"}', values: 1x19 0x10 }
      - { series: 'kestrel_serving{job="kestrel", instance="c"}', values: 1x9 stale }
      - { series: 'kestrel_history_missing_blocks{job="kestrel", instance="a"}', values: 0x30 }
      - { series: 'kestrel_history_missing_blocks{job="kestrel", instance="b"}', values: 0x30 }
      - { series: 'kestrel_history_missing_blocks{job="kestrel", instance="c"}', values: 0x9 stale }
      - { series: 'kestrel_replicas{job="kestrel", instance="a"}', values: 3x30 }
      # An observer that serves all along hides neither.
      - { series: 'kestrel_observer{job="kestrel", instance="o"}', values: 1x30 }
      - { series: 'kestrel_serving{job="kestrel", instance="o"}', values: 1x30 }
      - { series: 'kestrel_history_missing_blocks{job="kestrel", instance="o"}', values: 0x30 }
    promql_expr_test:
      - { eval_time: 9m, expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})' }
      - eval_time: 15m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="KestrelReplicaDown"}', value: 1 }
          - { labels: '{alertname="KestrelNothingToSpare"}', value: 1 }
      - eval_time: 26m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="KestrelReplicaDown"}', value: 1 }
          - { labels: '{alertname="KestrelStalled"}', value: 1 }
          - { labels: '{alertname="KestrelReplicaNotServing"}', value: 2 }

  - name: only a follower doubts the date
    interval: 1m
    input_series:
      - { series: 'kestrel_leader{job="kestrel", instance="a"}', values: 1x9 }
      - { series: 'kestrel_date_known{job="kestrel", instance="a"}', values: 1x9 }
      - { series: 'kestrel_serving{job="kestrel", instance="b"}', values: 1x9 }
      - { series: 'kestrel_date_known{job="kestrel", instance="b"}', values: 0x9 }
    promql_expr_test:
      - eval_time: 9m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="KestrelDateInDoubt"}', value: 1 }

  - name: the date is in doubt until 10m, and afterwards the clock of b is a minute behind
    interval: 1m
    input_series:
      - { series: 'kestrel_leader{job="kestrel", instance="a"}', values: 1x30 }
      - { series: 'kestrel_date_known{job="kestrel", instance="a"}', values: 0x9 1x20 }
      - { series: 'kestrel_date_known{job="kestrel", instance="b"}', values: 0x9 1x20 }
      - { series: 'kestrel_clock_offset_seconds{job="kestrel", instance="a"}', values: 200000x9 0.1x20 }
      - { series: 'kestrel_clock_offset_seconds{job="kestrel", instance="b"}', values: 200000x9 -60x20 }
    promql_expr_test:
      - eval_time: 9m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="KestrelDateInDoubt"}', value: 1 }
      - eval_time: 20m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="KestrelClockOffset"}', value: 1 }

  - name: replica a has every ailment, and replica b none
    interval: 1m
    input_series:
      - { series: 'kestrel_wait_seconds_bucket{instance="a", le="0.25"}', values: 0+90x90 }
      - { series: 'kestrel_wait_seconds_bucket{instance="a", le="0.5"}', values: 0+100x90 }
      - { series: 'kestrel_wait_seconds_bucket{instance="a", le="+Inf"}', values: 0+100x90 }
      - { series: 'kestrel_wait_seconds_bucket{instance="b", le="0.25"}', values: 0+100x90 }
      - { series: 'kestrel_wait_seconds_bucket{instance="b", le="+Inf"}', values: 0+100x90 }
      - { series: 'kestrel_retries_total{instance="a", reason="overloaded"}', values: 0+5x90 }
      - { series: 'kestrel_retries_total{instance="b", reason="overloaded"}', values: 7x90 }
      - { series: 'kestrel_worker_round_seconds_bucket{instance="a", worker="log", le="0.128"}', values: 0+9x90 }
      - { series: 'kestrel_worker_round_seconds_bucket{instance="a", worker="log", le="+Inf"}', values: 0+9x90 }
      - { series: 'kestrel_worker_round_seconds_bucket{instance="b", worker="log", le="0.004"}', values: 0+9x90 }
      - { series: 'kestrel_worker_round_seconds_bucket{instance="b", worker="log", le="+Inf"}', values: 0+9x90 }
      - { series: 'kestrel_disk_free_bytes{instance="a"}', values: 900-1x90 }
      - { series: 'kestrel_disk_size_bytes{instance="a"}', values: 1000x90 }
      - { series: 'kestrel_disk_free_bytes{instance="b"}', values: 500x90 }
      - { series: 'kestrel_disk_size_bytes{instance="b"}', values: 1000x90 }
      - { series: 'kestrel_term{instance="a"}', values: 0+2x90 }
      - { series: 'kestrel_peer_link_up{instance="a", peer="1"}', values: 0x90 }
      - { series: 'kestrel_peer_link_up{instance="b", peer="0"}', values: 1x90 }
      - { series: 'kestrel_history_missing_blocks{instance="a"}', values: 500x90 }
      - { series: 'kestrel_history_missing_blocks{instance="b"}', values: 500-1x90 }
      - { series: 'kestrel_certificate_expiry_timestamp_seconds{instance="a"}', values: 86400x90 }
      - { series: 'kestrel_certificate_expiry_timestamp_seconds{instance="b"}', values: 8640000x90 }
    promql_expr_test:
      - eval_time: 80m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="KestrelSlowAnswers", instance="a"}', value: 1 }
          - { labels: '{alertname="KestrelOverloaded", instance="a"}', value: 1 }
          - { labels: '{alertname="KestrelSlowDisk", instance="a"}', value: 1 }
          - { labels: '{alertname="KestrelDiskFilling", instance="a"}', value: 1 }
          - { labels: '{alertname="KestrelLeaderFlapping"}', value: 1 }
          - { labels: '{alertname="KestrelLinkDown", instance="a"}', value: 1 }
          - { labels: '{alertname="KestrelHistoryIncomplete", instance="a"}', value: 1 }
          - { labels: '{alertname="KestrelCertificateExpiring", instance="a"}', value: 1 }

  - name: a is short of inodes, and the file system of b has no fixed number
    interval: 1m
    input_series:
      - { series: 'kestrel_disk_free_inodes{instance="a"}', values: 50x20 }
      - { series: 'kestrel_disk_inodes{instance="a"}', values: 1000x20 }
      - { series: 'kestrel_disk_free_inodes{instance="b"}', values: 0x20 }
      - { series: 'kestrel_disk_inodes{instance="b"}', values: 0x20 }
    promql_expr_test:
      - eval_time: 20m
        expr: count by (instance) (ALERTS{alertname="KestrelDiskFilling", alertstate="firing"})
        exp_samples:
          - { labels: '{instance="a"}', value: 1 }

  - name: a has room for under three days, b for more, and c was short for half an hour
    interval: 1m
    input_series:
      - { series: 'kestrel_disk_days_left{instance="a"}', values: 2.9x90 }
      - { series: 'kestrel_disk_days_left{instance="b"}', values: 3.1x90 }
      - { series: 'kestrel_disk_days_left{instance="c"}', values: 9x60 1x29 }
      - { series: 'kestrel_disk_days_left{instance="d"}', values: NaN NaN NaN }
    promql_expr_test:
      - eval_time: 90m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="KestrelFewDaysOfDisk", instance="a"}', value: 1 }

  - name: from 10m, a stranger and a member attack a, many addresses attack b, and c has everyday refusals
    interval: 15s
    input_series:
      - { series: 'up{job="kestrel", instance="a"}', values: 1x80 }
      - { series: 'up{job="kestrel", instance="c"}', values: 1x80 }
      - { series: 'kestrel_most_refused_per_second{job="kestrel", instance="a", address="192.0.2.7", reason="bad_key"}', values: _x40 50x40 }
      - { series: 'kestrel_most_refused_per_second{job="kestrel", instance="a", member="17", reason="by_the_ledger"}', values: _x40 9000x40 }
      - { series: 'kestrel_late_members{job="kestrel", instance="a"}', values: 0x40 30x39 }
      - { series: 'kestrel_refused_total{job="kestrel", instance="b", reason="hung_up_early"}', values: 0x40 0+9000x39 }
      - { series: 'kestrel_client_lag_seconds{job="kestrel", instance="b"}', values: 0x40 3x39 }
      - { series: 'kestrel_most_refused_per_second{job="kestrel", instance="c", member="1", reason="by_the_ledger"}', values: 40x80 }
      - { series: 'kestrel_most_refused_per_second{job="kestrel", instance="c", member="2", reason="overloaded"}', values: _x10 50 stale }
      - { series: 'kestrel_refused_total{job="kestrel", instance="c", reason="by_the_ledger"}', values: 0+9000x80 }
      - { series: 'kestrel_late_members{job="kestrel", instance="c"}', values: 0x70 9 0x9 }
    promql_expr_test:
      - { eval_time: 9m, expr: ALERTS }
      - eval_time: 18m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="KestrelCallerRefused"}', value: 2 }
          - { labels: '{alertname="KestrelMembersLate", instance="a"}', value: 1 }
          - { labels: '{alertname="KestrelMembersLate", instance="b"}', value: 1 }
          - { labels: '{alertname="KestrelUnderAttack", instance="b"}', value: 1 }
    alert_rule_test:
      - eval_time: 18m
        alertname: KestrelCallerRefused
        exp_alerts:
          - exp_labels: { job: kestrel, severity: ticket, address: 192.0.2.7 }
            exp_annotations: { summary: "Address 192.0.2.7 keeps being refused." }
          - exp_labels: { job: kestrel, severity: ticket, member: "17" }
            exp_annotations: { summary: "Member 17 keeps being refused." }

  - name: two replicas see one forged batch at 10m
    interval: 15s
    input_series:
      - { series: 'kestrel_forged_batches_total{job="kestrel", instance="a", gateway="4"}', values: _x40 1x40 }
      - { series: 'kestrel_forged_batches_total{job="kestrel", instance="b", gateway="4"}', values: _x40 1x40 }
    alert_rule_test:
      - { eval_time: 9m, alertname: KestrelForgedBatch }
      - eval_time: 11m
        alertname: KestrelForgedBatch
        exp_alerts:
          - exp_labels: { job: kestrel, severity: page, gateway: "4" }
            exp_annotations: { summary: "Replica 4 is the gateway of a forged batch." }

  - name: a member is silent from 10m, and a replica that does not serve has missed its answers
    interval: 15s
    input_series:
      - { series: 'kestrel_silent_members{job="kestrel", instance="a"}', values: 0x40 1x40 }
      - { series: 'kestrel_serving{job="kestrel", instance="a"}', values: 1x80 }
      - { series: 'kestrel_silent_members{job="kestrel", instance="b"}', values: 1x80 }
      - { series: 'kestrel_serving{job="kestrel", instance="b"}', values: 0x80 }
    alert_rule_test:
      - { eval_time: 9m, alertname: KestrelMemberSilent }
      - eval_time: 12m
        alertname: KestrelMemberSilent
        exp_alerts:
          - exp_labels: { job: kestrel, severity: page }
            exp_annotations: { summary: "A member answers no offers, which lock their payers' money." }

  - name: a replica refuses one mistimed block at 10m
    interval: 15s
    input_series:
      - { series: 'kestrel_events_total{job="kestrel", instance="a", event="mistimed_block"}', values: _x40 1x300 }
    alert_rule_test:
      - { eval_time: 9m, alertname: KestrelMistimedBlock }
      - { eval_time: 75m, alertname: KestrelMistimedBlock }
      - eval_time: 11m
        alertname: KestrelMistimedBlock
        exp_alerts:
          - exp_labels: { job: kestrel, severity: page, instance: a, event: mistimed_block }
            exp_annotations: { summary: "a refused a block whose times most clocks contradict." }

  - name: nobody is refused, but one cluster has a standing queue from 10m, and another only a burst
    interval: 15s
    input_series:
      - { series: 'kestrel_queue_delay_seconds{job="full", instance="a"}', values: 0.003x39 0.2x29 0 0.2x49 }
      - { series: 'kestrel_queue_delay_seconds{job="full", instance="b"}', values: 0.003x39 0.2x29 0 0.2x49 }
      - { series: 'kestrel_retries_total{job="full", instance="a", reason="overloaded"}', values: 0x120 }
      - { series: 'kestrel_queue_delay_seconds{job="bursty", instance="c"}', values: 0.003x39 2.8x19 0.003x60 }
    alert_rule_test:
      - { eval_time: 19m, alertname: KestrelOverloaded }
      - eval_time: 22m
        alertname: KestrelOverloaded
        exp_alerts:
          - exp_labels: { job: full, severity: ticket }
            exp_annotations: { summary: "Members send more than the cluster can order." }

  - name: from 10m, the disk of a hangs while it still serves, and a member shows b a certificate that ends in 20 days
    interval: 1m
    input_series:
      - { series: 'kestrel_serving{job="kestrel", instance="a"}', values: 1x30 }
      - { series: 'kestrel_serving{job="kestrel", instance="b"}', values: 1x30 }
      - { series: 'kestrel_serving{job="kestrel", instance="c"}', values: 1x30 }
      - { series: 'kestrel_history_missing_blocks{job="kestrel", instance="a"}', values: 0x30 }
      - { series: 'kestrel_history_missing_blocks{job="kestrel", instance="b"}', values: 0x30 }
      - { series: 'kestrel_history_missing_blocks{job="kestrel", instance="c"}', values: 0x30 }
      - { series: 'kestrel_replicas{job="kestrel", instance="a"}', values: 3x30 }
      - { series: 'kestrel_sync_wait_seconds{job="kestrel", instance="a"}', values: 0x9 60+60x20 }
      - { series: 'kestrel_sync_wait_seconds{job="kestrel", instance="b"}', values: 0.004x30 }
      - { series: 'kestrel_member_certificate_expiry_timestamp_seconds{job="kestrel", instance="a"}', values: 253402300799x30 }
      - { series: 'kestrel_member_certificate_expiry_timestamp_seconds{job="kestrel", instance="b"}', values: 253402300799x9 1728000x20 }
    promql_expr_test:
      - { eval_time: 9m, expr: *firing }
      - eval_time: 28m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="KestrelNothingToSpare"}', value: 1 }
          - { labels: '{alertname="KestrelSlowDisk"}', value: 1 }
          - { labels: '{alertname="KestrelMemberCertificateExpiring"}', value: 1 }

  - name: the archiver loses a copy at 10m, lags from 80m, raises an alarm at 100m, and dies at 110m
    interval: 1m
    input_series:
      - { series: 'up{job="kestrel-archive", instance="z"}', values: 1x109 0x20 }
      - { series: 'kestrel_archive_failing_copies{instance="z"}', values: 0x9 1x99 stale }
      - { series: 'kestrel_archive_floor_blocked{instance="z"}', values: 0x9 1x99 stale }
      - { series: 'kestrel_archive_executing{instance="z"}', values: 1x109 stale }
      - { series: 'kestrel_archive_lag_seconds{instance="z"}', values: 70x79 70+60x29 stale }
      - { series: 'kestrel_archive_alarms{instance="z"}', values: 0x99 1x9 stale }
    promql_expr_test:
      - { eval_time: 9m, expr: *firing }
      - eval_time: 16m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="KestrelArchiveCopyFailing"}', value: 1 }
      - eval_time: 101m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="KestrelArchiveCopyFailing"}', value: 1 }
          - { labels: '{alertname="KestrelArchiveFreesNothing"}', value: 1 }
          - { labels: '{alertname="KestrelArchiveLagging"}', value: 1 }
          - { labels: '{alertname="KestrelArchiveAlarm"}', value: 1 }
      - eval_time: 116m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="KestrelArchiverDown"}', value: 1 }

  - name: the archiver repairs an object at 10m
    interval: 1m
    input_series:
      - { series: 'kestrel_archive_repaired_objects{instance="z"}', values: 0x9 1x80 }
    promql_expr_test:
      - { eval_time: 9m, expr: *firing }
      - eval_time: 16m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="KestrelArchiveCopyFailing"}', value: 1 }
      - { eval_time: 80m, expr: *firing }

  - name: a member sends ids without since, and an archiver starts at 20m
    interval: 1m
    input_series:
      - { series: 'kestrel_members_without_since{instance="a"}', values: 1x40 0x20 }
      - { series: 'kestrel_history_floor{instance="a"}', values: 1x60 }
      - { series: 'kestrel_archive_floor_blocked{instance="z"}', values: _x20 0x40 }
    promql_expr_test:
      - { eval_time: 19m, expr: *firing }
      - eval_time: 27m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="KestrelPaymentIdsWithoutSince"}', value: 1 }
      - { eval_time: 45m, expr: *firing }
