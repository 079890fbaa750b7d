# Prometheus alerts for nodes that are scraped at /metrics under the job "marrowgate".
# The windows suit 2 s blocks, and a scrape at least once a minute. With a scrape and an evaluation
# every 15 s, the first seven fire within a minute. The two test files beside this one check both paces.
groups:
  - name: marrowgate
    rules:
      - alert: MarrowgateRisingWait
        expr: >-
          sum without (stage) (
            irate(marrowgate_wait_stage_seconds_sum{stage=~"proposal|batches|execution|vote_sync|prepare|confirm|finalize|commit"}[3m])
          ) / ignoring (stage) irate(marrowgate_wait_stage_seconds_count{stage="commit"}[3m]) > 0.8
        for: 25s
        labels: { severity: page }
        annotations:
          summary: "Blocks are final {{ $value | humanizeDuration }} after their slot. `marrowgate producers` names who is slow."

      - alert: MarrowgateSlowSyncs
        # A producer names only its first cause, so a hung disk is looked for apart from that.
        expr: >-
          max by (producer) (marrowgate_producer_disk_strained) == 1
          or max by (producer) (marrowgate_producer_sync_seconds) > 5
        for: 25s
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.producer }} takes over 200 ms to save a vote."

      - alert: MarrowgateStrainedMachine
        expr: >-
          max by (producer) (marrowgate_producer_processor_strained + marrowgate_producer_link_strained) > 0
        for: 25s
        labels: { severity: ticket }
        annotations:
          summary: "The processor or the link of {{ $labels.producer }} cannot keep up. `marrowgate producers` says which."

      - alert: MarrowgateRestarted
        expr: changes(process_start_time_seconds{job="marrowgate"}[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "The node has restarted {{ $value }} times in ten minutes. If nobody did that, its log says why."

      - alert: MarrowgateNoMargin
        expr: marrowgate_final_margin < 1 and marrowgate_final_quorum < marrowgate_producers
        for: 25s
        labels: { severity: page }
        annotations:
          summary: No more producers may fail. `marrowgate producers` names those that have.

      - alert: MarrowgateProducerIsFollower
        expr: >-
          (marrowgate_producer{role="producer"} == 0
          or (marrowgate_producer == 0 and max_over_time(marrowgate_producer[1d]) == 1))
          unless marrowgate_removed == 1
        labels: { severity: page }
        annotations:
          summary: The node should be a producer, and only follows. Its key.json is not one that `marrowgate chain show` lists.

      - alert: MarrowgatePayoutStalled
        expr: >-
          marrowgate_urgent_unplaced_calls > 0
          or marrowgate_urgent_computations > 0
          and (
            max_over_time(marrowgate_urgent_step_blocks[1m]) > 8
            or idelta(marrowgate_confirmed_height[3m]) == 0
          )
        for: 10s
        labels: { severity: page }
        annotations:
          summary: A computation that tips or is reserved, such as a payout, gets few steps or none. It is outbid, others hold every place, or blocks have stopped.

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

      - alert: MarrowgateOtherTimeline
        expr: marrowgate_other_timelines > 0
        labels: { severity: page }
        annotations:
          summary: A peer is on another timeline, so one of the two has yet to join a restart. The log says which.

      - alert: MarrowgateOpenToAnyone
        expr: marrowgate_admission_undecided == 1
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: Anyone who reaches this node can copy every account. Run `marrowgate peers admit`, or set peers.admit_anyone.

      - alert: MarrowgateBackupLag
        expr: marrowgate_backup_lag_seconds > 60
        for: 2m
        labels: { severity: page }
        annotations:
          summary: The continuous backup lacks recent final blocks. The node's log says why.

      - alert: MarrowgateBackupUnchecked
        expr: marrowgate_backup_check_age_seconds > 30 * 86400
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: Some of the continuous backup has not been read back for 30 days. Run `backup verify`, and raise `backup.daily_check_bytes`.

      - alert: MarrowgateMissingBlocks
        expr: marrowgate_missing_blocks > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "No node can give {{ $value }} final blocks. /v1/holdings lists them. Restore a backup that has them."

      - alert: MarrowgateLackingHistory
        expr: marrowgate_lacking_segments > 0
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: The node has lacked some of its share of old blocks for an hour. Replace no other disk, and keep every backup.

      - alert: MarrowgateDiskLow
        expr: >-
          marrowgate_disk_free_bytes / marrowgate_disk_size_bytes < 0.1
          or predict_linear(marrowgate_disk_free_bytes[6h], 2 * 86400) < 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: The disk is nearly full, or will be in two days. The node stops when it is.
