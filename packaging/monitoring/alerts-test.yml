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
