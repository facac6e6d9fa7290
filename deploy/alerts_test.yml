# Run with: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a failover does not alert, and a lasting loss of the leader does
    interval: 15s
    input_series:
      - { series: 'nerova_leader{job="nerova", instance="a"}', values: "1 1 0x20" }
      - { series: 'nerova_leader{job="nerova", instance="b"}', values: "0 0 0 1 1 1 0x16" }
    alert_rule_test:
      - { eval_time: 1m, alertname: NerovaNoLeader, exp_alerts: [] }
      - eval_time: 3m
        alertname: NerovaNoLeader
        exp_alerts:
          - exp_labels: { job: nerova, severity: critical }
            exp_annotations: { summary: "The company has no leader, so all its writes are stalled." }
  - name: an alert names the company
    interval: 1m
    input_series:
      - { series: 'nerova_peer_reachable{peer="port1"}', values: "0x10" }
      - { series: 'nerova_peer_reachable{peer="port2"}', values: "1x10" }
    alert_rule_test:
      - eval_time: 6m
        alertname: NerovaCompanyUnreachable
        exp_alerts:
          - exp_labels: { peer: port1, severity: warning }
            exp_annotations: { summary: "Company port1 is unreachable." }
  - name: a certificate alerts 30 days before it expires
    interval: 1m
    input_series:
      - { series: 'nerova_certificate_expiry_timestamp_seconds{instance="a"}', values: "2592120x10" }
    alert_rule_test:
      - { eval_time: 1m, alertname: NerovaCertificateExpiring, exp_alerts: [] }
      - eval_time: 3m
        alertname: NerovaCertificateExpiring
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: "The certificate of a expires within 30 days; run nerova company renew." }
  - name: a crash loop alerts even if no scrape finds the node down, and one restart does not
    interval: 1m
    input_series:
      - { series: 'process_start_time_seconds{job="nerova", instance="a"}', values: "0+60x10" }
      - { series: 'process_start_time_seconds{job="nerova", instance="b"}', values: "0 0 100x8" }
    alert_rule_test:
      - eval_time: 6m
        alertname: NerovaNodeRestarting
        exp_alerts:
          - exp_labels: { job: nerova, instance: a, severity: warning }
            exp_annotations: { summary: "a has restarted more than 3 times in 15 minutes." }
  - name: a lasting backup lag alerts, and neither the normal lag nor that of one election does
    interval: 1m
    input_series:
      - { series: 'nerova_backup_lag_seconds{instance="a"}', values: "0+60x5" }
      - { series: 'nerova_backup_lag_seconds{instance="b"}', values: "1 1 9 1 1 1" }
    alert_rule_test:
      - { eval_time: 1m, alertname: NerovaBackupLagging, exp_alerts: [] }
      - eval_time: 2m
        alertname: NerovaBackupLagging
        exp_alerts:
          - exp_labels: { instance: a, severity: critical }
            exp_annotations: { summary: "a has writes that a restore from the archive would lose; see nerova status." }
  - name: a disclosure alerts once it has been pending for a minute
    interval: 1m
    input_series:
      - { series: 'nerova_pending_disclosure_age_seconds{instance="a"}', values: "0 30 90" }
    alert_rule_test:
      - { eval_time: 1m, alertname: NerovaDisclosureOverdue, exp_alerts: [] }
      - eval_time: 2m
        alertname: NerovaDisclosureOverdue
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: "The company of a has not disclosed an entry to its readers; see nerova status." }
  - name: a failing backup alerts after 30 minutes
    interval: 1m
    input_series:
      - { series: 'nerova_backup_failing{instance="a"}', values: "1x40" }
    alert_rule_test:
      - { eval_time: 29m, alertname: NerovaBackupFailing, exp_alerts: [] }
      - eval_time: 31m
        alertname: NerovaBackupFailing
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: "a cannot upload backups or delete expired ones; see nerova status." }
  - name: a private stall alerts for its node, and a shared one once for the company
    interval: 15s
    input_series:
      - { series: 'nerova_private_stalled{job="nerova", instance="a"}', values: "1x10" }
      - { series: 'nerova_private_stalled{job="nerova", instance="b"}', values: "0x10" }
      - { series: 'nerova_shared_stalled{job="nerova", instance="a"}', values: "1x10" }
      - { series: 'nerova_shared_stalled{job="nerova", instance="b"}', values: "1x10" }
    alert_rule_test:
      - eval_time: 2m
        alertname: NerovaPrivateWritesStalled
        exp_alerts:
          - exp_labels: { job: nerova, instance: a, severity: critical }
            exp_annotations: { summary: "a commits none of its pending writes." }
      - eval_time: 2m
        alertname: NerovaSharedWritesStalled
        exp_alerts:
          - exp_labels: { job: nerova, severity: critical }
            exp_annotations: { summary: "Shared writes are stalled; nerova status gives the cause." }
