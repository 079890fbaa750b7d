"""Bugs in members' accounts, a cooperative's commands, contracts of rules 4, and changes of the chain."""

from collections.abc import Callable
from functools import partial

import planting
from msgspec.structs import replace
from planting import last_outcome

from promisecheck import api
from promisecheck import record as rec
from promisecheck.model import CALLEES, KEYS, MEMORY, UPGRADES, Model
from promisecheck.probe import Work, relayed

caught_by = partial(planting.caught_by, record="features")


def let_succeed(model: Model, wanted: Callable[[api.Transaction], bool]) -> None:
    life = next(it for it in model.lives.values() if it.status == "failed" and wanted(it.signed.transaction))
    last_outcome(model, life)[1].status = "succeeded"


def let_call_succeed(model: Model, wanted: Callable[[api.Call, bool], bool]) -> None:
    """Takes one that did not fail by choice. `wanted` is also told whether the author sent it."""

    def fits(it: api.Transaction) -> bool:
        call = it.action
        if not isinstance(call, api.Call) or call.contract not in model.codes:
            return False
        return not Work.decode(call.input).fails and wanted(call, it.sender == model.setup.funder)

    let_succeed(model, fits)


def printed(model: Model, command: str) -> list[rec.Printed]:
    return [entry for entry in model.record.all(rec.Printed) if entry.command == command]


def longest_history(model: Model) -> list[api.AccountEntry]:
    return max((read.reply.entries for read in model.record.all(rec.HistoryRead)), key=len)


def most_events(model: Model) -> list[api.LandedEvent]:
    return max((read.reply.events for read in model.record.all(rec.EventsRead)), key=len)


@caught_by(KEYS)
def a_strangers_key_acts(model: Model) -> None:
    last_outcome(model, next(iter(model.denied.values())))[1].status = "succeeded"


@caught_by(KEYS)
def money_is_taken_back_while_a_link_works(model: Model) -> None:
    let_succeed(
        model,
        lambda it: isinstance(it.action, api.Guard) and it.action.motion["order"]["type"] == "take_back",
    )


@caught_by("an_accounts_keys_are_shown")
def a_key_is_not_shown(model: Model) -> None:
    next(read for read in model.record.all(rec.KeysRead) if read.reply.keys).reply.keys.pop()


@caught_by("statuses_never_contradict")
def a_member_pays_a_sponsored_fee(model: Model) -> None:
    infos = (read.reply for read in model.record.all(rec.Lookup) if read.reply and read.id in model.lives)
    next(info for info in infos if info.payer and info.final).payer = None


@caught_by("a_history_has_every_change_once")
def a_history_repeats_an_entry(model: Model) -> None:
    entries = longest_history(model)
    entries.insert(0, entries[0])


@caught_by("a_history_has_every_change_once")
def a_history_skips_a_page(model: Model) -> None:
    longest_history(model).clear()


@caught_by("a_history_has_every_change_once")
def a_history_loses_a_memo(model: Model) -> None:
    entries = (entry for read in model.record.all(rec.HistoryRead) for entry in read.reply.entries)
    next(entry for entry in entries if entry.memo and entry.reason == "transfer").memo = None


@caught_by("events_are_listed_once_and_in_order")
def an_event_is_lost(model: Model) -> None:
    most_events(model).pop()


@caught_by("events_are_listed_once_and_in_order")
def a_frozen_page_comes_back_empty(model: Model) -> None:
    most_events(model)[-1].data = "00" * 8


@caught_by(UPGRADES)
def a_migration_runs_twice(model: Model) -> None:
    let_call_succeed(model, lambda call, is_authors: isinstance(call, api.Upgrade) and is_authors)


@caught_by(UPGRADES)
def a_stranger_upgrades(model: Model) -> None:
    let_call_succeed(model, lambda call, is_authors: isinstance(call, api.Upgrade) and not is_authors)


@caught_by(CALLEES)
def a_caller_outlives_its_callee(model: Model) -> None:
    let_call_succeed(model, lambda call, _: call.method == "relay" and relayed(call.input)[1].fails)


@caught_by(MEMORY)
def a_call_has_memory_that_it_did_not_state(model: Model) -> None:
    let_call_succeed(model, lambda call, _: call.method == "spread")


@caught_by("a_held_status_comes_at_once")
def a_held_request_is_not_woken(model: Model) -> None:
    held = next(held for held in model.record.all(rec.Held) if held.final)
    held.answered = held.asked + 5


@caught_by("lists_and_withholding_are_exact")
def a_dividend_goes_by_another_register(model: Model) -> None:
    shares = model.record.all(rec.Declared)[0].shares
    shares[min(shares)] += 10_000


@caught_by("lists_and_withholding_are_exact")
def a_member_gets_what_was_withheld(model: Model) -> None:
    balances = model.record.all(rec.Owned)[0].balances
    balances[min(balances)] += 1


@caught_by("books_have_every_line_once")
def the_books_lack_a_deposit(model: Model) -> None:
    fund = printed(model, "books")[0].fund
    model.whole_record.entries.insert(0, rec.Deposited(fund, 1, ""))


@caught_by("books_have_every_line_once")
def the_totals_have_their_rows_twice(model: Model) -> None:
    totals = printed(model, "totals")[0]
    totals.text += totals.text.partition("\n")[2]


@caught_by("a_cash_out_is_paid_once")
def a_request_is_in_two_runs(model: Model) -> None:
    model.whole_record.entries.append(replace(printed(model, "bank export")[0], id="another"))


@caught_by("a_cash_out_is_paid_once")
def a_returned_payment_stays_exported(model: Model) -> None:
    listing = printed(model, "bank list")[-1]
    listing.text = listing.text.replace("returned", "exported")


@caught_by("elections_seat_those_with_most_votes")
def a_vote_is_not_counted(model: Model) -> None:
    election = model.record.all(rec.Elected)[0]
    election.votes[next(id for id in election.shares if id not in election.votes)] = ["A"]


@caught_by("elections_seat_those_with_most_votes")
def a_loser_is_seated(model: Model) -> None:
    chosen = model.record.all(rec.Elected)[0].result["chosen"]
    chosen.append(next(it for it in "ABCD" if it not in chosen))


@caught_by("the_chain_changes_as_a_quorum_ordered")
def a_change_needs_too_few_approvals(model: Model) -> None:
    model.record.all(rec.Changed)[0].undecided_height = model.changes[0].first_height or 0


@caught_by("the_chain_changes_as_a_quorum_ordered")
def a_node_shows_another_committee(model: Model) -> None:
    model.record.all(rec.ChainRead)[-1].reply.producers.pop()


@caught_by("only_seated_producers_make_blocks")
def a_leaver_makes_a_block(model: Model) -> None:
    leaver = next(it.change["remove_producer"] for it in model.changes if "remove_producer" in it.change)
    model.blocks[model.height].block.producer = [it.key for it in model.setup.genesis.producers].index(leaver)


@caught_by("a_backup_restores_what_it_promised")
def a_backup_lacks_a_block_that_its_metric_showed(model: Model) -> None:
    model.whole_record.entries.append(rec.Restored(0, height=50, promised=51, shown=10))


@caught_by("an_overload_ends_with_its_cause")
def a_node_stays_busy(model: Model) -> None:
    model.record.all(rec.Relieved)[0].after_s = 60


@caught_by("a_history_has_every_change_once")
def the_fee_accounts_income_is_off(model: Model) -> None:
    entries = (entry for read in model.record.all(rec.HistoryRead) for entry in read.reply.entries)
    next(entry for entry in entries if entry.reason == "fees").amount = "1"


@caught_by("nothing_is_denied_from_an_old_state")
@caught_by("refusals_have_cause")
def a_true_key_is_denied(model: Model) -> None:
    def is_true(it: api.Transaction) -> bool:
        return all(it.key in model.keys.at(it.sender, height) for height in (model.height // 2, model.height))

    id = next(id for id, signed in model.record.signed.items() if is_true(signed.transaction))
    last, reply = model.record.all(rec.StatusRead)[-1], api.Submitted([api.Verdict(id, "refused", "denied")])
    model.whole_record.entries.append(rec.Verdicts(last.node, last.asked, last.answered, reply))
