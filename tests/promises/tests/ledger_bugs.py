"""Bugs of the ledger and of the nodes."""

from msgspec.structs import replace
from planting import OTHER_HASH, caught_by, last_outcome

from promisecheck import api
from promisecheck import record as rec
from promisecheck.checks.finality import history_starts
from promisecheck.checks.ledger import steps
from promisecheck.checks.statuses import acknowledgements
from promisecheck.model import Life, Model
from promisecheck.probe import Work
from promisecheck.wire import u64


def calls(model: Model, method: str) -> list[tuple[Life, api.Call]]:
    pairs = ((life, life.signed.transaction.action) for life in model.lives.values())
    small = {contract for treasury in model.setup.treasuries[1:] for contract in treasury.interfaces}
    made = [(life, call) for life, call in pairs if isinstance(call, api.Call) and call.method == method]
    return [(life, call) for life, call in made if call.contract not in small]


def longest(model: Model) -> list[tuple[int, api.Continuation]]:
    return max(steps(model).values(), key=len)


def released(model: Model, method: str) -> list[Life]:
    """The short calls that waited and then succeeded."""
    paths = ((life, model.statuses.changes[life.signed.id]) for life, _ in calls(model, method))
    return [life for life, path in paths if [status for _, status in path] == ["waiting", "succeeded"]]


def dividend(model: Model) -> Life:
    paid = (life for life, _ in calls(model, "propose") if life.status == "succeeded")
    return next(life for life in paid if life.effect and life.effect.what == "dividends")


def a_transfer(model: Model) -> Life:
    return next(
        life
        for life in model.lives.values()
        if isinstance(life.signed.transaction.action, api.Transfer)
        and life.status == "succeeded"
        and life.signed.transaction.sender != model.setup.funder
    )


def a_loser(model: Model) -> tuple[rec.Archived, str]:
    """One that a node with a lasting disk acknowledged, and the first block that held it."""
    acknowledged = {id for id, _ in acknowledgements(model.record)}
    repeats = ((archived, id) for archived in model.blocks.values() for id in archived.repeats)
    return next((archived, id) for archived, id in repeats if id in acknowledged and id not in model.lives)


def forget(model: Model, id: str, statuses: tuple[str, ...]) -> None:
    for archived in model.blocks.values():
        archived.outcomes = [o for o in archived.outcomes if o.id != id or o.status not in statuses]


def show_balance(model: Model, height: int, address: str, balance: int) -> None:
    reply = api.Balances(height, [str(balance)])
    model.record.entries.append(rec.BalancesRead(0, 0, 0, "confirmed", [address], reply))


def ready_statuses(model: Model) -> list[rec.StatusRead]:
    return [read for read in model.record.all(rec.StatusRead) if read.reply.ready]


def ended_lookup(model: Model, ids: set[str]) -> api.TransactionInfo:
    replies = (read.reply for read in model.record.all(rec.Lookup) if read.id in ids)
    return next(reply for reply in replies if reply and reply.status == "succeeded")


def lookup_of_a_loser(model: Model) -> tuple[rec.Lookup, api.TransactionInfo]:
    """The last one at a node that has the whole history. By then the loser's block is long final."""
    starts = history_starts(model.record)
    return next(
        (read, read.reply)
        for read in reversed(model.record.all(rec.Lookup))
        if read.reply and read.reply.final and read.id not in model.lives
        if starts[read.node] <= model.setup.first_height
    )


def acknowledgement(model: Model) -> rec.Verdicts:
    return next(read for read in model.record.all(rec.Verdicts) if read.node not in model.setup.doomed)


@caught_by("steps_follow_one_another")
def a_skipped_step(model: Model) -> None:
    height, step = longest(model)[3]
    model.blocks[height].block.continuations.remove(step)


@caught_by("steps_follow_one_another")
def a_repeated_step(model: Model) -> None:
    height, step = longest(model)[3]
    model.blocks[height + 1].block.continuations.insert(0, step)


@caught_by("steps_follow_one_another")
def a_step_from_another_frozen_state(model: Model) -> None:
    longest(model)[3][1].before = OTHER_HASH


@caught_by("steps_follow_one_another")
def a_landing_without_its_last_step(model: Model) -> None:
    height, step = longest(model)[-1]
    model.blocks[height].block.continuations.remove(step)


@caught_by("computations_keep_stepping")
def a_starved_computation(model: Model) -> None:
    for height, step in longest(model)[1:21]:
        model.blocks[height].block.continuations.remove(step)


@caught_by("writes_land_all_at_once")
def an_early_write(model: Model) -> None:
    read = next(
        read for read in model.record.all(rec.ProbeRead) if model.locked.at(read.probe, read.reply.height)
    )
    count, digest = model.probes.at(read.probe, read.reply.height)
    read.reply.output = (u64(count + 1) + u64(digest)).hex()


@caught_by("writes_land_all_at_once")
def a_listing_that_lacks_a_write(model: Model) -> None:
    read = next(it for it in model.record.all(rec.ProbeRead) if model.probes.at(it.probe, it.reply.height)[0])
    only_the_count = [(b"c".hex(), read.reply.output[:16])]
    page = rec.StorageRead(
        read.node, read.asked, read.answered, read.probe, read.reply.height, only_the_count
    )
    model.whole_record.entries.append(page)


@caught_by("final_blocks_agree")
def other_outcomes_in_brief(model: Model) -> None:
    model.record.all(rec.BlockRead)[0].brief_agrees = False


@caught_by("balances_are_exact")
def a_member_paid_before_the_landing(model: Model) -> None:
    member, landing = model.setup.treasuries[0].members[-1].address, dividend(model).ended or 0
    show_balance(model, landing - 1, member, model.balances.at(member, landing))


@caught_by("balances_are_exact")
def a_member_left_out_of_the_landing(model: Model) -> None:
    member, landing = model.setup.treasuries[0].members[-1].address, dividend(model).ended or 0
    show_balance(model, landing, member, model.balances.at(member, landing - 1))


@caught_by("balances_are_exact")
def a_failed_call_without_its_refund(model: Model) -> None:
    life = next(life for life, _ in calls(model, "work") if life.status == "failed" and life.refund)
    sender, height = life.signed.transaction.sender, life.ended or 0
    show_balance(model, height, sender, model.balances.at(sender, height) - life.refund)


@caught_by("fees_reach_the_fee_account")
def a_unit_made_from_nothing(model: Model) -> None:
    account = model.setup.genesis.fee_account
    read = [read for read in model.record.all(rec.BalancesRead) if account in read.addresses][-1]
    show_balance(
        model, read.reply.height, account, int(read.reply.balances[read.addresses.index(account)]) + 1
    )


@caught_by("nothing_runs_under_a_lock")
def a_spend_under_a_lock(model: Model) -> None:
    outcomes, withdrawal = last_outcome(model, released(model, "propose")[0])
    outcomes.remove(withdrawal)
    outcomes.insert(0, withdrawal)


@caught_by("locks_are_shown")
def a_forgotten_lock(model: Model) -> None:
    next(read for read in model.record.all(rec.AccountRead) if read.reply.locked).reply.locked = False


@caught_by("transfers_and_cancels_follow_the_rules")
def a_transfer_turned_away(model: Model) -> None:
    last_outcome(model, a_transfer(model))[1].status = "failed"


@caught_by("waiting_calls_are_never_dropped")
def a_dropped_waiting_call(model: Model) -> None:
    forget(model, released(model, "work")[-1].signed.id, api.ENDED)


@caught_by("lines_keep_their_order")
def a_call_that_jumps_the_line(model: Model) -> None:
    outcomes, outcome = last_outcome(model, released(model, "propose")[0])
    outcomes.remove(outcome)
    outcomes.append(outcome)


@caught_by("calls_match_one_piece")
def a_fee_that_depends_on_the_cuts(model: Model) -> None:
    outcome = last_outcome(model, dividend(model))[1]
    outcome.units += 1


@caught_by("calls_match_one_piece")
def a_failure_that_succeeds(model: Model) -> None:
    life = next(life for life, call in calls(model, "work") if Work.decode(call.input).fails)
    last_outcome(model, life)[1].status = "succeeded"


@caught_by("outputs_match_one_piece")
def a_result_that_depends_on_the_cuts(model: Model) -> None:
    info = ended_lookup(model, {life.signed.id for life, _ in calls(model, "work")})
    output = info.output or ""
    info.output = output[:16] + "00" * 8 + output[32:]


@caught_by("at_most_once")
def a_transfer_applied_twice(model: Model) -> None:
    model.blocks[model.height].outcomes.append(last_outcome(model, a_transfer(model))[1])


@caught_by("at_most_once")
def two_winners_of_one_nonce(model: Model) -> None:
    archived, id = a_loser(model)
    archived.repeats.remove(id)
    archived.outcomes.append(api.Outcome(id, "succeeded", 0, "0"))


@caught_by("at_most_once")
def a_small_loser_that_pays(model: Model) -> None:
    archived, id = a_loser(model)
    archived.repeats.remove(id)
    archived.outcomes.append(api.Outcome(id, "failed", 43, "43"))


@caught_by("fees_follow_the_price_list")
def a_large_loser_that_pays_nothing(model: Model) -> None:
    model.record.signed[a_loser(model)[1]].size = 513


@caught_by("at_most_once")
def a_transaction_ignored_without_a_winner(model: Model) -> None:
    life = a_transfer(model)
    model.blocks[(life.ended or 0) - 1].repeats.append(life.signed.id)


@caught_by("acknowledged_transactions_end")
def a_loser_that_no_block_holds(model: Model) -> None:
    _, id = a_loser(model)
    for archived in model.blocks.values():
        archived.repeats = [other for other in archived.repeats if other != id]


@caught_by("fees_follow_the_price_list")
def an_overcharged_transfer(model: Model) -> None:
    outcome = last_outcome(model, a_transfer(model))[1]
    outcome.fee = str(int(outcome.fee) + 1)


@caught_by("acknowledged_transactions_end")
def a_lost_acknowledged_transaction(model: Model) -> None:
    forget(model, acknowledgement(model).reply.transactions[0].id, api.ENDED)


@caught_by("nodes_remember_what_they_acknowledged")
def an_acknowledgement_without_fsync(model: Model) -> None:
    read = acknowledgement(model)
    later = read.answered + 1
    model.record.entries.append(rec.Lookup(read.node, later, later, read.reply.transactions[0].id, None))


@caught_by("refusals_have_cause")
def a_winner_told_that_it_lost(model: Model) -> None:
    verdict = acknowledgement(model).reply.transactions[0]
    verdict.verdict, verdict.code = "refused", "nonce_used"


@caught_by("refusals_have_cause")
def a_rich_sender_told_that_it_cannot_pay(model: Model) -> None:
    verdict = model.record.all(rec.Verdicts)[-1].reply.transactions[0]
    assert model.record.signed[verdict.id].transaction.sender != model.setup.poor
    verdict.verdict, verdict.code = "refused", "cannot_pay"


@caught_by("refused_transactions_never_land")
def a_busy_node_that_pays(model: Model) -> None:
    id = a_transfer(model).signed.id
    for read in model.whole_record.all(rec.Verdicts):
        for verdict in (each for each in read.reply.transactions if each.id == id):
            verdict.verdict, verdict.code = "refused", "busy"


@caught_by("refused_transactions_never_land")
def a_list_that_is_refused_whole_and_paid(model: Model) -> None:
    ids = [verdict.id for verdict in acknowledgement(model).reply.transactions]
    for read in model.whole_record.all(rec.Verdicts):
        read.reply.transactions = [each for each in read.reply.transactions if each.id not in ids]
    model.whole_record.entries.append(rec.Offered(0, 1, 2, ids, True))


@caught_by("pending_is_true")
def a_final_transfer_that_is_still_in_the_pool(model: Model) -> None:
    """It names an old height, of which the status is true."""
    info = ended_lookup(model, set(model.lives))
    last = ready_statuses(model)[-1]
    info = replace(info, status="pending", final=False, height=model.lives[info.id].held - 1)
    model.whole_record.entries.append(
        rec.Lookup(last.node, last.answered + 1, last.answered + 2, info.id, info)
    )


@caught_by("pending_is_true")
def a_pending_transfer_that_the_node_has_dropped(model: Model) -> None:
    info = replace(ended_lookup(model, set(model.lives)), id=OTHER_HASH, status="pending", final=False)
    model.whole_record.entries.append(rec.Lookup(acknowledgement(model).node, 1, 2, OTHER_HASH, info))


@caught_by("statuses_never_contradict")
def a_success_reported_as_a_failure(model: Model) -> None:
    ended_lookup(model, set(model.lives)).status = "failed"


@caught_by("statuses_never_contradict")
def a_success_that_is_pending_again(model: Model) -> None:
    info = ended_lookup(model, set(model.lives))
    info.status, info.final = "pending", False


@caught_by("statuses_never_contradict")
def a_loser_that_ends_in_another_block(model: Model) -> None:
    _, info = lookup_of_a_loser(model)
    info.ended_height = (info.ended_height or 0) - 1


@caught_by("statuses_never_contradict")
def a_loser_that_fails_before_a_block_holds_it(model: Model) -> None:
    _, info = lookup_of_a_loser(model)
    for height in model.repeats[info.id]:
        model.blocks[height].repeats = [id for id in model.blocks[height].repeats if id != info.id]


@caught_by("statuses_never_contradict")
def a_loser_that_stops_being_final(model: Model) -> None:
    read, info = lookup_of_a_loser(model)
    later = read.answered + 1
    model.record.entries.append(rec.Lookup(read.node, later, later, read.id, replace(info, final=False)))


@caught_by("final_never_goes_back")
def a_loser_that_is_final_too_early(model: Model) -> None:
    read, info = lookup_of_a_loser(model)
    model.record.entries.append(rec.Lookup(read.node, 0, 0, read.id, info))


@caught_by("final_blocks_agree")
def another_state_root(model: Model) -> None:
    final = ready_statuses(model)[-1].reply.final
    assert final
    final.state_root = OTHER_HASH


@caught_by("final_blocks_agree")
def other_outcomes_for_a_final_block(model: Model) -> None:
    model.record.all(rec.BlockRead)[-1].digest = OTHER_HASH


@caught_by("confirmed_blocks_stay")
def a_replaced_confirmed_block(model: Model) -> None:
    confirmed = ready_statuses(model)[-1].reply.confirmed
    assert confirmed
    confirmed.hash = OTHER_HASH


@caught_by("final_never_goes_back")
def a_final_block_without_fsync(model: Model) -> None:
    ready_statuses(model)[-1].reply.final_height -= 5


@caught_by("nodes_catch_up_before_answering")
def an_answer_from_an_old_disk(model: Model) -> None:
    lost = model.record.all(rec.Orphaned)[-1].node
    down = next(down for down in reversed(model.record.all(rec.Down)) if down.node != lost)
    reads = (read for read in ready_statuses(model) if read.node == down.node and read.asked > down.asked)
    next(reads).reply.confirmed_height = model.setup.first_height


@caught_by("blocks_list_what_they_did")
def an_unlisted_transaction(model: Model) -> None:
    life = a_transfer(model)
    model.blocks[life.ended or 0].block.transactions.remove(life.signed.id)


@caught_by("outcomes_are_changes_of_status")
def a_call_parked_twice(model: Model) -> None:
    life = released(model, "work")[0]
    model.blocks[life.ended or 0].outcomes.insert(0, api.Outcome(life.signed.id, "waiting", 0, "0"))


@caught_by("streams_give_each_final_block_once")
def a_gap_in_a_stream(model: Model) -> None:
    next(seen for seen in model.record.all(rec.Streamed) if seen.event.type == "final").after -= 1


@caught_by("nobody_votes_twice")
def a_double_vote(model: Model) -> None:
    model.record.all(rec.VotesRead)[-1].reply.double_votes.append({"first": {"voter": 0}})


@caught_by("nodes_behave_as_documented")
def a_node_that_exits(model: Model) -> None:
    model.record.entries.append(rec.Trouble(0, "it exited by itself, with status 70"))


@caught_by("the_chain_recovers")
def a_final_block_that_nobody_serves(model: Model) -> None:
    model.record.entries.remove(model.blocks[model.height - 5])


@caught_by("the_chain_recovers")
def a_node_that_never_catches_up(model: Model) -> None:
    model.record.all(rec.Finished)[0].lagging.append(0)


@caught_by("followers_keep_up")
def a_follower_that_stays_with_a_dead_upstream(model: Model) -> None:
    read = next(read for read in ready_statuses(model) if read.node in model.setup.spared)
    model.record.entries.append(replace(read, asked=read.asked + 40, answered=read.answered + 40))


@caught_by("acknowledged_transactions_end")
def a_follower_that_does_not_forward(model: Model) -> None:
    read = next(read for read in model.record.all(rec.Verdicts) if read.node in model.setup.spared)
    forget(model, read.reply.transactions[0].id, api.ENDED)


@caught_by("nodes_know_what_their_blocks_hold")
def a_waiting_call_unknown_after_a_sync(model: Model) -> None:
    life, status = released(model, "work")[-1], ready_statuses(model)[-1]
    status.reply.first_height = life.held + 1
    later = status.answered + 1
    model.record.entries.append(rec.Lookup(status.node, later, later, life.signed.id, None))


@caught_by("nodes_know_what_their_blocks_hold")
def a_used_nonce_without_a_user(model: Model) -> None:
    read = [read for read in model.record.all(rec.NonceRead) if read.user in model.lives][-1]
    later = ready_statuses(model)[-1].answered
    model.record.entries.append(
        rec.NonceRead(model.setup.spared[0], later, later, read.sender, read.nonce, None)
    )


@caught_by("nonces_name_their_user")
def a_nonce_given_to_another(model: Model) -> None:
    next(read for read in model.record.all(rec.NonceRead) if read.user).user = OTHER_HASH


@caught_by("statuses_never_contradict")
def a_failure_among_many_outcomes(model: Model) -> None:
    told = (outcome for read in model.record.all(rec.OutcomesRead) for outcome in read.reply.outcomes)
    next(outcome for outcome in told if outcome and outcome.status == "succeeded").status = "failed"


@caught_by("waiting_calls_know_their_place")
def a_wrong_place_in_line(model: Model) -> None:
    replies = (read.reply for read in model.record.all(rec.Lookup))
    next(reply.waiting for reply in replies if reply and reply.waiting).place += 1


@caught_by("spare_units_go_to_the_highest_tip")
def spare_units_for_a_call_without_a_tip(model: Model) -> None:
    untipped = {life.signed.id for life, call in calls(model, "work") if call.tip == "0"}
    blocks = (model.blocks[height].block for height, _ in longest(model)[:-1])
    next(step for block in blocks for step in block.continuations if step.computation in untipped).units += 1


@caught_by("proofs_verify")
def a_proof_without_its_last_byte(model: Model) -> None:
    proof = model.record.all(rec.ProofRead)[-1].reply
    proof.proof = proof.proof[:-2]


@caught_by("proofs_verify")
def a_certificate_with_a_borrowed_signature(model: Model) -> None:
    signatures = model.record.all(rec.ProofRead)[-1].reply.certificate.signatures
    signatures[0] = (signatures[0][0], signatures[1][1])


@caught_by("proofs_verify")
def a_proof_for_someone_else(model: Model) -> None:
    model.record.all(rec.ProofRead)[-1].address = model.setup.funder


@caught_by("balances_are_exact")
def a_proof_of_a_balance_that_never_was(model: Model) -> None:
    model.record.all(rec.ProofRead)[-1].reply.balance += "1"


@caught_by("final_blocks_agree")
def a_certificate_for_another_block(model: Model) -> None:
    model.record.all(rec.ProofRead)[-1].reply.certificate.block.hash = OTHER_HASH
