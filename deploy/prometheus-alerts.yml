# Example alert rules for the gateway's /metrics. They assume a scrape job named `gerrow` with an interval of 5 s,
# which has every replica of every gateway. Replicas report the same aircraft and commands, so those rules drop `instance`.
groups:
  - name: gerrow
    rules:
      - alert: AircraftCritical
        expr: max by (aircraft) (gerrow_aircraft_alert_level) == 2
        labels: { severity: page }
        annotations:
          summary: Aircraft {{ $labels.aircraft }} is in the safe state, is unreachable, or has lost an actuator or its command history
      # A critical condition can begin and end between two scrapes.
      - alert: AircraftAlertUnacknowledged
        expr: max by (aircraft) (gerrow_aircraft_unacknowledged_alert) == 1 unless max by (aircraft) (gerrow_aircraft_alert_level) == 2
        labels: { severity: page }
        annotations:
          summary: Aircraft {{ $labels.aircraft }} had a critical alert, which no operator has acknowledged
      - alert: AircraftRedundancyLost
        expr: max by (aircraft) (gerrow_aircraft_alert_level) == 1
        for: 10s
        labels: { severity: warning }
        annotations:
          summary: Aircraft {{ $labels.aircraft }} has a silent or faulty computer, sensor or lane
      - alert: AircraftMissingFrames
        expr: max by (aircraft) (increase(gerrow_aircraft_missed_frames_total[1m])) > 5
        labels: { severity: warning }
        annotations:
          summary: Aircraft {{ $labels.aircraft }} missed more than 5 frames in a minute
      - alert: CommandLostOrUnknown
        expr: max by (state) (increase(gerrow_commands_total{state=~"lost|unknown"}[5m])) > 0
        labels: { severity: page }
        annotations:
          summary: A command is {{ $labels.state }}; GET /v1/commands?state={{ $labels.state }} lists the IDs
      - alert: CommandFailed
        expr: max(increase(gerrow_commands_total{state="failed"}[5m])) > 0
        labels: { severity: page }
        annotations:
          summary: A device reported a failure; GET /v1/commands?state=failed lists the IDs
      - alert: SetpointRestored
        expr: max(increase(gerrow_restored_setpoints_total[5m])) > 0
        labels: { severity: warning }
        annotations:
          summary: A restart of actuator:surfaces reverted a setpoint, and the gateway restored it
      - alert: JournalFailing
        expr: gerrow_journal_failing == 1
        labels: { severity: page }
        annotations:
          summary: The gateway can't write its journal and refuses commands
      - alert: RecordFailing
        expr: count(gerrow_aircraft_record_failing == 1) > 0
        labels: { severity: warning }
        annotations:
          summary: A host can't write its flight record; free space on its disk
      - alert: JournalSlow
        expr: histogram_quantile(0.99, rate(gerrow_journal_commit_seconds_bucket[5m])) > 0.02
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: One journal commit in a hundred takes longer than a frame
      - alert: GatewayRedundancyLost
        expr: min by (host) (gerrow_replica_healthy) == 0
        for: 10s
        labels: { severity: warning }
        annotations:
          summary: The gateway's replica on {{ $labels.host }} is unreachable or behind, or its disk is slow or stalled
      - alert: GatewayRelaying
        expr: gerrow_relayed_hosts > 0
        for: 10s
        labels: { severity: warning }
        annotations:
          summary: The leader {{ $labels.instance }} reaches some onboard machines only through a follower
      - alert: JournalReaderOpen
        expr: gerrow_journal_wal_bytes > 512 * 1024 * 1024
        for: 1m
        labels: { severity: page }
        annotations:
          summary: A program holds the journal of {{ $labels.instance }} open; end it before writes stop
      - alert: GatewayDown
        expr: up{job="gerrow"} == 0
        for: 10s
        labels: { severity: page }
        annotations:
          summary: The gateway {{ $labels.instance }} does not answer
