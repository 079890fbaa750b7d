# The promises that 0.4.0 dropped

A model-run comparison of the manuals found promises of 0.2.0 and 0.3.0 that the manual of 0.4.0 had dropped or weakened, mostly with no word in the changelog.
It had run no node, so a missing sentence did not show that anything had changed. This entry says which of them 0.5.0 keeps.

A Rust or web test that is named here was found by its name or read, and was not run for this entry. A path such as `admitted/…` is a case of [tests/regression](../tests/regression/README.md).
"Run" means on real nodes of a development build, shortly before 0.5.0.

## Kept

Where the manual had lost the sentence, it has it again.

| | The promise | What shows it |
| --- | --- | --- |
| a2 | A liar can only withhold history, so no unverified receipt is served. It did not hold in 0.4.0. One exception is below. | `backup/receipts_of_one_restored_producer`, run |
| a3 | A wrong row of totals is refused. It did not hold in 0.4.0. | Run with a total of 2001 for 2000; `a_total_below_the_members_is_never_passed_over_wherever_its_row_states_it` |
| a4 | A waiting call is never dropped. Only under rules 5: under rules 4 it fails at a callee's ninth upgrade. | `ledger/ninth_upgrade_drops_a_call`, run; `under_rules_4_it_fails_at_the_ninth` |
| a8 | An unmarked answer is fresh even just after the process was paused. A node exits if its key votes elsewhere. | `a_node_that_wakes_from_a_pause_gives_the_current_answer_or_none`; `of_two_nodes_with_one_key_one_stops_and_asks_for_its_operator` |
| a10 | A vote that a block held before a `move` still counts. That means an earlier block than the move's. | `a_waiting_vote_counts_if_its_key_was_the_members_when_a_block_held_it` |
| a11 | One key never has two live calls for an id. | Run: four commands at once, each with its own folder of notes and its own node, named one transaction, three times of three |
| a11 | `max_fee` is all that the officer needs to hold. A rise of the price after it is printed is a known issue. | `a_dry_runs_max_fee_is_exactly_what_the_largest_call_for_the_dividend_needs` |
| a11 | The command checks an export's rows. | `a_wrong_or_missing_row_is_noticed` |
| a11 | The contracts themselves refuse bad and look-alike names. | `an_id_that_looks_like_a_taken_one_is_refused` |
| a12 | A node never serves a lower final height while its disk survives. | The promise check's `final_never_goes_back`, run |
| a12 | A node without the history never says `failed`. | `what_ended_while_a_node_was_away_is_unknown_there_and_never_failed_paid_again_or_awaited` |
| a12 | A bad signature fails only its own transaction. | `a_clients_bad_transactions_are_named_one_by_one` |
| a14 | A follower leaves an upstream that is silent for 500 ms. | `a_follower_leaves_an_upstream_that_stalls_and_stays_away_but_not_one_that_is_briefly_late`, with 900 and 300 ms |
| a14 | Each author has an equal share of a block, and sends a batch again after 8 blocks. | `busy_authors_share_equally_what_a_quiet_one_leaves`; the 8 blocks only by reading |
| a16 | No stranger can lock a treasury's contracts. | `every_method_refuses_a_stranger_within_one_step_whatever_the_input` |
| a19 | The console shows a balance only while its proof holds, and has a banner for a silent node. | `web/test/health.test.ts`. It allows 15 s, so the 6 s are only by reading |
| a19 | It warns when blocks are not final, shows a moved deadline, and cancels nothing at a double click. | `console.test.ts`, `voting.test.ts`, `cancel.test.ts`. The figure of 3 blocks only by reading |
| a20 | The cause is logged once a peer's endpoint has failed for 10 s. | `an_endpoint_is_reported_once_it_has_failed_for_a_while_and_then_seldom`. In a run it came sooner, after 1.5 s |
| a20 | The Rust client's `events` follows across reconnections. | `events_give_each_final_block_and_outcome_once_across_a_restart` |
| a20 | `marrowgate_voting` is 1 only while the node is current and votes on the latest blocks. With short slots those are now a second's worth, which may be more than three. | Run: it fell to 0 in 1.5 s when two of four producers were killed |

## Not kept, and argued to be impossible

In each, a node sees just what it would see in a healthy run. [The argument](../docs/internals/consensus.md#what-no-node-can-notice) is in words, and is no formal proof.
These had been open bugs in 0.3.0, and left its known issues in 0.4.0 (a9). They are in the known issues again, but for the twin nodes, which are in the limits.

| | The promise | Today | What shows it |
| --- | --- | --- | --- |
| a6 | A wiped producer recovers by itself while half are up on their own disks. | Not in a bare majority of an even number, if another of it has restarted. An odd number always needed one more. | Run with three of four: no blocks for 25 s after such a restart, and a recovery without it. `recovery/wiped_in_a_bare_majority` has the odd case |
| a7 | A minority of wrong clocks cannot move the chain's time. | In a bare majority, one wrong clock misdates blocks. | `consensus/slow_clock_dates_blocks_early`, run: 31 s early. No case shows a late date |
| a8 | An unmarked answer is always fresh. | Not for three slots after a pause that no clock shows. | No test |
| a8 | A second node with one key exits. | The two may vote twice until one sees the other's vote. | The manual; not tried |
| a9 | A disk that is rolled back is noticed. | Not if the whole machine is, with its marks. | `recovery/volume_snapshots_on_two_devices --machine` |
| cancels | A cancel loses only to a block that was proposed before it came. | It can lose if its node is cut off from the leader. | `network/cancel_out_of_reach`, run |

## Not kept, and merely not fixed

| | The promise | Today | What shows it |
| --- | --- | --- | --- |
| a1 | A node jumps to a synced state only if that follows from its own last final block. If it cannot tell, it stays. | If nobody can tell for 20 s, it jumps, logs that and sets its blocks aside. Staying would keep the promise, but a node whose block is gone for good would then never catch up. | `where_nobody_can_show_that_a_node_jumps_and_sets_aside_what_no_peer_shares`, which demands the jump |
| a2 | A liar can only withhold history. | After blocks were given up, `restore` takes unsealed receipts on the backup's word. | `after_blocks_were_given_up_only_receipts_that_the_backups_node_did_not_compute_stay_unverified` |
| a3 | A sheet is never misread. | Without control totals, [some slips load wrong shares](bugs/sheet-slips-need-totals.md). | `treasury/sheet_slips_need_totals`, run |
| a5 | No flood or slow code loses a slot, and everything has a bound. | Slow code and large modules cost short slots, deep accounts make blocks late, and [some things have no bound](../docs/reference/limits.md#what-has-no-bound). | `consensus/slow_code_loses_short_slots`, `consensus/callees_outlast_the_slot`, `upgrade/deep_accounts --old` |
| a9 | A rerun without `--id` on another machine pays nothing. This was an open bug of 0.3.0, and no promise. | It holds now, but for a payment that emptied its account, or one that a restore has lost. | `api/rerun_elsewhere_pays_twice`, run, passes; `api/emptying_payment_is_repeated_elsewhere` is open |
| a13 | 50,000 waiting calls run within 15 blocks. | Those with scattered writes can take 19. | `upgrade/line_drains_slowly --large` |
| a13 | Dear calls park no cheap one. | For 0.17 coins a block, they can park them for one block. | `ledger/unpaid_reads_park_cheap_calls` |
| a14 | A follower forwards again every 3 blocks. | After three tries the gap doubles, up to 24 blocks, since each copy costs every node on its way a check. | By reading `pool/inbox` |
| a14 | An author proposes a batch that was passed over on its own turn. | On a slow link it leaves out its batches that are still in flight. | By reading `pool/outbox.rs` |
| a18 | Blocks stay on time however large `ordinary_units` is. | The measured capacity covers only logging and execution, so a load near it can outrun the nodes. | [Runs of 0.4.0](even-load.md#fast-links-a-miss); not tried again |

## Changed on purpose

| | The promise | Today | What shows it |
| --- | --- | --- | --- |
| a15 | Changed state stays within 4 times `checkpoint_bytes`. | 8 times, beside what borrows the cache's room. | The manual. `recovery/slow_disk_exhausts_small_memory` shows that a node falls behind and lives |
| a16 | Only an officer locks a treasury's contracts, and the register for a few blocks. | The staff can too, and an import holds the register for up to about 100 blocks. | The manual; not tried |
| a16 | `revoke` takes back one approval and nothing else. | It also removes a proposal that nobody has approved. | `a_clerk_proposes_anything_and_approves_nothing` |
| a17 | A guaranteed step has 250 units, and new computations may freeze 64 MiB in any block. | A step also ends at 97 pages. Repeated starts get 24 MB a block. Eight calls can hold all large memory. | `rules/memory.rs`; `computations_that_are_started_again_and_again_are_held_to_24_mb_a_block` |
| a20 | A handshake gets 3 s. | 10 s, since a far producer needs longer to link. | By reading `handshake.rs` |
