rule_files: [alerts.yml]
evaluation_interval: 10s

tests:
  - name: a restart, a change of leader and a short hold wake nobody
    interval: 10s
    input_series:
      - { series: 'up{job="baton-server", instance="a"}', values: 1 0 0 1x30 }
      - { series: 'up{job="another", instance="b"}', values: 0x33 }
      - { series: 'baton_server_reading_age_seconds{instance="a"}', values: 0.9x33 }
      - { series: 'baton_server_region_lag_seconds{instance="a", region="0"}', values: 0 _ _ 20 3 0x28 }
      - { series: 'baton_server_region_stall_seconds{instance="a", region="0"}', values: 0 _ _ 4 0x29 }
      - { series: 'baton_server_region_standing{instance="a", region="0", standing="voting"}', values: 1 _ _ 0 0 1x28 }
      - { series: 'baton_server_region_standing{instance="a", region="0", standing="rejoining"}', values: 0x33 }
      - { series: 'baton_server_region_leader_changes_total{instance="a", region="0"}', values: 50 _ _ 0 1x29 }
      - { series: 'baton_server_border_held{instance="a", region="0", neighbour="1"}', values: 0 _ _ 9 9 0x28 }
      - { series: 'baton_server_border_severed{instance="a", region="0", neighbour="1"}', values: 0x33 }
      - { series: 'baton_server_paths_total{instance="a", path="votes_forgotten"}', values: 0x33 }
      - { series: 'baton_server_paths_total{instance="a", path="leader_late"}', values: 0+1x33 }
      - { series: 'baton_gateway_region_ok{instance="g", region="0"}', values: 1 0 1x31 }
      - { series: 'baton_gateway_unreachable_servers{instance="g"}', values: 0 1 1 0x30 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[10m])', eval_time: 5m, exp_samples: [] }

  - name: a gateway that is behind
    interval: 10s
    input_series:
      - { series: 'baton_gateway_behind_with_servers{instance="g"}', values: 6x30 }
      - { series: 'baton_gateway_behind_with_servers{instance="h"}', values: 0 1 0x28 }
    alert_rule_test:
      - alertname: BatonGatewayBehind
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: warning, instance: g }
            exp_annotations: { summary: "g is behind with what the servers send, and cannot tell how they are", runbook: late-ticks-and-held-borders }

  - name: servers that are down, stuck or on an old disk
    interval: 10s
    input_series:
      - { series: 'up{job="baton-server", instance="a"}', values: 1 0x30 }
      - { series: 'baton_server_reading_age_seconds{instance="b"}', values: 1+10x30 }
      - { series: 'baton_server_paths_total{instance="c", path="votes_forgotten"}', values: 3x99 }
      - { series: 'baton_server_paths_total{instance="d", path="votes_forgotten"}', values: 0x70 3x28 }
      - { series: 'baton_gateway_unreachable_servers{instance="g"}', values: 2x30 }
    alert_rule_test:
      - alertname: BatonDown
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, job: baton-server, instance: a }
            exp_annotations: { summary: baton-server at a does not answer, runbook: a-server-has-stopped }
      - alertname: BatonServerStuck
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, instance: b }
            exp_annotations: { summary: "b is stuck, most likely on its disk", runbook: a-server-has-stopped }
      - alertname: BatonServersUnreachable
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: warning, instance: g }
            exp_annotations: { summary: 2 servers do not answer g, runbook: a-server-has-stopped }
      - alertname: BatonVotesForgotten
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: warning, instance: c, path: votes_forgotten }
            exp_annotations: { summary: "c has an old disk, or another server has its key", runbook: replace-a-disk }
      - alertname: BatonVotesForgotten
        eval_time: 13m
        exp_alerts:
          - exp_labels: { severity: warning, instance: d, path: votes_forgotten }
            exp_annotations: { summary: "d has an old disk, or another server has its key", runbook: replace-a-disk }

  - name: halted groups, and the neighbour that waits for them
    interval: 10s
    input_series:
      - { series: 'baton_server_region_lag_seconds{instance="a", region="0"}', values: 0+10x30 }
      - { series: 'baton_server_region_lag_seconds{instance="a", region="1"}', values: 0+10x30 }
      - { series: 'baton_server_region_lag_seconds{instance="a", region="2"}', values: 0x30 }
      - { series: 'baton_server_region_standing{instance="a", region="0", standing="voting"}', values: 0x30 }
      - { series: 'baton_server_border_held{instance="a", region="2", neighbour="1"}', values: 40x30 }
      - { series: 'baton_server_border_held{instance="b", region="2", neighbour="1"}', values: 41x30 }
      - { series: 'baton_gateway_region_ok{instance="g", region="0"}', values: 0x30 }
      - { series: 'baton_gateway_region_ok{instance="g", region="1"}', values: 0x30 }
    alert_rule_test:
      - alertname: BatonTicksLate
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: 2 regions are over 2 s behind on a, runbook: late-ticks-and-held-borders }
      - alertname: BatonNotVoting
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: a is not a full voter in 1 regions, runbook: replace-a-disk }
      - alertname: BatonBorderHeld
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: warning, region: "2", neighbour: "1" }
            exp_annotations: { summary: Region 2 holds 41 at its border with 1, runbook: late-ticks-and-held-borders }
      - alertname: BatonRegionsUnwell
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, instance: g }
            exp_annotations:
              summary: 2 regions are late or out of reach, as seen from g
              runbook: late-ticks-and-held-borders

  - name: a stall whose reason keeps changing is one alert, which ends with it
    interval: 10s
    input_series:
      - { series: 'baton_server_region_stall_seconds{instance="a", region="0"}', values: 0 5 15 25 0 }
      - { series: 'baton_server_region_stall_reason{instance="a", region="0", reason="missing_inputs"}', values: 0 1 1 0 0 }
      - { series: 'baton_server_region_stall_reason{instance="a", region="0", reason="too_few_votes"}', values: 0 0 0 1 0 }
      - { series: 'baton_server_region_stall_seconds{instance="a", region="1"}', values: 0 0 0 0 0 }
      - { series: 'baton_server_region_stall_seconds{instance="b", region="2"}', values: 0 0 4 0 0 }
      - { series: 'baton_server_region_stall_reason{instance="b", region="2", reason="no_quorum"}', values: 0 0 1 0 0 }
    alert_rule_test:
      - alertname: BatonStalled
        eval_time: 20s
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations:
              summary: 1 regions have committed nothing for over 10 s on a
              reasons: "region 0: missing_inputs; its log says more"
              runbook: a-stalled-region
      - alertname: BatonStalled
        eval_time: 30s
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations:
              summary: 1 regions have committed nothing for over 10 s on a
              reasons: "region 0: too_few_votes; its log says more"
              runbook: a-stalled-region
      - { alertname: BatonStalled, eval_time: 40s, exp_alerts: [] }

  - name: a liar is named once, however many hold the proof
    interval: 10s
    input_series:
      - { series: 'baton_server_evidence{instance="a", server="2", agency="fire", offence="fork"}', values: 1x30 }
      - { series: 'baton_server_evidence{instance="b", server="2", agency="fire", offence="equivocation"}', values: 1x30 }
      - { series: 'baton_gateway_evidence{instance="g", server="2", agency="fire"}', values: 2x30 }
      - { series: 'baton_server_border_severed{instance="a", region="0", neighbour="1"}', values: 0 1x29 }
      - { series: 'baton_server_region_leader_changes_total{instance="a", region="1"}', values: 0+1x30 }
    alert_rule_test:
      - alertname: BatonMisbehaviourProven
        eval_time: 0s
        exp_alerts:
          - exp_labels: { severity: critical, server: "2", agency: fire }
            exp_annotations: { summary: Server 2 of fire is proven to have lied, runbook: read-evidence }
      - alertname: BatonBorderSevered
        eval_time: 10s
        exp_alerts:
          - exp_labels: { severity: critical, region: "0", neighbour: "1" }
            exp_annotations: { summary: "Region 1 has forked, and 0 has severed their border", runbook: a-severed-border }
      - alertname: BatonLeadersChurn
        eval_time: 4m
        exp_alerts:
          - exp_labels: { severity: warning, region: "1" }
            exp_annotations: { summary: Region 1 keeps changing its leader, runbook: late-ticks-and-held-borders }

  - name: a clock that is off either way is named, and one that is nearly right is not
    interval: 10s
    input_series:
      - { series: 'baton_gateway_clock_error_seconds{instance="slow"}', values: -30x12 }
      - { series: 'baton_gateway_clock_error_seconds{instance="fast"}', values: 2x12 }
      - { series: 'baton_gateway_clock_error_seconds{instance="near"}', values: 0.2x12 }
    alert_rule_test:
      - alertname: BatonClockWrong
        eval_time: 90s
        exp_alerts:
          - exp_labels: { severity: warning, instance: slow }
            exp_annotations: { summary: The clock of slow is 30s off, runbook: a-wrong-clock }
          - exp_labels: { severity: warning, instance: fast }
            exp_annotations: { summary: The clock of fast is 2s off, runbook: a-wrong-clock }

  - name: an agency that stays throttled is named with its quota, and a short burst is not
    interval: 10s
    input_series:
      - { series: 'baton_server_region_throttled{region="0", agency="fire", quota="records_max"}', values: 1x9 }
      - { series: 'baton_server_region_throttled{region="0", agency="police", quota="records_max"}', values: 1 stale }
      - { series: 'baton_server_region_throttled{region="0", agency="rail", quota="records_max"}', values: 0x9 }
    alert_rule_test:
      - alertname: BatonAgencyThrottled
        eval_time: 60s
        exp_alerts:
          - exp_labels: { severity: warning, agency: fire, quota: records_max }
            exp_annotations: { summary: fire is held back by its quota records_max, runbook: a-throttled-agency }

  - name: a recorder that is about to lose its place
    interval: 10s
    input_series:
      - { series: 'baton_server_recorder_at_risk{instance="a"}', values: 0x3 1x9 }
      - { series: 'baton_server_recorders_will_hold{instance="a"}', values: 0x3 1x9 }
    alert_rule_test:
      - { alertname: BatonRecorderAtRisk, eval_time: 30s, exp_alerts: [] }
      - alertname: BatonRecorderAtRisk
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: Our recorder is down or far behind
              runbook: a-recorder-that-is-behind
      - { alertname: BatonWorldWillBeHeld, eval_time: 30s, exp_alerts: [] }
      - alertname: BatonWorldWillBeHeld
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: No recorder of some region keeps up, so the world is or will be held
              runbook: a-recorder-that-is-behind

  - name: recorders that are down, stuck, behind or short of room, beside one that is well
    interval: 10s
    input_series:
      - { series: 'up{job="baton-recorder", instance="a"}', values: 1 0x99 }
      - { series: 'baton_recorder_syncs_total{instance="b"}', values: 7x99 }
      - { series: 'baton_recorder_lag_seconds{instance="c"}', values: 45x99 }
      - { series: 'baton_recorder_gaps_total{instance="d"}', values: 2x99 }
      - { series: 'baton_recorder_free_bytes{instance="e"}', values: 500-1x99 }
      - { series: 'baton_recorder_syncs_total{instance="well"}', values: 0+10x99 }
      - { series: 'baton_recorder_lag_seconds{instance="well"}', values: 90 60 0x97 }
      - { series: 'baton_recorder_gaps_total{instance="well"}', values: 0x99 }
      - { series: 'baton_recorder_free_bytes{instance="well"}', values: 5000-1x99 }
    alert_rule_test:
      - alertname: BatonRecorderDown
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical, job: baton-recorder, instance: a }
            exp_annotations: { summary: The recorder at a saves nothing, runbook: a-recorder-that-is-behind }
          - exp_labels: { severity: critical, instance: b }
            exp_annotations: { summary: The recorder at b saves nothing, runbook: a-recorder-that-is-behind }
      - alertname: BatonRecorderBehind
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: warning, instance: c }
            exp_annotations: { summary: The recorder at c is 45s behind, runbook: a-recorder-that-is-behind }
      - alertname: BatonRecordingGap
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical, instance: d }
            exp_annotations: { summary: The recorder at d has lost ticks, runbook: a-recorder-that-is-behind }
      - alertname: BatonRecordingGap
        eval_time: 15m
        exp_alerts: []
      - alertname: BatonRecorderDiskFilling
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: warning, instance: e }
            exp_annotations: { summary: The disk of the recorder at e will be full within two hours, runbook: a-recorder-that-is-behind }
