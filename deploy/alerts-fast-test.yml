# Run with: promtool test rules deploy/alerts-fast-test.yml
# Nodes are scraped every 15 s. Each fault begins just after the scrape at 1m, and is looked for at 2m.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy producer raises nothing while a payout runs
    interval: 15s
    input_series:
      - { series: 'up{job="marrowgate"}', values: 1x20 }
      - { series: 'process_start_time_seconds{job="marrowgate"}', values: 1000x20 }
      - { series: 'marrowgate_producer{role="producer"}', values: 1x20 }
      - { series: marrowgate_confirmed_height, values: 1+7x20 }
      - { series: marrowgate_final_margin, values: 19x20 }
      - { series: marrowgate_final_quorum, values: 41x20 }
      - { series: marrowgate_producers, values: 60x20 }
      - { series: marrowgate_urgent_computations, values: 1x20 }
      - { series: marrowgate_urgent_step_blocks, values: 0x20 }
      - { series: marrowgate_urgent_unplaced_calls, values: 0x5 1 0x14 }
      - { series: 'marrowgate_producer_sync_seconds{producer="a"}', values: 0.002x20 }
      - { series: 'marrowgate_producer_disk_strained{producer="a"}', values: 0x5 1 0x14 }
      - { series: 'marrowgate_producer_link_strained{producer="a"}', values: 0x20 }
      - { series: 'marrowgate_producer_processor_strained{producer="a"}', values: 0x5 1 0x14 }
      - { series: 'marrowgate_wait_stage_seconds_sum{stage="prepare"}', values: 0+2x20 }
      - { series: 'marrowgate_wait_stage_seconds_sum{stage="commit"}', values: 0+1x20 }
      - { series: 'marrowgate_wait_stage_seconds_count{stage="commit"}', values: 0+7x20 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[5m])', eval_time: 5m, exp_samples: [] }

  - name: each fault fires within a minute
    interval: 15s
    input_series:
      - { series: 'marrowgate_wait_stage_seconds_sum{instance="wait",stage="prepare"}', values: 0+2x4 22+14x4 }
      - { series: 'marrowgate_wait_stage_seconds_sum{instance="wait",stage="commit"}', values: 0+1x9 }
      - { series: 'marrowgate_wait_stage_seconds_count{instance="wait",stage="commit"}', values: 0+7x9 }
      - { series: 'marrowgate_producer_disk_strained{producer="disk"}', values: 0x4 1x4 }
      - { series: 'marrowgate_producer_disk_strained{producer="hung"}', values: 0x9 }
      - { series: 'marrowgate_producer_sync_seconds{producer="hung"}', values: 0.002x4 12+15x4 }
      - { series: 'marrowgate_urgent_unplaced_calls{instance="no place"}', values: 0x4 1x4 }
      - { series: 'marrowgate_urgent_computations{instance="no place"}', values: 0x9 }
      - { series: 'marrowgate_producer_link_strained{producer="link"}', values: 0x4 1x4 }
      - { series: 'marrowgate_producer_processor_strained{producer="link"}', values: 0x9 }
      - { series: 'process_start_time_seconds{job="marrowgate",instance="restart"}', values: 1000x4 2000x4 }
      - { series: 'marrowgate_final_margin{instance="margin"}', values: 19x4 0x4 }
      - { series: 'marrowgate_final_quorum{instance="margin"}', values: 41x9 }
      - { series: 'marrowgate_producers{instance="margin"}', values: 60x9 }
      - { series: 'marrowgate_producer{instance="new key"}', values: 1x4 0x4 }
      - { series: 'marrowgate_producer{instance="labelled",role="producer"}', values: 0x9 }
      - { series: 'marrowgate_producer{instance="leaver",role="producer"}', values: 1x4 0x4 }
      - { series: 'marrowgate_removed{instance="leaver",role="producer"}', values: 0x4 1x4 }
      - { series: 'marrowgate_producer{instance="follower"}', values: 0x9 }
      - { series: 'marrowgate_urgent_computations{instance="outbid"}', values: 1x9 }
      - { series: 'marrowgate_urgent_step_blocks{instance="outbid"}', values: 0x4 7 15 2 10 17 }
      - { series: 'marrowgate_urgent_computations{instance="halt"}', values: 1x9 }
      - { series: 'marrowgate_confirmed_height{instance="halt"}', values: 0+7x4 28x4 }
    promql_expr_test:
      - expr: count by (alertname, instance, producer) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="MarrowgateRisingWait",instance="wait"}', value: 1 }
          - { labels: '{alertname="MarrowgateSlowSyncs",producer="disk"}', value: 1 }
          - { labels: '{alertname="MarrowgateSlowSyncs",producer="hung"}', value: 1 }
          - { labels: '{alertname="MarrowgatePayoutStalled",instance="no place"}', value: 1 }
          - { labels: '{alertname="MarrowgateStrainedMachine",producer="link"}', value: 1 }
          - { labels: '{alertname="MarrowgateRestarted",instance="restart"}', value: 1 }
          - { labels: '{alertname="MarrowgateNoMargin",instance="margin"}', value: 1 }
          - { labels: '{alertname="MarrowgateProducerIsFollower",instance="new key"}', value: 1 }
          - { labels: '{alertname="MarrowgateProducerIsFollower",instance="labelled"}', value: 1 }
          - { labels: '{alertname="MarrowgatePayoutStalled",instance="outbid"}', value: 1 }
          - { labels: '{alertname="MarrowgatePayoutStalled",instance="halt"}', value: 1 }
