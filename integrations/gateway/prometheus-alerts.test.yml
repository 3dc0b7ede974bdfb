# For `promtool test rules`. Each check lists all alerts that fire at its time.
rule_files: [../../deploy/prometheus-alerts.yml]
evaluation_interval: 5s
tests:
  - name: a critical aircraft pages at once
    interval: 5s
    input_series:
      - { series: 'gerrow_aircraft_alert_level{aircraft="0"}', values: 0 2 0 }
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5s
        exp_samples: [{ labels: '{alertname="AircraftCritical"}', value: 1 }]
      - { expr: *firing, eval_time: 10s, exp_samples: [] }
  - name: a critical alert between two scrapes pages until it is acknowledged, and a current one pages once
    interval: 5s
    input_series:
      - { series: 'gerrow_aircraft_alert_level{aircraft="0"}', values: 0 0 2 0 }
      - { series: 'gerrow_aircraft_unacknowledged_alert{aircraft="0"}', values: 0 1 1 0 }
    promql_expr_test:
      - { expr: *firing, eval_time: 5s, exp_samples: [{ labels: '{alertname="AircraftAlertUnacknowledged"}', value: 1 }] }
      - { expr: *firing, eval_time: 10s, exp_samples: [{ labels: '{alertname="AircraftCritical"}', value: 1 }] }
      - { expr: *firing, eval_time: 15s, exp_samples: [] }
  - name: what several replicas report fires once
    interval: 5s
    input_series:
      - { series: 'gerrow_aircraft_alert_level{aircraft="0",instance="g0"}', values: 2x5 }
      - { series: 'gerrow_aircraft_alert_level{aircraft="0",instance="g1"}', values: 2x5 }
      - { series: 'gerrow_aircraft_alert_level{aircraft="1",instance="g0"}', values: 2x5 }
      - { series: 'gerrow_aircraft_alert_level{aircraft="1",instance="g1"}', values: 2x5 }
      - { series: 'gerrow_aircraft_alert_level{aircraft="2",instance="g0"}', values: 1x5 }
      - { series: 'gerrow_aircraft_alert_level{aircraft="2",instance="g1"}', values: 1x5 }
      - { series: 'gerrow_aircraft_missed_frames_total{aircraft="0",instance="g0"}', values: 0+50x5 }
      - { series: 'gerrow_aircraft_missed_frames_total{aircraft="0",instance="g1"}', values: 0+50x5 }
      - { series: 'gerrow_commands_total{state="lost",instance="g0"}', values: 0+1x5 }
      - { series: 'gerrow_commands_total{state="lost",instance="g1"}', values: 0+1x5 }
      - { series: 'gerrow_commands_total{state="failed",instance="g0"}', values: 0+1x5 }
      - { series: 'gerrow_commands_total{state="failed",instance="g1"}', values: 0+1x5 }
      - { series: 'gerrow_restored_setpoints_total{instance="g0"}', values: 0+1x5 }
      - { series: 'gerrow_restored_setpoints_total{instance="g1"}', values: 0+1x5 }
    promql_expr_test:
      - expr: *firing
        eval_time: 20s
        exp_samples:
          - { labels: '{alertname="AircraftCritical"}', value: 2 }
          - { labels: '{alertname="AircraftRedundancyLost"}', value: 1 }
          - { labels: '{alertname="AircraftMissingFrames"}', value: 1 }
          - { labels: '{alertname="CommandLostOrUnknown"}', value: 1 }
          - { labels: '{alertname="CommandFailed"}', value: 1 }
          - { labels: '{alertname="SetpointRestored"}', value: 1 }
  - name: a warning must last
    interval: 5s
    input_series:
      - { series: 'gerrow_aircraft_alert_level{aircraft="0"}', values: 1 1 0 1 1 1 }
    promql_expr_test:
      - { expr: *firing, eval_time: 5s, exp_samples: [] }
      - { expr: *firing, eval_time: 25s, exp_samples: [{ labels: '{alertname="AircraftRedundancyLost"}', value: 1 }] }
  - name: a restart of the gateway is not a burst of missed frames
    interval: 5s
    input_series:
      - { series: 'gerrow_aircraft_missed_frames_total{aircraft="0"}', values: 900x12 stale _ 900x20 910x5 }
    promql_expr_test:
      - { expr: *firing, eval_time: 90s, exp_samples: [] }
      - { expr: *firing, eval_time: 190s, exp_samples: [{ labels: '{alertname="AircraftMissingFrames"}', value: 1 }] }
  - name: the first lost command pages
    interval: 5s
    input_series:
      - { series: 'gerrow_commands_total{state="lost"}', values: 0 0 1x80 }
      - { series: 'gerrow_commands_total{state="refused"}', values: 0+1x80 }
    promql_expr_test:
      - { expr: *firing, eval_time: 5s, exp_samples: [] }
      - { expr: *firing, eval_time: 15s, exp_samples: [{ labels: '{alertname="CommandLostOrUnknown"}', value: 1 }] }
      - { expr: *firing, eval_time: 6m, exp_samples: [] }
  - name: the first unknown command pages
    interval: 5s
    input_series:
      - { series: 'gerrow_commands_total{state="unknown"}', values: 0 0 1x80 }
      - { series: 'gerrow_commands_total{state="refused"}', values: 0+1x80 }
    promql_expr_test:
      - { expr: *firing, eval_time: 5s, exp_samples: [] }
      - { expr: *firing, eval_time: 15s, exp_samples: [{ labels: '{alertname="CommandLostOrUnknown"}', value: 1 }] }
      - { expr: *firing, eval_time: 6m, exp_samples: [] }
  - name: the first failed command pages
    interval: 5s
    input_series:
      - { series: 'gerrow_commands_total{state="failed"}', values: 0 0 1x80 }
      - { series: 'gerrow_commands_total{state="refused"}', values: 0+1x80 }
    promql_expr_test:
      - { expr: *firing, eval_time: 5s, exp_samples: [] }
      - { expr: *firing, eval_time: 15s, exp_samples: [{ labels: '{alertname="CommandFailed"}', value: 1 }] }
      - { expr: *firing, eval_time: 6m, exp_samples: [] }
  - name: a restored setpoint warns
    interval: 5s
    input_series:
      - { series: 'gerrow_restored_setpoints_total', values: 0 0 1 1 }
    promql_expr_test:
      - { expr: *firing, eval_time: 5s, exp_samples: [] }
      - { expr: *firing, eval_time: 15s, exp_samples: [{ labels: '{alertname="SetpointRestored"}', value: 1 }] }
  - name: a failing journal pages
    interval: 5s
    input_series:
      - { series: 'gerrow_journal_failing', values: 0 1 }
    promql_expr_test:
      - { expr: *firing, eval_time: 0s, exp_samples: [] }
      - { expr: *firing, eval_time: 5s, exp_samples: [{ labels: '{alertname="JournalFailing"}', value: 1 }] }
  - name: a failing flight record warns
    interval: 5s
    input_series:
      - { series: 'gerrow_aircraft_record_failing{aircraft="0"}', values: 0 1 }
    promql_expr_test:
      - { expr: *firing, eval_time: 0s, exp_samples: [] }
      - { expr: *firing, eval_time: 5s, exp_samples: [{ labels: '{alertname="RecordFailing"}', value: 1 }] }
  - name: slow commits warn after 5 minutes
    interval: 5s
    input_series:
      - { series: 'gerrow_journal_commit_seconds_bucket{le="0.02"}', values: 0+90x80 }
      - { series: 'gerrow_journal_commit_seconds_bucket{le="0.04"}', values: 0+100x80 }
      - { series: 'gerrow_journal_commit_seconds_bucket{le="+Inf"}', values: 0+100x80 }
    promql_expr_test:
      - { expr: *firing, eval_time: 4m, exp_samples: [] }
      - { expr: *firing, eval_time: 6m, exp_samples: [{ labels: '{alertname="JournalSlow"}', value: 1 }] }
  - name: a gateway that stays down pages
    interval: 5s
    input_series:
      - { series: 'up{job="gerrow"}', values: 0 1 0 0 0 }
    promql_expr_test:
      - { expr: *firing, eval_time: 0s, exp_samples: [] }
      - { expr: *firing, eval_time: 20s, exp_samples: [{ labels: '{alertname="GatewayDown"}', value: 1 }] }
  - name: a replica that stays away warns
    interval: 5s
    input_series:
      - { series: 'gerrow_replica_healthy{instance="g0",host="g1"}', values: 1x5 }
      - { series: 'gerrow_replica_healthy{instance="g0",host="g2"}', values: 0 1 0 0 0 }
      - { series: 'gerrow_replica_healthy{instance="g1",host="g2"}', values: 0 1 0 0 0 }
    promql_expr_test:
      - { expr: *firing, eval_time: 0s, exp_samples: [] }
      - { expr: *firing, eval_time: 20s, exp_samples: [{ labels: '{alertname="GatewayRedundancyLost"}', value: 1 }] }
  - name: a lasting relay warns
    interval: 5s
    input_series:
      - { series: gerrow_relayed_hosts, values: 1 0 2 2 2 }
    promql_expr_test:
      - { expr: *firing, eval_time: 0s, exp_samples: [] }
      - { expr: *firing, eval_time: 20s, exp_samples: [{ labels: '{alertname="GatewayRelaying"}', value: 1 }] }
  - name: a write-ahead log past its usual size pages
    interval: 5s
    input_series:
      - { series: gerrow_journal_wal_bytes, values: 268435456x20 600000000x20 }
    promql_expr_test:
      - { expr: *firing, eval_time: 100s, exp_samples: [] }
      - { expr: *firing, eval_time: 180s, exp_samples: [{ labels: '{alertname="JournalReaderOpen"}', value: 1 }] }
