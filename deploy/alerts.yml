# Prometheus alert rules for one company, whose nodes are scraped under the job name "nerova".
groups:
  - name: nerova
    rules:
      - alert: NerovaNodeDown
        expr: up{job="nerova"} == 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} does not answer." }
      - alert: NerovaNodeRestarting
        expr: changes(process_start_time_seconds{job="nerova"}[15m]) > 3
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has restarted more than 3 times in 15 minutes." }
      - alert: NerovaNodeNotReady
        expr: nerova_ready == 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is not serving; /readyz gives the reason." }
      - alert: NerovaNoLeader
        expr: max by (job) (nerova_leader) == 0 or absent(nerova_leader)
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "The company has no leader, so all its writes are stalled." }
      - alert: NerovaMemberNotServing
        expr: nerova_member_serving == 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "The leader does not count {{ $labels.member }} as a serving voter." }
      - alert: NerovaFrequentElections
        expr: max by (job) (changes(nerova_log_term[15m])) > 5
        labels: { severity: warning }
        annotations: { summary: "The company had more than 5 elections in 15 minutes." }
      - alert: NerovaPrivateWritesStalled
        expr: nerova_private_stalled == 1
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} commits none of its pending writes." }
      - alert: NerovaSharedWritesStalled
        expr: max by (job) (nerova_shared_stalled) == 1
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Shared writes are stalled; nerova status gives the cause." }
      - alert: NerovaCompanyUnreachable
        expr: nerova_peer_reachable == 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Company {{ $labels.peer }} is unreachable." }
      - alert: NerovaCompanyProvenFaulty
        expr: nerova_peer_proven_faulty == 1
        labels: { severity: critical }
        annotations: { summary: "Company {{ $labels.peer }} signed conflicting messages." }
      - alert: NerovaPrivateLatencyHigh
        expr: histogram_quantile(0.99, sum by (job, le) (rate(nerova_request_duration_seconds_bucket{scope="private"}[5m]))) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "The p99 latency of private writes is above 50 ms." }
      - alert: NerovaSharedLatencyHigh
        expr: histogram_quantile(0.99, sum by (job, le) (rate(nerova_request_duration_seconds_bucket{scope="shared"}[5m]))) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "The p99 latency of shared writes is above 250 ms." }
      - alert: NerovaDiskSpaceLow
        expr: nerova_disk_available_bytes / nerova_disk_size_bytes < 0.15
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has less than 15% of its disk free." }
      - alert: NerovaCertificateExpiring
        expr: nerova_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations: { summary: "The certificate of {{ $labels.instance }} expires within 30 days; run nerova company renew." }
      - alert: NerovaDiskFull
        expr: nerova_disk_full == 1
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} refuses writes for lack of disk space." }
      - alert: NerovaTokensFileInvalid
        expr: nerova_tokens_file_invalid == 1
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} has an invalid tokens file, and refuses credentials without an intact entry." }
      - alert: NerovaArchiveFailing
        expr: nerova_archive_failing == 1
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} cannot archive segments, so its disk is filling." }
      - alert: NerovaBackupLagging
        expr: nerova_backup_lag_seconds > 5
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} has writes that a restore from the archive would lose; see nerova status." }
      - alert: NerovaBackupFailing
        expr: nerova_backup_failing == 1
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} cannot upload backups or delete expired ones; see nerova status." }
      - alert: NerovaDisclosureOverdue
        expr: nerova_pending_disclosure_age_seconds > 60
        labels: { severity: warning }
        annotations: { summary: "The company of {{ $labels.instance }} has not disclosed an entry to its readers; see nerova status." }
      - alert: NerovaLedgerDiverged
        expr: nerova_diverged_ledgers > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} keeps a diverged ledger, which may hold the only copy of some writes." }
      - alert: NerovaSegmentsDamaged
        expr: nerova_damaged_segments > 0
        for: 10m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} has damaged segments that no other node has repaired." }
