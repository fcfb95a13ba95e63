# Every appliance reports all groups and appliances of its site, so each rule aggregates over the reporters.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkGroupLagging
        expr: max by (group) (tidemark_group_lagging) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The lag of group {{ $labels.group }} is unknown or above its limit"
          description: "Run `tidemark group status {{ $labels.group }}` for the reasons."
      - alert: TidemarkFailoverImpossible
        expr: min by (group) (tidemark_group_failover_ready) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} cannot fail over"
          description: "Run `tidemark group status {{ $labels.group }}` for the reasons."
      - alert: TidemarkGroupNotProtected
        expr: max by (group) (tidemark_group_health) >= 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} has not been fully protected for 10 minutes"
          description: "Run `tidemark group status {{ $labels.group }}` for the reasons."
      - alert: TidemarkGroupStatusUnknown
        expr: max by (group, site) (tidemark_group_status_known) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} has no coordinator at the {{ $labels.site }} site"
          description: "Check that site's etcd and appliances."
      - alert: TidemarkSiteUnavailable
        expr: >-
          absent(tidemark_status_available{site="source"} == 1)
          or absent(tidemark_status_available{site="recovery"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No appliance of a site reports its status"
          description: "Run `tidemark appliance list` with --site source and --site recovery."
      - alert: TidemarkGroupDegraded
        expr: >-
          max by (group) (tidemark_group_degraded{site="recovery", direction!="reverse"}
          or tidemark_group_degraded{site="source", direction="reverse"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} is missing a journal copy"
          description: "Run `tidemark group status {{ $labels.group }}` to see which one."
      - alert: TidemarkGroupNotReplicating
        expr: max by (group) (tidemark_group_state{state!="replicating"}) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} has not been replicating for 15 minutes"
          description: "It is initializing, tracking, resyncing, paused, rolling back or failed over."
      - alert: TidemarkSyncModePending
        expr: max by (group) (tidemark_group_mode{mode="sync_pending"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Synchronous mode is not in force for group {{ $labels.group }}"
          description: "Run `tidemark group status {{ $labels.group }}` to see the hosts that it waits for."
      - alert: TidemarkRetentionShortfall
        expr: >-
          max by (group) (tidemark_group_retention_shortfall{site="recovery", direction!="reverse"}
          or tidemark_group_retention_shortfall{site="source", direction="reverse"}) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The journal of group {{ $labels.group }} is too small for its retention"
          description: "Run `tidemark group update {{ $labels.group }}` with --archive, --journal-size or --retention."
      - alert: TidemarkBulkOverwrite
        expr: min by (group) (tidemark_group_bulk_overwrite_age_seconds{site="recovery"}) < 3600
        labels: {severity: warning}
        annotations:
          summary: "A large part of group {{ $labels.group }} was overwritten at an unusual rate"
          description: "If nobody expected that, open the point in last_bulk_overwrite of `tidemark group status {{ $labels.group }} --json`."
      - alert: TidemarkArchiveBehind
        expr: >-
          max by (group) (tidemark_archive_lag_seconds{site="recovery"}) > 60
          or max by (group) (tidemark_archive_failing{site="recovery"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The archive of group {{ $labels.group }} is behind, or its store fails"
          description: "Run `tidemark group status {{ $labels.group }}` for the cause."
      - alert: TidemarkArchiveDamaged
        expr: max by (group) (tidemark_archive_damaged_spans{site="recovery"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "The archive of group {{ $labels.group }} has missing or damaged objects"
          description: "`tidemark group status {{ $labels.group }} --json` names one, and has the affected points in archive.gaps."
      - alert: TidemarkApplianceDown
        expr: min by (appliance, site) (tidemark_appliance_alive) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Appliance {{ $labels.appliance }} at the {{ $labels.site }} site does not answer"
          description: "Restart it, or run `tidemark appliance remove` if it will not return."
      - alert: TidemarkDiskLow
        expr: min by (appliance) (tidemark_appliance_disk_available_bytes) < 10 * 2^30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Appliance {{ $labels.appliance }} has less than 10 GiB of free disk space"
          description: "Close test images, delete held bookmarks, or lower a group's journal size."
      - alert: TidemarkCertificateExpiring
        expr: min by (node) (tidemark_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.node }} or its authority expires within 30 days"
          description: "Run `tidemark certificate issue`, copy the files, and send the daemon SIGHUP."
