rule_files: [alerts.yml]

tests:
  - name: a job that stops is reported for an hour
    interval: 1m
    input_series:
      - { series: 'kahn_job_state{kahn_job="night", state="deadlocked"}', values: 0+0x64 1+0x120 }
    alert_rule_test:
      - { alertname: KahnJobStopped, eval_time: 63m }
      - alertname: KahnJobStopped
        eval_time: 66m
        exp_alerts:
          - exp_labels: { severity: critical, kahn_job: night, state: deadlocked }
            exp_annotations: { summary: "night has stopped: deadlocked" }
      - { alertname: KahnJobStopped, eval_time: 130m }

  - name: late output and data without weight are reported once they have lasted
    interval: 1m
    input_series:
      - { series: 'kahn_job_behind_seconds{kahn_job="night"}', values: 2x4 50x10 }
      - { series: 'kahn_job_weight_ratio{kahn_job="night"}', values: 0.95x4 0.6x10 }
    alert_rule_test:
      - { alertname: KahnOutputLate, eval_time: 5m }
      - { alertname: KahnDataWithoutWeight, eval_time: 9m }
      - alertname: KahnOutputLate
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: warning, kahn_job: night }
            exp_annotations: { summary: "night saves its output 50 s late" }
      - alertname: KahnDataWithoutWeight
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: warning, kahn_job: night }
            exp_annotations: { summary: "Only 60% of night's data has weight" }

  - name: only a running job is expected to save, and only a fed one can fall behind
    interval: 15s
    input_series:
      - { series: 'kahn_job_saved_bytes_total{kahn_job="night"}', values: 0+100x20 2000x20 }
      - { series: 'kahn_job_state{kahn_job="night", state="running"}', values: 1x41 }
      - { series: 'kahn_job_fed_bytes_total{kahn_job="night"}', values: 0+150x41 }
      - { series: 'kahn_job_unread_bytes{kahn_job="night"}', values: 10x20 160+150x20 }
      - { series: 'kahn_job_saved_bytes_total{kahn_job="old"}', values: 5x41 }
      - { series: 'kahn_job_state{kahn_job="old", state="running"}', values: 0+0x41 }
      - { series: 'kahn_job_fed_bytes_total{kahn_job="old"}', values: 5x41 }
      - { series: 'kahn_job_unread_bytes{kahn_job="old"}', values: 5x41 }
    alert_rule_test:
      - { alertname: KahnNothingSaved, eval_time: 5m }
      - { alertname: KahnLiveInputUnread, eval_time: 5m }
      - alertname: KahnNothingSaved
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: critical, kahn_job: night }
            exp_annotations: { summary: "night runs, but saves nothing" }
      - alertname: KahnLiveInputUnread
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: warning, kahn_job: night }
            exp_annotations: { summary: "night is over 30 s behind its live input" }

  - name: gaps and dropped packets are reported
    interval: 15s
    input_series:
      - { series: 'kahn_job_fed_bytes_total{kahn_job="night"}', values: 0+1000x41 }
      - { series: 'kahn_job_gap_bytes_total{kahn_job="night"}', values: 0x36 50x4 }
      - { series: 'kahn_job_events_total{kahn_job="night", event="gap"}', values: 0x36 1x4 }
      - { series: 'kahn_job_events_total{kahn_job="night", event="lost"}', values: 0x36 1x4 }
    alert_rule_test:
      - { alertname: KahnInputLost, eval_time: 5m }
      - alertname: KahnInputLost
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: critical, kahn_job: night, event: lost }
            exp_annotations: { summary: "The workers' disks have lost some of night's input" }
      - { alertname: KahnSamplesLost, eval_time: 5m }
      - { alertname: KahnPacketsLost, eval_time: 5m }
      - alertname: KahnSamplesLost
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: critical, kahn_job: night }
            exp_annotations: { summary: "night has gaps in its live input" }
      - alertname: KahnPacketsLost
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: warning, kahn_job: night, event: gap }
            exp_annotations: { summary: "Packets for night are late, mistimed or missing" }
