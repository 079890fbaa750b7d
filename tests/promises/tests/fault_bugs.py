"""Bugs that only pauses, old disks and lost nodes bring out. They are planted in `faults.jsonl.xz`."""

from ledger_bugs import dividend, forget, ready_statuses, released
from msgspec.structs import replace
from planting import OTHER_HASH, caught_by, last_outcome

from promisecheck import api
from promisecheck import record as rec
from promisecheck.checks.faults import confirmed_anywhere
from promisecheck.checks.statuses import acknowledgements
from promisecheck.model import Life, Model

FAULTS = "faults"


def add(model: Model, entry: rec.Entry) -> None:
    model.whole_record.entries.append(entry)


def waking(model: Model) -> tuple[int, float, int]:
    """A paused node, a time shortly before it woke, and the final height at which it fell asleep."""
    pause = next(fault for fault in model.record.all(rec.Fault) if fault.kind == "long pause")
    node = pause.nodes[0]
    earlier = [read for read in ready_statuses(model) if read.node == node and read.answered < pause.time]
    return node, pause.time + 6.5, earlier[-1].reply.final_height


def funding_in_the_pause(model: Model) -> tuple[Life, str]:
    """The first payment to a new key that the paused node missed."""
    for life in model.lives.values():
        transaction = life.signed.transaction
        is_funding = transaction.sender == model.setup.funder and life.status == "succeeded"
        if is_funding and life.held > waking(model)[2] and isinstance(transaction.action, api.Transfer):
            return life, transaction.action.to
    raise AssertionError


def refuse(model: Model, id: str, code: str) -> None:
    node, time, _ = waking(model)
    add(model, rec.Verdicts(node, time, time + 1, api.Submitted([api.Verdict(id, "refused", code)])))


def lose(model: Model, id: str) -> None:
    forget(model, id, ("waiting", "running", *api.ENDED))
    for archived in model.blocks.values():
        archived.repeats = [other for other in archived.repeats if other != id]


def orphans(model: Model, stopped_cleanly: bool) -> list[str]:
    return next(
        loss.ids for loss in model.record.all(rec.Orphaned) if loss.stopped_cleanly == stopped_cleanly
    )


@caught_by("current_answers_are_fresh", FAULTS)
def an_old_balance_after_a_pause(model: Model) -> None:
    node, time, height = waking(model)
    account = api.Account(height, funding_in_the_pause(model)[1], "0", False)
    add(model, rec.AccountRead(node, time, time + 1, "final", account))


@caught_by("current_answers_are_fresh", FAULTS)
def a_node_that_wakes_up_ready(model: Model) -> None:
    node, time, height = waking(model)
    add(model, rec.StatusRead(node, time, time + 1, api.Status(True, height, height, 0)))


@caught_by("nothing_is_denied_from_an_old_state", FAULTS)
def a_final_payment_called_unknown(model: Model) -> None:
    node, time, _ = waking(model)
    add(model, rec.Lookup(node, time, time + 1, funding_in_the_pause(model)[0].signed.id, None))


@caught_by("nothing_is_denied_from_an_old_state", FAULTS)
def a_landed_payment_called_expired(model: Model) -> None:
    refuse(model, funding_in_the_pause(model)[0].signed.id, "expired")


@caught_by("nothing_is_denied_from_an_old_state", FAULTS)
def a_funded_key_called_poor(model: Model) -> None:
    transaction = replace(
        funding_in_the_pause(model)[0].signed.transaction, sender=funding_in_the_pause(model)[1]
    )
    add(model, rec.Signed(OTHER_HASH, 0, transaction))
    refuse(model, OTHER_HASH, "cannot_pay")


@caught_by("nothing_is_denied_from_an_old_state", FAULTS)
def a_key_called_poor_just_after_its_funding(model: Model) -> None:
    funding, key = funding_in_the_pause(model)
    shown = confirmed_anywhere(model)
    time = next(time for time in shown.times if shown.before(time + 0.001) >= funding.held) + 0.001
    add(model, rec.Signed(OTHER_HASH, 0, replace(funding.signed.transaction, sender=key)))
    refusal = api.Submitted([api.Verdict(OTHER_HASH, "refused", "cannot_pay")])
    add(model, rec.Verdicts(waking(model)[0], time, time + 1, refusal))


@caught_by("accepted_calls_outlive_their_node", FAULTS)
def a_call_without_a_second_holder(model: Model) -> None:
    lose(model, orphans(model, False)[-1])


@caught_by("a_clean_stop_hands_over", FAULTS)
def a_transfer_that_stops_with_its_node(model: Model) -> None:
    lose(model, orphans(model, True)[-1])


@caught_by("undone_blocks_give_transactions_back", FAULTS)
def a_transaction_that_goes_with_its_block(model: Model) -> None:
    acknowledged = {id for id, _ in acknowledgements(model.record)}
    shown = (read.reply for read in model.whole_record.all(rec.Lookup) if read.node not in model.setup.doomed)
    held = (info for info in shown if info and info.status == "succeeded" and info.id not in acknowledged)
    lose(model, next(info.id for info in held if model.statuses.at(info.id, info.height) == "pending"))


def status_in_the_split(model: Model) -> api.Status:
    fault = model.record.all(rec.Rewound)[0]
    reads = (read for read in model.whole_record.all(rec.StatusRead) if read.node == fault.node)
    return next(read.reply for read in reads if read.asked > fault.began + 5 and read.reply.final)


@caught_by("final_blocks_agree", FAULTS)
def a_snapshot_that_replaces_a_final_block(model: Model) -> None:
    final = status_in_the_split(model).final
    assert final
    final.hash = OTHER_HASH


@caught_by("confirmed_blocks_stay", FAULTS)
def a_recognisable_copy_that_undoes_confirmed_blocks(model: Model) -> None:
    for fault in model.record.all(rec.Rewound):
        model.whole_record.entries.remove(fault)


@caught_by("confirmed_blocks_stay", FAULTS)
def a_snapshot_that_undoes_confirmed_blocks_of_an_even_number(model: Model) -> None:
    model.setup.genesis.producers.append(api.Producer("fourth", OTHER_HASH))


@caught_by("clients_tell_the_truth", FAULTS)
def a_client_reports_a_payment_that_was_lost(model: Model) -> None:
    model.whole_record.entries.append(rec.Paid("Rust", model.setup.poor, "succeeded", 1, 5, 0))


@caught_by("clients_tell_the_truth", FAULTS)
def a_client_denies_a_payment_that_was_made(model: Model) -> None:
    model.whole_record.entries.append(rec.Paid("Rust", model.setup.poor, "refused", 1, 5, 5))


@caught_by("clients_tell_the_truth", FAULTS)
def a_client_in_doubt_pays_twice(model: Model) -> None:
    model.whole_record.entries.append(rec.Paid("Rust", model.setup.poor, "unknown", 1, 5, 10))


@caught_by("cancels_are_certain", FAULTS)
def a_payment_after_its_cancel(model: Model) -> None:
    next(cancel for cancel in model.record.all(rec.Cancelled) if cancel.claimed).paid = True


@caught_by("cancels_are_certain", FAULTS)
def a_cancel_that_runs_after_its_target(model: Model) -> None:
    for life in model.lives.values():
        transaction = life.signed.transaction
        if isinstance(transaction.action, api.Cancel) and life.status == "failed":
            outcomes, outcome = last_outcome(model, life)
            outcomes.remove(outcome)
            model.blocks[model.nonces[transaction.sender, transaction.action.nonce][1]].outcomes.append(
                outcome
            )


@caught_by("every_node_serves_every_final_block", FAULTS)
def a_block_that_left_the_window_for_good(model: Model) -> None:
    model.record.all(rec.Unserved)[0].heights.append(model.setup.first_height)


def put_off(model: Model, life: Life, height: int, blocks: int) -> None:
    """Moves what a block did to the transaction into a later one."""
    outcomes = model.blocks[height].outcomes
    outcomes.remove(outcome := [each for each in outcomes if each.id == life.signed.id][-1])
    model.blocks[height + blocks].outcomes.append(outcome)


@caught_by("short_calls_run_soon", FAULTS)
def a_released_call_that_is_passed_over(model: Model) -> None:
    ended = {life.ended: life for life in released(model, "work")}
    life = ended[min(height for height in ended if height)]
    action = life.signed.transaction.action
    assert isinstance(action, api.Call)
    for other in model.lives.values():
        later = other.signed.transaction.action
        if other.held > life.held and isinstance(later, api.Call) and later.contract == action.contract:
            lose(model, other.signed.id)
    put_off(model, life, life.ended or 0, 16)


@caught_by("reserved_payouts_are_on_time", FAULTS)
def a_reserved_payout_that_strangers_slow_down(model: Model) -> None:
    put_off(model, life := dividend(model), life.ended or 0, 20)


@caught_by("reserved_payouts_are_on_time", FAULTS)
def a_reserved_payout_that_waits_for_a_place(model: Model) -> None:
    life = dividend(model)
    for height in {life.started or 0, life.ended or 0}:
        put_off(model, life, height, 3)
    model.blocks[life.held].outcomes.insert(0, api.Outcome(life.signed.id, "waiting", 0, "0"))
    for other in model.lives.values():
        if other is not life and getattr(other.signed.transaction.action, "method", "") == "propose":
            lose(model, other.signed.id)


@caught_by("actions_need_their_approvals", FAULTS)
def an_approval_that_outlasts_a_change_in_line(model: Model) -> None:
    lives = (life for life in model.lives.values() if life.effect)
    life = next(life for life in lives if life.effect and life.effect.what == "approvals that lapsed in line")
    last_outcome(model, life)[1].status = "succeeded"


@caught_by("spare_units_go_to_the_highest_tip", FAULTS)
def a_reservation_that_nobody_made(model: Model) -> None:
    model.setup.treasuries[0].reserved = False
