# Alerts for a night's observation. `promtool test rules alerts_test.yml` tests them.
groups:
  - name: kahn
    rules:
      - alert: KahnUnwatched
        expr: up{job="kahn"} == 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} doesn't answer, so no other alert can fire" }

      - alert: KahnStoreDown
        expr: kahn_store_up == 0
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "The log cannot be read, so nothing is being saved" }

      # It ends after an hour, since a store keeps its stopped jobs.
      - alert: KahnJobStopped
        expr: >
          kahn_job_state{state=~"deadlocked|out_of_memory|failed"} == 1
          unless kahn_job_state offset 1h == 1
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.kahn_job }} has stopped: {{ $labels.state }}" }

      - alert: KahnJobPaused
        expr: kahn_job_state{state="paused"} == 1
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.kahn_job }} is not recovering" }

      - alert: KahnPartlyDeadlocked
        expr: sum by (kahn_job) (kahn_stage_stuck_sinks) > 0
        labels: { severity: critical }
        annotations: { summary: "A deadlock has stopped {{ $value }} of the sinks of {{ $labels.kahn_job }}" }

      - alert: KahnUnhealthy
        expr: kahn_job_verdict{verdict=~"stalled|losing_input|falling_behind|bad_data|unchecked"} == 1
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.kahn_job }} is {{ $labels.verdict }}; `kahn status` says why" }

      - alert: KahnNothingSaved
        expr: >
          rate(kahn_job_saved_bytes_total[1m]) == 0
          and ignoring (state) kahn_job_state{state="running"} == 1
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.kahn_job }} runs, but saves nothing" }

      - alert: KahnDisksRunningOut
        expr: kahn_disk_left_seconds < 120
        labels: { severity: critical }
        annotations: { summary: "The workers' disks have room for {{ $value }} s of input" }

      - alert: KahnOutputLate
        expr: kahn_job_behind_seconds > 30
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.kahn_job }} saves its output {{ $value }} s late" }

      - alert: KahnDataWithoutWeight
        expr: kahn_job_weight_ratio < 0.8
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Only {{ $value | humanizePercentage }} of {{ $labels.kahn_job }}'s data has weight" }

      - alert: KahnSourcesLate
        expr: kahn_stage_lag_seconds > 30
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.stage }} is {{ $value }} s behind its clock" }

      - alert: KahnLiveInputUnread
        expr: kahn_job_unread_bytes / (rate(kahn_job_fed_bytes_total[1m]) > 0) > 30
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.kahn_job }} is over 30 s behind its live input" }

      # Over one part in a thousand of the input.
      - alert: KahnSamplesLost
        expr: increase(kahn_job_gap_bytes_total[2m]) / increase(kahn_job_fed_bytes_total[2m]) > 0.001
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.kahn_job }} has gaps in its live input" }

      - alert: KahnInputLost
        expr: increase(kahn_job_events_total{event="lost"}[5m]) > 0
        labels: { severity: critical }
        annotations: { summary: "The workers' disks have lost some of {{ $labels.kahn_job }}'s input" }

      - alert: KahnPacketsLost
        expr: increase(kahn_job_events_total{event="gap"}[5m]) > 0
        labels: { severity: warning }
        annotations: { summary: "Packets for {{ $labels.kahn_job }} are late, mistimed or missing" }

      - alert: KahnWorkersNearlyFull
        expr: count(kahn_worker_free_bytes / kahn_worker_budget_bytes < 0.05) > 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "Queues have little room to grow on {{ $value }} of the workers" }

      - alert: KahnRecoveringOften
        expr: increase(kahn_job_events_total{event="recovery"}[10m]) > 3
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.kahn_job }} keeps rolling back" }
