# Each alert must stay quiet through what heals by itself, and fire when it does not.
rule_files: [alerts.yml]

tests:
  - name: a restart of the controller's node raises nothing
    interval: 1m
    input_series:
      - { series: 'up{job="tidelog", instance="a"}', values: 1 1 0 1x30 }
      - { series: 'tidelog_controller{instance="a"}', values: 1 1 stale 0x30 }
      - { series: 'tidelog_controller{instance="b"}', values: 0 0 0 1x30 }
      - { series: 'tidelog_cluster_problems{instance="b"}', values: _ _ _ 1 1 0x28 }
      - { series: 'tidelog_leaderless_groups{instance="b"}', values: 0 0 7 0x30 }
      - { series: 'tidelog_recovering_groups{instance="a"}', values: 0 0 _ 9 2 0x28 }
      - { series: 'tidelog_busy_refusals_total{instance="b"}', values: 0 0 50x31 }
      - { series: 'tidelog_loop_busy_seconds_total{instance="b"}', values: 0 20 80+20x31 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[30m])', eval_time: 30m, exp_samples: [] }

  - name: a lost majority pages, and the dead node gets a ticket
    interval: 1m
    input_series:
      - { series: 'up{job="tidelog", instance="a"}', values: 1 0x9 }
      - { series: 'tidelog_controller{instance="b"}', values: 1 0x9 }
      - { series: 'tidelog_leaderless_groups{instance="b"}', values: 0 7x9 }
    promql_expr_test:
      - expr: &firing count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="TidelogHasNoController", severity="page"}', value: 1 }
          - { labels: '{alertname="TidelogGroupsHaveNoLeader", severity="page"}', value: 1 }
          - { labels: '{alertname="TidelogNodeIsDown", severity="ticket"}', value: 1 }

  - name: no node answers at all
    interval: 1m
    input_series:
      - { series: 'up{job="tidelog", instance="a"}', values: 0x2 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="TidelogHasNoController", severity="page"}', value: 1 }

  - name: a repair that does not end is reported, through a change of controller
    interval: 1m
    input_series:
      - { series: 'tidelog_controller{instance="a"}', values: 1x8 0x8 }
      - { series: 'tidelog_controller{instance="b"}', values: 0x8 1x8 }
      - { series: 'tidelog_cluster_problems{instance="a"}', values: 1x8 stale }
      - { series: 'tidelog_cluster_problems{instance="b"}', values: _x9 1x8 }
      - { series: 'tidelog_recovering_groups{instance="c"}', values: 3x17 }
      - { series: 'tidelog_ready{instance="d"}', values: 0x17 }
    promql_expr_test:
      - expr: *firing
        eval_time: 16m
        exp_samples:
          - { labels: '{alertname="TidelogClusterIsUnhealthy", severity="ticket"}', value: 1 }
          - { labels: '{alertname="TidelogNodeIsStillRecovering", severity="ticket"}', value: 1 }
          - { labels: '{alertname="TidelogNodeIsDown", severity="ticket"}', value: 1 }

  - name: a node that is out of room and out of time
    interval: 1m
    input_series:
      - { series: 'tidelog_controller{instance="a"}', values: 1x25 }
      - { series: 'tidelog_disk_full{instance="a"}', values: 1x25 }
      - { series: 'tidelog_busy_refusals_total{instance="a"}', values: 0+100x25 }
      - { series: 'tidelog_loop_busy_seconds_total{instance="a"}', values: 0+54x25 }
    promql_expr_test:
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="TidelogDiskIsFull", severity="page"}', value: 1 }
          - { labels: '{alertname="TidelogIsSlowingProducers", severity="ticket"}', value: 1 }
          - { labels: '{alertname="TidelogLoopIsNearlyFull", severity="ticket"}', value: 1 }

  - name: key tables get a ticket before they are full, and page once they are
    interval: 1m
    input_series:
      - { series: 'tidelog_controller{instance="a"}', values: 1x25 }
      - { series: 'tidelog_key_table_bytes{instance="a"}', values: 70+1x25 }
      - { series: 'tidelog_key_table_limit_bytes{instance="a"}', values: 100x25 }
      - { series: 'tidelog_refusing_new_keys{instance="a"}', values: 0x19 1x5 }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TidelogKeyTablesAreNearlyFull", severity="ticket"}', value: 1 }
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="TidelogKeyTablesAreNearlyFull", severity="ticket"}', value: 1 }
          - { labels: '{alertname="TidelogIsRefusingNewKeys", severity="page"}', value: 1 }

  - name: an object store that stays down pages, and so does a damaged object
    interval: 1m
    input_series:
      - { series: 'tidelog_controller{instance="a"}', values: 1x25 }
      - { series: 'tidelog_object_store_failing{instance="a"}', values: 0 1x24 }
      - { series: 'tidelog_oldest_unarchived_seconds{instance="a"}', values: 0+60x25 }
      - { series: 'tidelog_cut_age_seconds{instance="a"}', values: 5x10 5+60x14 }
      - { series: 'tidelog_bad_objects{instance="b"}', values: 0x20 1x5 }
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="TidelogObjectStoreIsFailing", severity="ticket"}', value: 1 }
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="TidelogObjectStoreIsFailing", severity="ticket"}', value: 1 }
          - { labels: '{alertname="TidelogArchivingIsLate", severity="page"}', value: 1 }
          - { labels: '{alertname="TidelogCutsAreLate", severity="page"}', value: 1 }
          - { labels: '{alertname="TidelogObjectIsMissingOrDamaged", severity="page"}', value: 1 }

  - name: a group that has stopped is reported, and one that keeps up is not
    interval: 1m
    input_series:
      - { series: 'tidelog_controller{instance="a"}', values: 1x20 }
      - { series: 'tidelog_stream_records_per_second{instance="a", stream="s"}', values: 1000x20 }
      - { series: 'tidelog_group_lag_records{instance="a", stream="s", group="stopped"}', values: 0+60000x20 }
      - { series: 'tidelog_group_lag_records{instance="a", stream="s", group="live"}', values: 2000x20 }
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="TidelogGroupIsBehind", group="stopped"}', value: 1 }

  - name: one stuck slot is reported by its age, and a burst that is being worked off is not
    interval: 1m
    input_series:
      - { series: 'tidelog_controller{instance="a"}', values: 1x20 }
      - { series: 'tidelog_stream_records_per_second{instance="a", stream="s"}', values: 1000x20 }
      - { series: 'tidelog_group_lag_records{instance="a", stream="s", group="stuck"}', values: 0+30x20 }
      - { series: 'tidelog_group_lag_seconds{instance="a", stream="s", group="stuck"}', values: 0+60x20 }
      - { series: 'tidelog_group_lag_records{instance="a", stream="s", group="busy"}', values: 900000x20 }
      - { series: 'tidelog_group_lag_seconds{instance="a", stream="s", group="busy"}', values: 20x20 }
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 17m
        exp_samples:
          - { labels: '{alertname="TidelogGroupIsBehind", group="stuck"}', value: 1 }

  - name: a certificate that is about to expire is reported, and so is a bad file unless it is soon whole
    interval: 1m
    input_series:
      - { series: 'tidelog_controller{instance="a"}', values: 1x20 }
      - { series: 'tidelog_certificate_expiry_timestamp_seconds{instance="a"}', values: 7776000x20 }
      - { series: 'tidelog_certificate_expiry_timestamp_seconds{instance="b"}', values: 604800x20 }
      - { series: 'tidelog_identity_file_rejected{instance="a"}', values: 0x18 1 1 }
      - { series: 'tidelog_identity_file_rejected{instance="b"}', values: 0 1x19 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="TidelogCertificateExpiresSoon", instance="b"}', value: 1 }
          - { labels: '{alertname="TidelogIdentityFileIsRejected", instance="b"}', value: 1 }

  - name: strays get a ticket for a while, even as a node's first readings, and copies get none
    interval: 1m
    input_series:
      - { series: 'tidelog_controller{instance="a"}', values: 1x100 }
      - { series: 'tidelog_numbered_readings_total{instance="a", stream="old", verdict="stray"}', values: 0x40 500x60 }
      - { series: 'tidelog_numbered_readings_total{instance="a", stream="new", verdict="passed"}', values: _x40 3x60 }
      - { series: 'tidelog_numbered_readings_total{instance="a", stream="resent", verdict="copy"}', values: 0+9x100 }
    promql_expr_test:
      - expr: *firing
        eval_time: 45m
        exp_samples:
          - { labels: '{alertname="TidelogHasStrays", severity="ticket"}', value: 2 }
      - { expr: *firing, eval_time: 90m, exp_samples: [] }
