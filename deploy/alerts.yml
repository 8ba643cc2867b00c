# Example Prometheus rules, for one cluster scraped as job="tidelog". The thresholds are starting points.
# After a change, run `promtool test rules alerts.test.yml`.
groups:
  - name: tidelog
    rules:
      - alert: TidelogHasNoController
        expr: absent(tidelog_controller == 1)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No node in reach leads the metadata group. Until one does, nothing is repaired or resharded.

      - alert: TidelogGroupsHaveNoLeader
        expr: tidelog_leaderless_groups > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is cut off, or some partitions have lost their majority."

      - alert: TidelogDiskIsFull
        expr: tidelog_disk_full == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} refuses records. Add room or nodes, or shorten retention."

      # Only the metadata group's leader has this figure. `max` keeps the alert going when the leader changes.
      - alert: TidelogClusterIsUnhealthy
        expr: max(tidelog_cluster_problems) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: Some data lacks its full count of good replicas. `tidelog status` says which.

      - alert: TidelogNodeIsDown
        expr: up{job="tidelog"} == 0 or tidelog_ready == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is down or outside the cluster. Check `tidelog status`."

      - alert: TidelogNodeIsStillRecovering
        expr: tidelog_recovering_groups > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has not caught up since it started, and does not vote."

      # Where the age is not known, it goes by five minutes of the stream's records.
      # `max by` keeps the alert going when the metadata group's leader changes.
      - alert: TidelogGroupIsBehind
        expr: >
          max by (stream, group) (tidelog_group_lag_seconds) > 300
          or (max by (stream, group) (tidelog_group_lag_records unless tidelog_group_lag_seconds)
            > on (stream) group_left 1000 + 300 * max by (stream) (tidelog_stream_records_per_second))
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Group {{ $labels.group }} is over five minutes behind {{ $labels.stream }}. Check `tidelog group describe`."

      - alert: TidelogKeyTablesAreNearlyFull
        expr: tidelog_key_table_bytes / tidelog_key_table_limit_bytes >= 0.75
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} will soon refuse new keys and Kafka producers. Raise --memory, or add nodes."

      - alert: TidelogIsRefusingNewKeys
        expr: tidelog_refusing_new_keys == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} refuses new keys and Kafka producers. Raise --memory, or add nodes."

      - alert: TidelogHasStrays
        # A node's series for a stream may begin with strays, which is no increase.
        expr: >-
          sum by (stream) (
            increase(tidelog_numbered_readings_total{verdict=~"stray|passed"}[30m]) > 0
            or (tidelog_numbered_readings_total{verdict=~"stray|passed"} > 0
              unless last_over_time(tidelog_numbered_readings_total[1h] offset 30m)))
        labels: { severity: ticket }
        annotations:
          summary: "Readings of {{ $labels.stream }} are kept and not delivered. `tidelog top` names their keys, and `tidelog stream strays` prints them."

      - alert: TidelogIsSlowingProducers
        expr: rate(tidelog_busy_refusals_total[5m]) > 0 or rate(tidelog_credit_cuts_total[5m]) > 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps pushing back on producers. Add nodes."

      - alert: TidelogLoopIsNearlyFull
        expr: rate(tidelog_loop_busy_seconds_total[5m]) > 0.8
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has little slack left for a neighbour's failure. Add nodes."

      - alert: TidelogCertificateExpiresSoon
        expr: tidelog_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within two weeks. Run `tidelog certs --renew`."

      - alert: TidelogIdentityFileIsRejected
        expr: tidelog_identity_file_rejected == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps its old certificates, and might not start again. Its log says why."

      - alert: TidelogAuditTrailIsStuck
        expr: min_over_time(tidelog_unsaved_audit_entries[5m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot save the audit trail. Until it can, only its log has those entries."

      - alert: TidelogObjectStoreIsFailing
        expr: tidelog_object_store_failing == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot use the object store. `tidelog status` says why."

      - alert: TidelogArchivingIsLate
        expr: max(tidelog_oldest_unarchived_seconds) > 900
        for: 5m
        labels: { severity: page }
        annotations:
          summary: History is not reaching the object store. Disks are filling, and a restore would lose it.

      - alert: TidelogCutsAreLate
        expr: max(tidelog_cut_age_seconds) > 60
        for: 2m
        labels: { severity: page }
        annotations:
          summary: New records are not reaching the object store, or some partition's are not. Losing the cluster would lose them.

      - alert: TidelogObjectIsMissingOrDamaged
        expr: tidelog_bad_objects > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Some history cannot be read. `tidelog status` names the object. Put an earlier version of it back.
