# Run with: promtool test rules deploy/alerts-test.yml
# Nodes are scraped once a minute, which is Prometheus's default.
rule_files: [alerts.yml]
evaluation_interval: 61s # so that no evaluation falls on the very instant of a scrape
tests:
  - name: a healthy node raises nothing
    interval: 1m
    input_series:
      - { series: 'up{job="marrowgate"}', values: 1x30 }
      - { series: marrowgate_ready, values: 1x30 }
      - { series: marrowgate_producer, values: 1x30 }
      - { series: marrowgate_voting, values: 1x30 }
      - { series: marrowgate_confirmed_height, values: 1+30x30 }
      - { series: marrowgate_final_height, values: 0+30x30 }
      - { series: marrowgate_missed_turns_total, values: 0x30 }
      - { series: marrowgate_mesh_peers, values: 3x30 }
      - { series: marrowgate_final_quorum, values: 3x30 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 30s, exp_samples: [] }
      - { expr: ALERTS, eval_time: 1m30s, exp_samples: [] }
      - { expr: ALERTS, eval_time: 10m30s, exp_samples: [] }
      - { expr: ALERTS, eval_time: 29m, exp_samples: [] }

  - name: a node that is cut off after five minutes pages within four more
    interval: 1m
    input_series:
      - { series: marrowgate_ready, values: 1x4 0x20 }
      - { series: marrowgate_confirmed_height, values: 0+30x4 150x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: [{ labels: '{alertname="MarrowgateNoBlocks"}', value: 1 }]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - { labels: '{alertname="MarrowgateNoBlocks"}', value: 1 }
          - { labels: '{alertname="MarrowgateNotReady"}', value: 1 }

  - name: blocks that stay unsaved page, and a short lag does not
    interval: 1m
    input_series:
      - { series: 'marrowgate_confirmed_height{instance="stuck"}', values: 100+30x10 }
      - { series: 'marrowgate_final_height{instance="stuck"}', values: 100x10 }
      - { series: 'marrowgate_confirmed_height{instance="sound"}', values: 100+30x10 }
      - { series: 'marrowgate_final_height{instance="sound"}', values: 98+30x10 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="MarrowgateFinalityLag",instance="stuck"}', value: 1 }]

  - name: lost blocks page, and a share that is being fetched is reported only after an hour
    interval: 1m
    input_series:
      - { series: 'marrowgate_missing_blocks{instance="lost"}', values: 64x10 }
      - { series: 'marrowgate_lacking_segments{instance="slow"}', values: 3x70 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="MarrowgateMissingBlocks",instance="lost"}', value: 1 }]
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples: [{ labels: '{alertname="MarrowgateLackingHistory",instance="slow"}', value: 1 }]

  - name: a backup that has not been read back for a month opens a ticket, and one of a week does not
    interval: 1m
    input_series:
      - { series: 'marrowgate_backup_check_age_seconds{instance="large"}', values: 2600000+60x70 }
      - { series: 'marrowgate_backup_check_age_seconds{instance="small"}', values: 600000+60x70 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples: [{ labels: '{alertname="MarrowgateBackupUnchecked",instance="large"}', value: 1 }]

  - name: a backup that stays behind pages, and a short outage does not
    interval: 1m
    input_series:
      - { series: 'marrowgate_backup_lag_seconds{instance="stuck"}', values: 1+60x10 }
      - { series: 'marrowgate_backup_lag_seconds{instance="sound"}', values: 1 1 1 1 30 90 1 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="MarrowgateBackupLag",instance="stuck"}', value: 1 }]
