# Prometheus alerts for nodes that are scraped at /metrics under the job "marrowgate".
# The windows suit 2 s blocks, and a scrape at least once a minute. alerts-test.yml tests them.
groups:
  - name: marrowgate
    rules:
      - alert: MarrowgateDown
        expr: up{job="marrowgate"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The node does not answer. If it stopped itself, its last log line says why.

      - alert: MarrowgateNotReady
        expr: marrowgate_ready == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: The node is behind or cut off, or the chain has stopped. /v1/health says which.

      - alert: MarrowgateNotVoting
        expr: marrowgate_producer == 1 and marrowgate_voting == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: The producer is not voting. It waits to hear from enough of the others.

      - alert: MarrowgateNoBlocks
        expr: marrowgate_confirmed_height == marrowgate_confirmed_height offset 2m
        labels: { severity: page }
        annotations:
          summary: No block is being confirmed. This node cannot reach a majority of the producers.

      - alert: MarrowgateFinalityLag
        expr: marrowgate_confirmed_height - marrowgate_final_height > 15
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} blocks are confirmed but not final. Too few producers are voting."

      - alert: MarrowgateMissedTurns
        expr: increase(marrowgate_missed_turns_total[30m]) > 2
        labels: { severity: ticket }
        annotations:
          summary: The producer is missing its turns. Check its clock, disk, load and links.

      - alert: MarrowgateNoMargin
        expr: marrowgate_final_margin < 1 and marrowgate_final_quorum < marrowgate_producers
        for: 45s
        labels: { severity: page }
        annotations:
          summary: No more producers may fail. `marrowgate producers` names those that have.

      - alert: MarrowgateWrongClock
        expr: abs(marrowgate_clock_error_seconds) > 0.5
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "The producer's clock is {{ $value }} s out. Check that NTP is running."

      - alert: MarrowgateFewPeers
        expr: marrowgate_producer == 1 and marrowgate_mesh_peers + 1 < marrowgate_final_quorum
        for: 2m
        labels: { severity: page }
        annotations:
          summary: The producer is linked to too few others to make a block final.

      - alert: MarrowgateNoUpstream
        expr: marrowgate_producer == 0 and marrowgate_upstream_peers == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: No node feeds this follower. Check its seeds.

      - alert: MarrowgateStepOverdue
        expr: marrowgate_oldest_step_blocks > marrowgate_step_gap_blocks
        labels: { severity: page }
        annotations:
          summary: A computation has gone {{ $value }} blocks without a step, which is a bug.

      - alert: MarrowgateLongLines
        expr: marrowgate_waiting_calls > 100000
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} calls are waiting. /v1/computations shows what they wait behind."

      - alert: MarrowgateDoubleVote
        expr: marrowgate_double_voters > 0
        labels: { severity: page }
        annotations:
          summary: A producer has voted twice. The API has the proof.

      - alert: MarrowgateDiskLow
        expr: >-
          marrowgate_disk_free_bytes / marrowgate_disk_size_bytes < 0.1
          or predict_linear(marrowgate_disk_free_bytes[6h], 2 * 86400) < 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: The disk is nearly full, or will be in two days. The node stops when it is.
