# promtool test rules alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a takeover, or one node that is cut off, is no outage, but a lost quorum is
    interval: 15s
    input_series:
      - series: emberfs_volume_available{instance="a", volume="1", path="/v"}
        values: 1 0 0 0 0 0 0 0 0 0 0
      - series: emberfs_volume_available{instance="b", volume="1", path="/v"}
        values: 1 0 1 1 1 1 0 0 0 0 0
    alert_rule_test:
      - {alertname: EmberfsVolumeUnavailable, eval_time: 15s}
      - {alertname: EmberfsVolumeUnavailable, eval_time: 75s}
      - alertname: EmberfsVolumeUnavailable
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, volume: "1", path: /v}
            exp_annotations:
              summary: "Volume /v has no primary, so its mail cannot be reached."
              action: "Run `emberfs status` on a node with a copy. Runbook: A lost quorum."
  - name: a volume whose nodes have all gone wakes somebody for as long as it is missing, and a removed one does not
    interval: 1m
    input_series:
      - {series: 'up{job="emberfs", instance="a"}', values: 1x4 0x90}
      - {series: 'up{job="emberfs", instance="b"}', values: 1x4 0x90}
      - {series: 'up{job="emberfs", instance="c"}', values: 1x95}
      - {series: 'emberfs_cluster_volumes{instance="c"}', values: 3 2x94}
      - {series: 'emberfs_volume_available{instance="a", volume="1", path="/lost"}', values: 1x4 stale}
      - {series: 'emberfs_volume_available{instance="b", volume="1", path="/lost"}', values: 1x4 stale}
      - {series: 'emberfs_volume_available{instance="a", volume="2", path="/removed"}', values: 1 stale}
      - {series: 'emberfs_volume_available{instance="c", volume="2", path="/removed"}', values: 1 stale}
      - {series: 'emberfs_volume_available{instance="c", volume="3", path="/sound"}', values: 1x95}
    alert_rule_test:
      - {alertname: EmberfsVolumeSilent, eval_time: 4m}
      - {alertname: EmberfsVolumesMissing, eval_time: 4m}
      - {alertname: EmberfsClusterDown, eval_time: 10m}
      - alertname: EmberfsVolumeSilent
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, volume: "1", path: /lost}
            exp_annotations:
              summary: "No node with a copy of /lost answers, so its mail cannot be reached."
              action: "Run `emberfs status --cluster` on any server that is up. Runbook: A lost quorum."
      - alertname: EmberfsVolumesMissing
        eval_time: 90m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "No node reports a copy of 1 of the volumes."
              action: "Run `emberfs status --cluster` on any server that is up, and check that every node is scraped."
  - name: a cluster that is gone wakes somebody, even once its targets are no longer discovered
    interval: 1m
    input_series:
      - {series: 'up{job="emberfs", instance="a"}', values: 1x4 0x4 stale}
    promql_expr_test:
      - expr: count(min_over_time(ALERTS{alertname="EmberfsClusterDown", alertstate="firing"}[1m]))
        eval_time: 8m
        exp_samples: [{labels: "{}", value: 1}]
      - expr: count(min_over_time(ALERTS{alertname="EmberfsClusterDown", alertstate="firing"}[1m]))
        eval_time: 30m
        exp_samples: [{labels: "{}", value: 1}]
  - name: a reboot wakes nobody, but a copy that is not rebuilt does
    interval: 1m
    input_series:
      - series: emberfs_replica_in_sync{instance="a", volume="1", path="/v", replica="2"}
        values: 1x60
      - series: emberfs_replica_in_sync{instance="a", volume="1", path="/v", replica="3"}
        values: 1 0x8 1x9 0x40
    alert_rule_test:
      - {alertname: EmberfsNoCopyToSpare, eval_time: 9m}
      - {alertname: EmberfsNoCopyToSpare, eval_time: 45m}
      - alertname: EmberfsNoCopyToSpare
        eval_time: 55m
        exp_alerts:
          - exp_labels: {severity: critical, volume: "1", path: /v}
            exp_annotations:
              summary: "Volume /v has been short of a copy for half an hour."
              action: "Run `emberfs status` on its primary. Runbook: A dead server."
  - name: thin copies that stay give one warning for all their volumes
    interval: 1m
    input_series:
      - {series: 'emberfs_volume_thin_seat{instance="a", volume="1"}', values: 1x9 0x5 1x50}
      - {series: 'emberfs_volume_thin_seat{instance="b", volume="1"}', values: 1x9 0x5 1x50}
      - {series: 'emberfs_volume_thin_seat{instance="b", volume="2"}', values: 0x15 1x50}
      - {series: 'emberfs_volume_thin_seat{instance="b", volume="3"}', values: 0x66}
    alert_rule_test:
      - {alertname: EmberfsThinCopies, eval_time: 40m}
      - alertname: EmberfsThinCopies
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "2 of the volumes have had a thin copy in place of a full one for half an hour."
              action: "Run `emberfs status --cluster` on any server that is up. Runbook: Thin copies."
  - name: a site that confirms alone gives one alert for all its volumes
    interval: 1m
    input_series:
      - {series: 'emberfs_volume_one_site{instance="a", volume="1"}', values: 0x4 1x10}
      - {series: 'emberfs_volume_one_site{instance="b", volume="1"}', values: 0x15}
      - {series: 'emberfs_volume_one_site{instance="b", volume="2"}', values: 0x15}
    alert_rule_test:
      - {alertname: EmberfsOneSiteConfirms, eval_time: 4m}
      - alertname: EmberfsOneSiteConfirms
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "1 of the volumes confirm new mail in one site or rack alone."
              action: "Run `emberfs status --cluster` on any server that is up. Runbook: Thin copies."
  - name: a backup is overdue only if no copy knows of a recent one
    interval: 1m
    input_series:
      - series: emberfs_volume_backup_overdue{instance="a", volume="1", path="/v"}
        values: 1x40
      - series: emberfs_volume_backup_overdue{instance="b", volume="1", path="/v"}
        values: 0x20 1x20
      # A node without a schedule has no say.
      - series: emberfs_volume_backup_overdue{instance="c", volume="1", path="/v"}
        values: 0x40
      - series: emberfs_volume_backup_scheduled{instance="c", volume="1", path="/v"}
        values: 0x40
    alert_rule_test:
      - {alertname: EmberfsBackupOverdue, eval_time: 25m}
      - alertname: EmberfsBackupOverdue
        eval_time: 35m
        exp_alerts:
          - exp_labels: {severity: warning, volume: "1", path: /v}
            exp_annotations:
              summary: "Volume /v has missed three backups in a row."
              action: "Run `emberfs status` on its primary. Runbook: A backup is overdue or damaged."
  - name: a standby is reported once its backup is old
    interval: 1m
    input_series:
      - series: emberfs_standby_lag_seconds{instance="a"}
        values: 10000+60x40
      - series: emberfs_standby_failing_volumes{instance="a"}
        values: 1 1 0x38
    alert_rule_test:
      - {alertname: EmberfsStandbyBehind, eval_time: 20m}
      - alertname: EmberfsStandbyBehind
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "A standby's volume on a is behind, or cannot apply its backups."
              action: "Run `emberfs standby status` there. Runbook: A standby is behind."
  - name: damage in a backup is reported unless the next one replaces it, and so is a check that has stopped
    interval: 1m
    input_series:
      - series: emberfs_volume_backup_damaged_objects{instance="a", volume="1", path="/v"}
        values: 1x60 0x100
      - series: emberfs_volume_backup_damaged_objects{instance="a", volume="2", path="/w"}
        values: 3x160
      - series: emberfs_volume_backup_check_overdue{instance="a", volume="3", path="/x"}
        values: 1x160
    alert_rule_test:
      - alertname: EmberfsBackupUnsound
        eval_time: 130m
        exp_alerts:
          - exp_labels: {severity: warning, volume: "2", path: /w}
            exp_annotations:
              summary: "The last backup of /w is damaged, or its check is overdue."
              action: "Run `emberfs status` on its primary. Runbook: A backup is overdue or damaged."
          - exp_labels: {severity: warning, volume: "3", path: /x}
            exp_annotations:
              summary: "The last backup of /x is damaged, or its check is overdue."
              action: "Run `emberfs status` on its primary. Runbook: A backup is overdue or damaged."
  - name: a volume whose nodes lack the schedule of the others is reported
    interval: 1m
    input_series:
      - series: emberfs_volume_backup_scheduled{instance="a", volume="1", path="/v"}
        values: 1x70
      - series: emberfs_volume_backup_scheduled{instance="b", volume="2", path="/w"}
        values: 0x70
    alert_rule_test:
      - alertname: EmberfsBackupUnscheduled
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning, volume: "2", path: /w}
            exp_annotations:
              summary: "The cluster has scheduled backups, but no node with a copy of /w takes any."
              action: "Give its nodes the [backup] section of the others. Runbook: A backup is overdue or damaged."
  - name: a volume that nears either of its quotas gives a warning
    interval: 1m
    input_series:
      - series: emberfs_volume_used_bytes{volume="1", path="/1"}
        values: 91x20
      - series: emberfs_volume_quota_bytes{volume="1", path="/1"}
        values: 100x20
      - series: emberfs_volume_used_files{volume="2", path="/2"}
        values: 95x20
      - series: emberfs_volume_quota_files{volume="2", path="/2"}
        values: 100x20
      - series: emberfs_volume_used_bytes{volume="3", path="/3"}
        values: 89x20
      - series: emberfs_volume_quota_bytes{volume="3", path="/3"}
        values: 100x20
    alert_rule_test:
      - alertname: EmberfsQuotaFilling
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, volume: "1", path: /1}
            exp_annotations:
              summary: "The volume /1 has used over 90% of its quota."
              action: "Run `emberfs du` on it. Runbook: Finding what takes the space."
          - exp_labels: {severity: warning, volume: "2", path: /2}
            exp_annotations:
              summary: "The volume /2 has used over 90% of its quota."
              action: "Run `emberfs du` on it. Runbook: Finding what takes the space."
  - name: a certificate gives a warning a month ahead, and wakes somebody once it has expired
    interval: 1m
    input_series:
      - series: emberfs_certificate_remaining_seconds{instance="a"}
        values: 2592001 2591999 -1
    alert_rule_test:
      - {alertname: EmberfsCertificateExpiring, eval_time: 0m}
      - {alertname: EmberfsCertificateExpired, eval_time: 1m}
      - alertname: EmberfsCertificateExpiring
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "The certificate of a expires within 30 days."
              action: "Runbook: A certificate expires."
      - alertname: EmberfsCertificateExpired
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: "The certificate of a has expired, so its peers refuse new connections."
              action: "Runbook: A certificate expires."
  - name: a burst of fallbacks wakes nobody, but lasting ones do
    interval: 1m
    input_series:
      - series: emberfs_library_fallbacks_total{instance="a", reason="channels"}
        values: 0 50x19 51+1x20
    alert_rule_test:
      - {alertname: EmberfsLibraryFallback, eval_time: 12m}
      - alertname: EmberfsLibraryFallback
        eval_time: 35m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, reason: channels}
            exp_annotations:
              summary: "Programs on a keep falling back to the mount (channels)."
              action: "Run `emberfs status` there, which says why and what to do."
  - name: a node that straggles for minutes is reported, but not one that does so once
    interval: 30s
    input_series:
      - {series: 'emberfs_straggler{instance="a"}', values: 0x20 1x20}
      - {series: 'emberfs_straggler{instance="b"}', values: 0x24 1 0x20}
    alert_rule_test:
      - alertname: EmberfsSlowNode
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "a is short of processor time, or its network is slow."
              action: "Its volumes have moved away. Runbook: A slow node."
  - name: slow disks fail and fill up, but a node without any wakes nobody
    interval: 1m
    input_series:
      - {series: 'emberfs_cold_disks_down{instance="a"}', values: 0 1x20}
      - {series: 'emberfs_cold_size_bytes{instance="a"}', values: 100x60}
      - {series: 'emberfs_cold_size_bytes{instance="b"}', values: 0x60}
      - {series: 'emberfs_cold_available_bytes{instance="a"}', values: 50x20 5x40}
      - {series: 'emberfs_cold_available_bytes{instance="b"}', values: 0x60}
    alert_rule_test:
      - alertname: EmberfsColdDiskDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "A slow disk of a is dead, hung or not mounted."
              action: "Runbook: A failed slow disk."
      - {alertname: EmberfsColdDisksFilling, eval_time: 20m}
      - alertname: EmberfsColdDisksFilling
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "The slow disks of a are nearly full."
              action: "Add a disk with `emberfs disk add`, or move volumes to other nodes."
