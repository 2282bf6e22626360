# Alert rules for Prometheus, which is to scrape each node's /metrics as the job "emberfs".
# "critical" is worth waking somebody for. The runbook is in /usr/share/doc/emberfs.
groups:
  - name: emberfs
    rules:
      - alert: EmberfsVolumeUnavailable
        # A takeover ends within seconds, and one node that is cut off does not speak for the rest.
        expr: max by (volume, path) (emberfs_volume_available) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Volume {{ $labels.path }} has no primary, so its mail cannot be reached."
          action: "Run `emberfs status` on a node with a copy. Runbook: A lost quorum."
      # A volume's series vanish with its last copy, so the next three look for what is missing.
      - alert: EmberfsVolumeSilent
        # Those of a removed volume vanish too, but its nodes stay up. This names the volume, for an hour.
        expr: >-
          count by (volume, path) (last_over_time(emberfs_volume_available[1h]) and on (instance) up == 0) >= 2
          unless on (volume) emberfs_volume_available
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node with a copy of {{ $labels.path }} answers, so its mail cannot be reached."
          action: "Run `emberfs status --cluster` on any server that is up. Runbook: A lost quorum."
      - alert: EmberfsVolumesMissing
        # This lasts, and also covers nodes that run without their disks. The median ignores a node whose map is old.
        expr: >-
          floor(quantile(0.5, emberfs_cluster_volumes))
          - (count(count by (volume) (emberfs_volume_available)) or vector(0)) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No node reports a copy of {{ $value }} of the volumes."
          action: "Run `emberfs status --cluster` on any server that is up, and check that every node is scraped."
      - alert: EmberfsClusterDown
        expr: absent(up{job="emberfs"} == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No node answers, or none is scraped as the job emberfs."
          action: "Check the servers and the network. Runbook: The whole cluster is lost."
      - alert: EmberfsNodeCutOff
        expr: emberfs_ready == 0 or emberfs_unreachable_volumes > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot reach volumes that it needs."
          action: "Run `emberfs status` and `emberfs doctor` there. Send its users elsewhere."
      - alert: EmberfsDiskFull
        expr: emberfs_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full, so its volumes cannot lose another copy."
          action: "Runbook: A full disk."
      - alert: EmberfsNoCopyToSpare
        # By then the copy should have been rebuilt on another node.
        expr: min by (volume, path) (emberfs_replica_in_sync) == 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "Volume {{ $labels.path }} has been short of a copy for half an hour."
          action: "Run `emberfs status` on its primary. Runbook: A dead server."
      - alert: EmberfsThinCopies
        # A thin copy keeps the alert above quiet, but old mail still has only two copies.
        expr: count(max by (volume) (emberfs_volume_thin_seat) == 1)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} of the volumes have had a thin copy in place of a full one for half an hour."
          action: "Run `emberfs status --cluster` on any server that is up. Runbook: Thin copies."
      - alert: EmberfsOneSiteConfirms
        expr: count(max by (volume) (emberfs_volume_one_site) == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} of the volumes confirm new mail in one site or rack alone."
          action: "Run `emberfs status --cluster` on any server that is up. Runbook: Thin copies."
      - alert: EmberfsMapDown
        expr: max(emberfs_map_up) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No node can reach etcd, so the next failure of a primary will be an outage."
          action: "Runbook: The map is down, or lost."
      - alert: EmberfsCertificateExpired
        expr: emberfs_certificate_remaining_seconds < 0
        labels: {severity: critical}
        annotations:
          summary: "The certificate of {{ $labels.instance }} has expired, so its peers refuse new connections."
          action: "Runbook: A certificate expires."
      - alert: EmberfsCertificateExpiring
        expr: emberfs_certificate_remaining_seconds >= 0 < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
          action: "Runbook: A certificate expires."
      - alert: EmberfsNodeDown
        expr: up{job="emberfs"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          action: "Runbook: A dead server."
      - alert: EmberfsNodeRestarting
        expr: resets(emberfs_uptime_seconds[30m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "The daemon on {{ $labels.instance }} keeps restarting."
          action: "Run `journalctl -u emberfs` there."
      - alert: EmberfsDiskFilling
        expr: >-
          emberfs_disk_available_bytes / emberfs_disk_size_bytes < 0.1
          or predict_linear(emberfs_disk_available_bytes[6h], 86400) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within a day."
          action: "Runbook: A full disk."
      - alert: EmberfsQuotaFilling
        expr: >-
          max by (volume, path) (emberfs_volume_used_bytes / emberfs_volume_quota_bytes) > 0.9
          or max by (volume, path) (emberfs_volume_used_files / emberfs_volume_quota_files) > 0.9
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The volume {{ $labels.path }} has used over 90% of its quota."
          action: "Run `emberfs du` on it. Runbook: Finding what takes the space."
      - alert: EmberfsDiskFailing
        expr: increase(emberfs_damage_found_total[1h]) > 0 or max_over_time(emberfs_disk_stalled[1h]) == 1 or min_over_time(emberfs_disk_slow[1m]) == 1
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} has hung, is very slow, or has given back damaged data."
          action: "Damage is repaired from a peer. Check the disk, and drain the node if it is failing."
      - alert: EmberfsSlowNode
        expr: avg_over_time(emberfs_straggler[5m]) > 0.2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is short of processor time, or its network is slow."
          action: "Its volumes have moved away. Runbook: A slow node."
      - alert: EmberfsColdDiskDown
        expr: emberfs_cold_disks_down > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A slow disk of {{ $labels.instance }} is dead, hung or not mounted."
          action: "Runbook: A failed slow disk."
      - alert: EmberfsColdDisksFilling
        expr: emberfs_cold_available_bytes / emberfs_cold_size_bytes < 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The slow disks of {{ $labels.instance }} are nearly full."
          action: "Add a disk with `emberfs disk add`, or move volumes to other nodes."
      - alert: EmberfsBackupOverdue
        expr: min by (volume, path) (emberfs_volume_backup_overdue unless emberfs_volume_backup_scheduled == 0) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Volume {{ $labels.path }} has missed three backups in a row."
          action: "Run `emberfs status` on its primary. Runbook: A backup is overdue or damaged."
      - alert: EmberfsStandbyBehind
        # The default interval is an hour. Set this to three of yours.
        expr: emberfs_standby_lag_seconds > 3 * 3600 or emberfs_standby_failing_volumes > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A standby's volume on {{ $labels.instance }} is behind, or cannot apply its backups."
          action: "Run `emberfs standby status` there. Runbook: A standby is behind."
      - alert: EmberfsBackupUnsound
        expr: >-
          max by (volume, path) (emberfs_volume_backup_damaged_objects) > 0
          or max by (volume, path) (emberfs_volume_backup_check_overdue) == 1
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "The last backup of {{ $labels.path }} is damaged, or its check is overdue."
          action: "Run `emberfs status` on its primary. Runbook: A backup is overdue or damaged."
      - alert: EmberfsBackupUnscheduled
        expr: >-
          max by (volume, path) (emberfs_volume_backup_scheduled) == 0
          and on () max(emberfs_volume_backup_scheduled) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The cluster has scheduled backups, but no node with a copy of {{ $labels.path }} takes any."
          action: "Give its nodes the [backup] section of the others. Runbook: A backup is overdue or damaged."
      - alert: EmberfsJournalFull
        expr: emberfs_journal_fill_ratio > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} digests less than is written, so writers are slowed."
          action: "Run `emberfs top` there to see who writes, and check the disk."
      - alert: EmberfsSlowFsync
        expr: histogram_quantile(0.99, rate(emberfs_fsync_duration_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One fsync in a hundred on {{ $labels.instance }} takes {{ $value | humanizeDuration }} or more."
          action: "Run `emberfs top` there, and `emberfs doctor` on the nodes with its copies."
      - alert: EmberfsLibraryFallback
        expr: rate(emberfs_library_fallbacks_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Programs on {{ $labels.instance }} keep falling back to the mount ({{ $labels.reason }})."
          action: "Run `emberfs status` there, which says why and what to do."
      - alert: EmberfsCallsFailing
        expr: rate(emberfs_fsync_failures_total[5m]) > 0 or rate(emberfs_call_timeouts_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Programs on {{ $labels.instance }} keep getting errors."
          action: "Run `emberfs status` there. Restart any program that stays fenced."
