# Each `runbook` is a section of docs/operating.md. `promtool test rules alerts.test.yml` tests these.
groups:
  - name: baton-server
    rules:
      - alert: BatonDown
        expr: up{job=~"baton-server|baton-gateway"} == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.job }} at {{ $labels.instance }} does not answer"
          runbook: a-server-has-stopped

      - alert: BatonServerStuck
        expr: baton_server_reading_age_seconds > 5
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is stuck, most likely on its disk"
          runbook: a-server-has-stopped

      # One alert for a server, not one for each of its many regions.
      - alert: BatonTicksLate
        expr: count by (instance) (baton_server_region_lag_seconds > 2)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} regions are over 2 s behind on {{ $labels.instance }}"
          runbook: late-ticks-and-held-borders

      # The reasons are not labels, since they change from round to round and the alert would flap.
      - alert: BatonStalled
        expr: count by (instance) (baton_server_region_stall_seconds > 10)
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} regions have committed nothing for over 10 s on {{ $labels.instance }}"
          reasons: >-
            {{ range printf "baton_server_region_stall_reason{instance='%s'} == 1" $labels.instance | query | sortByLabel "region" -}}
            region {{ .Labels.region }}: {{ .Labels.reason }}; {{ end }}its log says more
          runbook: a-stalled-region

      - alert: BatonNotVoting
        expr: count by (instance) (baton_server_region_standing{standing="voting"} == 0)
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not a full voter in {{ $value }} regions"
          runbook: replace-a-disk

      - alert: BatonBorderHeld
        expr: max by (region, neighbour) (baton_server_border_held) > 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Region {{ $labels.region }} holds {{ $value }} at its border with {{ $labels.neighbour }}"
          runbook: late-ticks-and-held-borders

      - alert: BatonLeadersChurn
        expr: max by (region) (increase(baton_server_region_leader_changes_total[5m])) > 10
        labels: { severity: warning }
        annotations:
          summary: "Region {{ $labels.region }} keeps changing its leader"
          runbook: late-ticks-and-held-borders

      - alert: BatonVotesForgotten
        # The second half is for a count that had already risen at the first scrape.
        expr: >
          increase(baton_server_paths_total{path="votes_forgotten"}[10m]) > 0
          or (baton_server_paths_total{path="votes_forgotten"} > 0
              unless baton_server_paths_total{path="votes_forgotten"} offset 10m)
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has an old disk, or another server has its key"
          runbook: replace-a-disk

      - alert: BatonAgencyThrottled
        expr: count by (agency, quota) (baton_server_region_throttled == 1)
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.agency }} is held back by its quota {{ $labels.quota }}"
          runbook: a-throttled-agency

      - alert: BatonRecorderAtRisk
        expr: max(baton_server_recorder_at_risk) == 1
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: Our recorder is down or far behind
          runbook: a-recorder-that-is-behind

      - alert: BatonWorldWillBeHeld
        expr: max(baton_server_recorders_will_hold) == 1
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: No recorder of some region keeps up, so the world is or will be held
          runbook: a-recorder-that-is-behind

      - alert: BatonBorderSevered
        expr: max by (region, neighbour) (baton_server_border_severed) == 1
        labels: { severity: critical }
        annotations:
          summary: "Region {{ $labels.neighbour }} has forked, and {{ $labels.region }} has severed their border"
          runbook: a-severed-border

      - alert: BatonMisbehaviourProven
        expr: max by (server, agency) ({__name__=~"baton_(server|gateway)_evidence"}) > 0
        labels: { severity: critical }
        annotations:
          summary: "Server {{ $labels.server }} of {{ $labels.agency }} is proven to have lied"
          runbook: read-evidence

  # A gateway sees every agency's servers, which its own agency cannot scrape.
  - name: baton-gateway
    rules:
      - alert: BatonRegionsUnwell
        expr: count by (instance) (baton_gateway_region_ok == 0)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} regions are late or out of reach, as seen from {{ $labels.instance }}"
          runbook: late-ticks-and-held-borders

      - alert: BatonServersUnreachable
        expr: baton_gateway_unreachable_servers > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} servers do not answer {{ $labels.instance }}"
          runbook: a-server-has-stopped

      - alert: BatonGatewayBehind
        expr: baton_gateway_behind_with_servers > 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is behind with what the servers send, and cannot tell how they are"
          runbook: late-ticks-and-held-borders

      - alert: BatonClockWrong
        expr: abs(baton_gateway_clock_error_seconds) > 0.5
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} off"
          runbook: a-wrong-clock

  - name: baton-recorder
    rules:
      # One that is stuck on its disk still answers.
      - alert: BatonRecorderDown
        expr: up{job="baton-recorder"} == 0 or changes(baton_recorder_syncs_total[30s]) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The recorder at {{ $labels.instance }} saves nothing"
          runbook: a-recorder-that-is-behind

      - alert: BatonRecorderBehind
        expr: baton_recorder_lag_seconds > 30
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The recorder at {{ $labels.instance }} is {{ $value | humanizeDuration }} behind"
          runbook: a-recorder-that-is-behind

      # A recorder that comes back too late has its gap before it is first scraped.
      - alert: BatonRecordingGap
        expr: baton_recorder_gaps_total > (baton_recorder_gaps_total offset 10m or baton_recorder_gaps_total * 0)
        labels: { severity: critical }
        annotations:
          summary: "The recorder at {{ $labels.instance }} has lost ticks"
          runbook: a-recorder-that-is-behind

      - alert: BatonRecorderDiskFilling
        expr: predict_linear(baton_recorder_free_bytes[15m], 2 * 3600) < 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The disk of the recorder at {{ $labels.instance }} will be full within two hours"
          runbook: a-recorder-that-is-behind
