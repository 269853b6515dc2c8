# Each `runbook` is a section of docs/operating.md. `promtool test rules alerts.test.yml` tests these.
#
# One fault fires one alert. An alert stands for all the servers or gateways that it concerns, and `where` names the
# first ten. The rules go from cause to effect: a later one waits longer, and is silent while an earlier one fires.
groups:
  - name: baton-server
    rules:
      - alert: BatonDown
        expr: count by (job) (max_over_time(up{job=~"baton-server|baton-gateway"}[30s]) == 0 and up offset 30s == 0)
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} of {{ $labels.job }} do not answer"
          where: >-
            {{ range $n, $it := printf "up{job='%s'} == 0" $labels.job | query | sortByLabel "instance" -}}
            {{ if lt $n 10 }}{{ $it.Labels.instance }}; {{ end }}{{ end -}}
          runbook: a-server-has-stopped

      - alert: BatonServerStuck
        expr: count(baton_server_reading_age_seconds > 15)
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} servers are stuck, most likely on their disks"
          where: >-
            {{ range $n, $it := query `baton_server_reading_age_seconds > 15` | sortByLabel "instance" -}}
            {{ if lt $n 10 }}{{ $it.Labels.instance }}; {{ end }}{{ end -}}
          runbook: a-server-has-stopped

      # A server has no other figures until it has read its disk.
      - alert: BatonServerNotStarting
        expr: count(baton_server_healthy and baton_server_healthy offset 5m unless last_over_time(baton_server_reading_age_seconds[5m]))
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} servers have been reading their disks for five minutes"
          where: >-
            {{ range $n, $it := query `baton_server_healthy unless baton_server_reading_age_seconds` | sortByLabel "instance" -}}
            {{ if lt $n 10 }}{{ $it.Labels.instance }}; {{ end }}{{ end -}}
          runbook: a-server-has-stopped

      # The reasons are not labels, since they change from round to round and the alert would flap.
      - alert: BatonStalled
        expr: count(max by (instance) (baton_server_region_stall_seconds) > 10)
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} servers have regions that have committed nothing for over 10 s"
          reasons: >-
            {{ range query "sum by (reason) (baton_server_region_stall_reason) > 0" | sortByLabel "reason" -}}
            {{ .Labels.reason }}; {{ end }}their logs say more
          where: >-
            {{ range $n, $it := query `max by (instance) (baton_server_region_stall_seconds) > 10` | sortByLabel "instance" -}}
            {{ if lt $n 10 }}{{ $it.Labels.instance }}; {{ end }}{{ end -}}
          runbook: a-stalled-region

      - alert: BatonTicksLate
        expr: >
          count(max by (instance) (baton_server_region_lag_seconds) > 2)
          unless on () ALERTS{alertname=~"BatonStalled|BatonServerStuck", alertstate="firing"}
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} servers have regions that are over 2 s behind"
          where: >-
            {{ range $n, $it := query `max by (instance) (baton_server_region_lag_seconds) > 2` | sortByLabel "instance" -}}
            {{ if lt $n 10 }}{{ $it.Labels.instance }}; {{ end }}{{ end -}}
          runbook: late-ticks-and-held-borders

      # A gateway sees every agency's servers, which its own agency cannot scrape.
      - alert: BatonRegionsUnwell
        expr: >
          max(baton_gateway_unwell_regions) > 0
          unless on () ALERTS{alertname=~"BatonStalled|BatonTicksLate", alertstate="firing"}
        for: 45s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} regions are late or out of a gateway's reach"
          where: >-
            {{ range $n, $it := query `baton_gateway_unwell_regions > 0` | sortByLabel "instance" -}}
            {{ if lt $n 10 }}{{ $it.Labels.instance }}; {{ end }}{{ end -}}
          runbook: late-ticks-and-held-borders

      - alert: BatonBorderHeld
        expr: >
          max(sum by (instance) (baton_server_border_held)) > 0
          unless on () ALERTS{alertname=~"BatonStalled|BatonTicksLate|BatonRegionsUnwell", alertstate="firing"}
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "One server's regions hold {{ $value }} entities at their borders"
          where: >-
            {{ range $n, $it := query `sum by (instance) (baton_server_border_held) > 0` | sortByLabel "instance" -}}
            {{ if lt $n 10 }}{{ $it.Labels.instance }}; {{ end }}{{ end -}}
          runbook: late-ticks-and-held-borders

      # Our own servers have alerts of their own, so they are taken off the count.
      - alert: BatonServersUnreachable
        expr: >
          max(baton_gateway_unreachable_servers) - (
            count(up{job="baton-server"} == 0 or baton_server_reading_age_seconds > 15
                  or (baton_server_healthy unless baton_server_reading_age_seconds))
            or vector(0)
          ) > 0
          unless on () ALERTS{alertname=~"BatonStalled|BatonRegionsUnwell", alertstate="firing"}
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} servers do not answer a gateway"
          where: >-
            {{ range $n, $it := query `baton_gateway_unreachable_servers > 0` | sortByLabel "instance" -}}
            {{ if lt $n 10 }}{{ $it.Labels.instance }}; {{ end }}{{ end -}}
          runbook: a-server-has-stopped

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

      - alert: BatonNotVoting
        expr: >
          count(sum by (instance) (baton_server_region_standing{standing!="voting"}) > 0)
          unless on () ALERTS{alertname=~"BatonStalled|BatonTicksLate", alertstate="firing"}
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} servers are not full voters in all their regions"
          where: >-
            {{ range $n, $it := query `sum by (instance) (baton_server_region_standing{standing!="voting"}) > 0` | sortByLabel "instance" -}}
            {{ if lt $n 10 }}{{ $it.Labels.instance }}; {{ end }}{{ end -}}
          runbook: replace-a-disk

      - alert: BatonLeadersChurn
        expr: >
          count(increase(baton_server_paths_total{path="leader_changed"}[5m]) > 10)
          unless on () ALERTS{alertname=~"BatonStalled|BatonTicksLate", alertstate="firing"}
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} servers have regions that keep changing their leader"
          where: >-
            {{ range $n, $it := query `increase(baton_server_paths_total{path="leader_changed"}[5m]) > 10` | sortByLabel "instance" -}}
            {{ if lt $n 10 }}{{ $it.Labels.instance }}; {{ end }}{{ end -}}
          runbook: late-ticks-and-held-borders

      - alert: BatonClockWrong
        expr: abs(baton_server_clock_error_seconds) > 0.5 or abs(baton_gateway_clock_error_seconds) > 0.5
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} off"
          runbook: a-wrong-clock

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
        expr: count(sum by (instance) (baton_server_border_severed) > 0)
        labels: { severity: critical }
        annotations:
          summary: "A region has forked, and {{ $value }} servers have severed borders with it"
          where: >-
            {{ range $n, $it := query `sum by (instance) (baton_server_border_severed) > 0` | sortByLabel "instance" -}}
            {{ if lt $n 10 }}{{ $it.Labels.instance }}; {{ end }}{{ end -}}
          runbook: a-severed-border

      - alert: BatonMisbehaviourProven
        expr: max by (server, agency) ({__name__=~"baton_(server|gateway)_evidence"}) > 0
        labels: { severity: critical }
        annotations:
          summary: "Server {{ $labels.server }} of {{ $labels.agency }} is proven to have lied"
          runbook: read-evidence

  - name: baton-gateway
    rules:
      - alert: BatonGatewayBehind
        expr: baton_gateway_behind_with_servers > 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is behind with what the servers send, and cannot tell how they are"
          runbook: late-ticks-and-held-borders

      - alert: BatonGatewayShortOfMemory
        expr: baton_gateway_regions_without_memory > 0
        for: 10s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has no memory for {{ $value }} regions"
          runbook: late-ticks-and-held-borders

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
        expr: >
          baton_recorder_lag_seconds > 30
          unless on () ALERTS{alertname=~"BatonStalled|BatonTicksLate|BatonRegionsUnwell", alertstate="firing"}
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
