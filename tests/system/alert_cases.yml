# Input for `promtool test rules`. Each case lists all alerts that must be firing.
rule_files: [../../packaging/prometheus/alerts.yml]
tests:
  - name: healthy sites raise nothing
    interval: 1m
    input_series:
      - {series: 'tidemark_status_available{site="source"}', values: 1x30}
      - {series: 'tidemark_status_available{site="recovery"}', values: 1x30}
      - {series: 'tidemark_group_lagging{group="db",site="source"}', values: 0x30}
      - {series: 'tidemark_group_state{group="db",site="source",state="replicating"}', values: 1x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
  - name: a bulk overwrite alerts for an hour, and a failing or damaged archive while that lasts
    interval: 1m
    input_series:
      - {series: 'tidemark_group_bulk_overwrite_age_seconds{group="db",site="recovery"}', values: 0+60x70}
      - {series: 'tidemark_archive_failing{group="web",site="recovery"}', values: 1x70}
      - {series: 'tidemark_archive_damaged_spans{group="web",site="recovery"}', values: 2x10 0x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing",group!=""})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TidemarkBulkOverwrite"}', value: 1}
          - {labels: '{alertname="TidemarkArchiveBehind"}', value: 1}
          - {labels: '{alertname="TidemarkArchiveDamaged"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing",group!=""})
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="TidemarkArchiveBehind"}', value: 1}
  - name: a dead source site raises each alert once
    interval: 1m
    input_series:
      - {series: 'tidemark_status_available{site="recovery"}', values: 1x30}
      - {series: 'tidemark_group_lagging{group="db",site="recovery",instance="recovery0"}', values: 1x30}
      - {series: 'tidemark_group_lagging{group="db",site="recovery",instance="recovery1"}', values: 1x30}
      - {series: 'tidemark_certificate_expiry_timestamp_seconds{node="db1",site="recovery"}', values: 86400x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TidemarkGroupLagging"}', value: 1}
          - {labels: '{alertname="TidemarkSiteUnavailable"}', value: 1}
          - {labels: '{alertname="TidemarkCertificateExpiring"}', value: 1}
  - name: a brief lag does not restart the wait for a lasting reason
    interval: 1m
    input_series:
      - {series: 'tidemark_group_health{group="db",site="recovery"}', values: 1x5 2 1x8}
    promql_expr_test:
      - expr: count by (group) (ALERTS{alertstate="firing",alertname="TidemarkGroupNotProtected"})
        eval_time: 12m
        exp_samples:
          - {labels: '{group="db"}', value: 1}
  - name: a group without lag raises alerts if it cannot fail over or has another reason
    interval: 1m
    input_series:
      - {series: 'tidemark_status_available{site="source"}', values: 1x30}
      - {series: 'tidemark_status_available{site="recovery"}', values: 1x30}
      - {series: 'tidemark_group_failover_ready{group="db",site="recovery"}', values: 0x30}
      - {series: 'tidemark_group_health{group="web",site="recovery"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TidemarkFailoverImpossible",group="db"}', value: 1}
          - {labels: '{alertname="TidemarkGroupNotProtected",group="web"}', value: 1}
