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
      - { series: 'baton_server_region_standing{instance="a", region="0", standing="rejoining"}', values: 0 _ _ 1 1 0x28 }
      - { series: 'baton_server_paths_total{instance="a", path="leader_changed"}', values: 50 _ _ 0 1x29 }
      - { series: 'baton_server_border_held{instance="a", region="0", neighbour="1"}', values: 0 _ _ 9 9 0x28 }
      - { series: 'baton_server_border_severed{instance="a", region="0", neighbour="1"}', values: 0x33 }
      - { series: 'baton_server_paths_total{instance="a", path="votes_forgotten"}', values: 0x33 }
      - { series: 'baton_server_paths_total{instance="a", path="leader_late"}', values: 0+1x33 }
      - { series: 'baton_gateway_unwell_regions{instance="g"}', values: 0 1 0x31 }
      - { series: 'baton_gateway_unreachable_servers{instance="g"}', values: 0 1 1 0x30 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[10m])', eval_time: 5m, exp_samples: [] }

  - name: a dead server of ours is one alert
    interval: 10s
    input_series:
      - { series: 'up{job="baton-server", instance="a"}', values: 1 0x60 }
      - { series: 'up{job="baton-server", instance="b"}', values: 1x61 }
      - { series: 'baton_server_paths_total{instance="b", path="leader_changed"}', values: 0 3x60 }
      - { series: 'baton_gateway_unreachable_servers{instance="g"}', values: 0 1x60 }
      - { series: 'baton_gateway_unreachable_servers{instance="h"}', values: 0 1x60 }
    promql_expr_test:
      - expr: count by (alertname) (count_over_time(ALERTS{alertstate="firing"}[10m]))
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="BatonDown"}', value: 1 }]
    alert_rule_test:
      - alertname: BatonDown
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, job: baton-server }
            exp_annotations:
              summary: "1 of baton-server do not answer"
              where: "a; "
              runbook: a-server-has-stopped

  - name: another agency's dead server is one alert, even beside one of ours
    interval: 10s
    input_series:
      - { series: 'up{job="baton-server", instance="a"}', values: 0x61 }
      - { series: 'baton_gateway_unreachable_servers{instance="g"}', values: 1 2x60 }
      - { series: 'baton_gateway_unreachable_servers{instance="h"}', values: 1 2x60 }
    promql_expr_test:
      - expr: count by (alertname) (count_over_time(ALERTS{alertstate="firing"}[10m]))
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="BatonDown"}', value: 1 }, { labels: '{alertname="BatonServersUnreachable"}', value: 1 }]
    alert_rule_test:
      - alertname: BatonServersUnreachable
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "1 servers do not answer a gateway"
              where: "g; h; "
              runbook: a-server-has-stopped

  - name: another agency's site that is cut off is one alert
    interval: 10s
    input_series:
      - { series: 'baton_server_paths_total{instance="a", path="leader_changed"}', values: 0 3x60 }
      - { series: 'baton_server_paths_total{instance="b", path="leader_changed"}', values: 0 3x60 }
      - { series: 'baton_server_region_lag_seconds{instance="a"}', values: 0 1 0x59 }
      - { series: 'baton_server_region_lag_seconds{instance="b"}', values: 0 1 0x59 }
      - { series: 'baton_gateway_unreachable_servers{instance="g"}', values: 0 200x60 }
      - { series: 'baton_gateway_unreachable_servers{instance="h"}', values: 0 200x60 }
      - { series: 'baton_gateway_unwell_regions{instance="g"}', values: 0 900 0x59 }
      - { series: 'baton_gateway_unwell_regions{instance="h"}', values: 0 900 0x59 }
    promql_expr_test:
      - expr: count by (alertname) (count_over_time(ALERTS{alertstate="firing"}[10m]))
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="BatonServersUnreachable"}', value: 1 }]

  - name: our site is one alert when it is cut off from Prometheus
    interval: 10s
    input_series:
      - { series: 'up{job="baton-server", instance="a"}', values: 1 0x60 }
      - { series: 'up{job="baton-server", instance="b"}', values: 1 0x60 }
      - { series: 'up{job="baton-server", instance="c"}', values: 1 0x60 }
      - { series: 'baton_gateway_unreachable_servers{instance="g"}', values: 0 3x60 }
      - { series: 'baton_gateway_unreachable_servers{instance="h"}', values: 0 3x60 }
    promql_expr_test:
      - expr: count by (alertname) (count_over_time(ALERTS{alertstate="firing"}[10m]))
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="BatonDown"}', value: 1 }]
    alert_rule_test:
      - alertname: BatonDown
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, job: baton-server }
            exp_annotations:
              summary: "3 of baton-server do not answer"
              where: "a; b; c; "
              runbook: a-server-has-stopped

  - name: our site is one alert when it is cut off from the world
    interval: 10s
    input_series:
      - { series: 'baton_recorder_lag_seconds{instance="r"}', values: 0+10x61 }
      - { series: 'baton_server_region_stall_seconds{instance="a"}', values: 0+10x61 }
      - { series: 'baton_server_region_stall_seconds{instance="b"}', values: 0+10x61 }
      - { series: 'baton_server_region_stall_reason{instance="a", reason="no_quorum"}', values: 0 20x60 }
      - { series: 'baton_server_region_stall_reason{instance="b", reason="no_quorum"}', values: 0 20x60 }
      - { series: 'baton_server_region_lag_seconds{instance="a"}', values: 0+10x61 }
      - { series: 'baton_server_region_lag_seconds{instance="b"}', values: 0+10x61 }
      - { series: 'baton_server_border_held{instance="a"}', values: 0 7x60 }
      - { series: 'baton_server_border_held{instance="b"}', values: 0 7x60 }
      - { series: 'baton_gateway_unreachable_servers{instance="g"}', values: 0 600x60 }
      - { series: 'baton_gateway_unreachable_servers{instance="h"}', values: 0 600x60 }
      - { series: 'baton_gateway_unwell_regions{instance="g"}', values: 0 4096x60 }
      - { series: 'baton_gateway_unwell_regions{instance="h"}', values: 0 4096x60 }
    promql_expr_test:
      - expr: count by (alertname) (count_over_time(ALERTS{alertstate="firing"}[10m]))
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="BatonStalled"}', value: 1 }]

  - name: a halted group in which we have a seat is one alert, until the end of its catching up
    interval: 10s
    input_series:
      - { series: 'baton_server_region_stall_seconds{instance="a"}', values: 0+10x30 0x30 }
      - { series: 'baton_server_region_lag_seconds{instance="a"}', values: 0+10x30 100 0x29 }
      - { series: 'baton_server_region_standing{instance="a", standing="doubtful"}', values: 0 5x30 0x29 }
      - { series: 'baton_server_border_held{instance="b"}', values: 0 40x31 0x28 }
      - { series: 'baton_gateway_unreachable_servers{instance="g"}', values: 0 2x29 0x30 }
      - { series: 'baton_gateway_unreachable_servers{instance="h"}', values: 0 2x29 0x30 }
      - { series: 'baton_gateway_unwell_regions{instance="g"}', values: 0 5x30 0x29 }
      - { series: 'baton_gateway_unwell_regions{instance="h"}', values: 0 5x30 0x29 }
    promql_expr_test:
      - expr: count by (alertname) (count_over_time(ALERTS{alertstate="firing"}[10m]))
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="BatonStalled"}', value: 1 }]

  - name: a halted group of other agencies is one alert
    interval: 10s
    input_series:
      - { series: 'baton_recorder_lag_seconds{instance="r"}', values: 0+10x61 }
      - { series: 'baton_server_border_held{instance="a"}', values: 0 40x60 }
      - { series: 'baton_server_border_held{instance="b"}', values: 0 40x60 }
      - { series: 'baton_gateway_unreachable_servers{instance="g"}', values: 0 2x60 }
      - { series: 'baton_gateway_unreachable_servers{instance="h"}', values: 0 2x60 }
      - { series: 'baton_gateway_unwell_regions{instance="g"}', values: 0 5x60 }
      - { series: 'baton_gateway_unwell_regions{instance="h"}', values: 0 5x60 }
    promql_expr_test:
      - expr: count by (alertname) (count_over_time(ALERTS{alertstate="firing"}[10m]))
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="BatonRegionsUnwell"}', value: 1 }]
    alert_rule_test:
      - alertname: BatonRegionsUnwell
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "5 regions are late or out of a gateway's reach"
              where: "g; h; "
              runbook: late-ticks-and-held-borders

  - name: a group that falls behind is one alert, and the next fault shows when it is over
    interval: 10s
    input_series:
      - { series: 'baton_server_region_lag_seconds{instance="a"}', values: 0 3+1x20 0x40 }
      - { series: 'baton_server_region_lag_seconds{instance="b"}', values: 0 3+1x20 0x40 }
      - { series: 'baton_server_border_held{instance="a"}', values: 0 40x60 }
      - { series: 'baton_server_border_held{instance="b"}', values: 0 40x60 }
      - { series: 'baton_gateway_unwell_regions{instance="g"}', values: 0 5x20 0x40 }
      - { series: 'baton_gateway_unwell_regions{instance="h"}', values: 0 5x20 0x40 }
    promql_expr_test:
      - expr: count by (alertname) (count_over_time(ALERTS{alertstate="firing"}[4m]))
        eval_time: 4m
        exp_samples: [{ labels: '{alertname="BatonTicksLate"}', value: 1 }]
    alert_rule_test:
      - alertname: BatonTicksLate
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "2 servers have regions that are over 2 s behind"
              where: "a; b; "
              runbook: late-ticks-and-held-borders
      - alertname: BatonBorderHeld
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "One server's regions hold 40 entities at their borders"
              where: "a; b; "
              runbook: late-ticks-and-held-borders

  - name: a server that is stuck is one alert
    interval: 10s
    input_series:
      - { series: 'baton_server_reading_age_seconds{instance="b"}', values: 1+10x61 }
      - { series: 'baton_server_healthy{instance="b"}', values: 0x61 }
      - { series: 'baton_gateway_unreachable_servers{instance="g"}', values: 0 1x60 }
      - { series: 'baton_gateway_unreachable_servers{instance="h"}', values: 0 1x60 }
    promql_expr_test:
      - expr: count by (alertname) (count_over_time(ALERTS{alertstate="firing"}[10m]))
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="BatonServerStuck"}', value: 1 }]
    alert_rule_test:
      - alertname: BatonServerStuck
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "1 servers are stuck, most likely on their disks"
              where: "b; "
              runbook: a-server-has-stopped

  - name: a start that hangs is one alert, and one that takes a minute is none
    interval: 10s
    input_series:
      - { series: 'baton_server_healthy{instance="a"}', values: 0x61 }
      - { series: 'baton_server_healthy{instance="b"}', values: 0x6 1x54 }
      - { series: 'baton_server_reading_age_seconds{instance="b"}', values: _x6 1x55 }
      - { series: 'baton_gateway_unreachable_servers{instance="g"}', values: 2x6 1x54 }
      - { series: 'baton_gateway_unreachable_servers{instance="h"}', values: 2x6 1x54 }
    promql_expr_test:
      - expr: count by (alertname) (count_over_time(ALERTS{alertstate="firing"}[10m]))
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="BatonServerNotStarting"}', value: 1 }]
    alert_rule_test:
      - alertname: BatonServerNotStarting
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "1 servers have been reading their disks for five minutes"
              where: "a; "
              runbook: a-server-has-stopped

  - name: servers that are on an old disk, or do not vote
    interval: 10s
    input_series:
      - { series: 'baton_server_paths_total{instance="c", path="votes_forgotten"}', values: 3x99 }
      - { series: 'baton_server_paths_total{instance="d", path="votes_forgotten"}', values: 0x70 3x28 }
      - { series: 'baton_server_region_standing{instance="a", standing="rejoining"}', values: 1x30 }
      - { series: 'baton_server_region_standing{instance="b", standing="voting"}', values: 9x30 }
    alert_rule_test:
      - alertname: BatonNotVoting
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "1 servers are not full voters in all their regions"
              where: "a; "
              runbook: replace-a-disk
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
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "1 servers have regions that have committed nothing for over 10 s"
              reasons: "missing_inputs; no_quorum; their logs say more"
              where: "a; "
              runbook: a-stalled-region
      - alertname: BatonStalled
        eval_time: 30s
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "1 servers have regions that have committed nothing for over 10 s"
              reasons: "too_few_votes; their logs say more"
              where: "a; "
              runbook: a-stalled-region
      - { alertname: BatonStalled, eval_time: 40s, exp_alerts: [] }

  - name: a liar is named once, however many hold the proof
    interval: 10s
    input_series:
      - { series: 'baton_server_evidence{instance="a", server="2", agency="fire", offence="fork"}', values: 1x30 }
      - { series: 'baton_server_evidence{instance="b", server="2", agency="fire", offence="equivocation"}', values: 1x30 }
      - { series: 'baton_gateway_evidence{instance="g", server="2", agency="fire"}', values: 2x30 }
      - { series: 'baton_server_border_severed{instance="a", region="0", neighbour="1"}', values: 0 1x29 }
      - { series: 'baton_server_paths_total{instance="a", path="leader_changed"}', values: 0+1x30 }
    alert_rule_test:
      - alertname: BatonMisbehaviourProven
        eval_time: 0s
        exp_alerts:
          - exp_labels: { severity: critical, server: "2", agency: fire }
            exp_annotations: { summary: Server 2 of fire is proven to have lied, runbook: read-evidence }
      - alertname: BatonBorderSevered
        eval_time: 10s
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "A region has forked, and 1 servers have severed borders with it"
              where: "a; "
              runbook: a-severed-border
      - alertname: BatonLeadersChurn
        eval_time: 4m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "1 servers have regions that keep changing their leader"
              where: "a; "
              runbook: late-ticks-and-held-borders

  - name: a clock that is off either way is named, and one that is nearly right is not
    interval: 10s
    input_series:
      - { series: 'baton_server_clock_error_seconds{instance="slow"}', values: -30x12 }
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

  - name: a gateway that is short of memory, beside one that is not
    interval: 10s
    input_series:
      - { series: 'baton_gateway_regions_without_memory{instance="a"}', values: 3x9 }
      - { series: 'baton_gateway_regions_without_memory{instance="well"}', values: 0x9 }
    alert_rule_test:
      - alertname: BatonGatewayShortOfMemory
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: a has no memory for 3 regions, runbook: late-ticks-and-held-borders }
