"""Bugs of the treasury's contracts and commands."""

from collections.abc import Callable

from planting import caught_by, last_outcome

from promisecheck import abi, api
from promisecheck import record as rec
from promisecheck.abi import Json
from promisecheck.checks.treasuries import exact_rows
from promisecheck.model import Life, Model
from promisecheck.treasury import APPROVALS, CHECK_OF, OTHER_TERMS, REPEATED

REGISTER, PAYMENTS, BALLOTS = CHECK_OF["register"], CHECK_OF["fund"], CHECK_OF["ballots"]


def cases(model: Model, what: str) -> list[Life]:
    lives = (life for life in model.lives.values() if not life.cancelled)
    return [life for life in lives if life.effect and life.effect.what == what]


def turn(model: Model, what: str, status: api.TxStatus) -> None:
    for life in cases(model, what):
        last_outcome(model, life)[1].status = status


def rewrite(model: Model, contract: str, method: str, output: str, change: Callable[[Json], Json]) -> str:
    interface = model.interface(contract)
    changed = change(abi.decode_output(interface, method, output))
    return abi.encode(abi.method(interface, method).output, changed).hex()


def change_result(model: Model, what: str, change: Callable[[Json], Json]) -> None:
    ids = {life.signed.id for life in cases(model, what)}
    replies = (read.reply for read in model.record.all(rec.Lookup) if read.id in ids)
    info = next(reply for reply in replies if reply and reply.output)
    call = model.record.signed[info.id].transaction.action
    assert isinstance(call, api.Call) and info.output
    info.output = rewrite(model, call.contract, call.method, info.output, change)


def change_view(model: Model, method: str, change: Callable[[Json], Json]) -> None:
    """The last one whose result is not empty."""
    reads = (read for read in reversed(model.record.all(rec.ViewRead)) if read.method == method)
    read = next(read for read in reads if read.reply.output.strip("0"))
    read.reply.output = rewrite(model, read.contract, method, read.reply.output, change)


def succeed_as(model: Model, what: str, other: str) -> None:
    """A call of the one case succeeds, with the result of a call of the other on a fund."""
    life = cases(model, what)[0]
    funds = {contract for contract, (_, role) in model.roles.items() if role == "fund"}
    donors = (each.signed for each in cases(model, other) if each.signed.id in model.outputs)
    output = next(
        model.outputs[signed.id]
        for signed in donors
        if isinstance(call := signed.transaction.action, api.Call) and call.contract in funds
    )
    last_outcome(model, life)[1].status = "succeeded"
    info = api.TransactionInfo(life.signed.id, "succeeded", 0, "0", model.height, True, "0", output=output)
    model.record.entries.append(rec.Lookup(0, 0, 0, info.id, info))


@caught_by(APPROVALS)
def an_officer_who_counts_twice(model: Model) -> None:
    succeed_as(model, "approvals given twice", "dividends")


@caught_by(APPROVALS)
def a_stranger_who_approves(model: Model) -> None:
    turn(model, "refusals of a stranger", "succeeded")


@caught_by(APPROVALS)
def a_lapsed_grant_that_is_paid(model: Model) -> None:
    succeed_as(model, "approvals of what has lapsed", "grants")


def opening_behind_a_cancel(model: Model, what: str) -> api.Outcome:
    """That of an approval which waited in one line with a vote that was cancelled."""
    regretted = [life for life in model.lives.values() if life.cancelled and life.started is None]
    for life in cases(model, what):
        call = life.signed.transaction.action
        for other in regretted:
            vote = other.signed.transaction.action
            assert isinstance(call, api.Call) and isinstance(vote, api.Call)
            waited = life.held <= (other.ended or 0) < (life.started or 0)
            if waited and (vote.contract, vote.method) == (call.contract, "vote"):
                return last_outcome(model, life)[1]
    raise LookupError(what)


@caught_by(APPROVALS)
def an_approval_that_outlives_an_officers_cancel_in_line(model: Model) -> None:
    opening_behind_a_cancel(model, "approvals that lapsed in line").status = "succeeded"


@caught_by(BALLOTS)
def a_stranger_who_lapses_an_approval(model: Model) -> None:
    opening_behind_a_cancel(model, "ballots").status = "failed"


@caught_by(APPROVALS)
def a_proposal_that_outlives_its_officers(model: Model) -> None:
    succeed_as(model, "approvals from before a change of officers", "withdrawals")


@caught_by(APPROVALS)
def a_revocation_that_fails(model: Model) -> None:
    turn(model, "revocations", "failed")


@caught_by(APPROVALS)
def one_hash_for_two_actions(model: Model) -> None:
    waiting = [life.signed.id for life in cases(model, "approvals short of the threshold")]
    for read in model.record.all(rec.Lookup):
        if read.reply and read.reply.output and read.id in waiting:
            read.reply.output = model.outputs[waiting[0]]


@caught_by(APPROVALS)
def a_listed_approval_that_nobody_gave(model: Model) -> None:
    change_view(model, "proposals", lambda listed: [p | {"approvers": [model.setup.poor]} for p in listed])


@caught_by(APPROVALS)
def a_lowered_threshold(model: Model) -> None:
    change_view(model, "officers", lambda officers: officers | {"threshold": 1})


@caught_by(REGISTER)
def a_retired_address_given_out_again(model: Model) -> None:
    turn(model, "refusals of an amendment", "succeeded")


@caught_by(REGISTER)
def a_member_with_other_shares(model: Model) -> None:
    change_view(model, "member", lambda member: member | {"shares": member["shares"] + 1})


@caught_by(PAYMENTS)
def a_dividend_id_paid_twice(model: Model) -> None:
    change_result(model, REPEATED, lambda result: {"Done": result["AlreadyDone"]})


@caught_by(PAYMENTS)
def another_amount_under_a_paid_id(model: Model) -> None:
    turn(model, OTHER_TERMS, "succeeded")


@caught_by(PAYMENTS)
def a_dividend_by_other_shares(model: Model) -> None:
    change_result(model, "dividends", lambda result: {"Done": result["Done"] | {"total_shares": 1}})


@caught_by(PAYMENTS)
def a_forgotten_payment(model: Model) -> None:
    change_view(model, "payment", lambda _: None)


@caught_by(BALLOTS)
def a_tally_that_is_one_share_off(model: Model) -> None:
    change_result(model, "tallies", lambda tally: tally | {"shares": [n + 1 for n in tally["shares"]]})


@caught_by(BALLOTS)
def a_vote_lost_by_waiting(model: Model) -> None:
    turn(model, "votes that waited past the deadline", "failed")


@caught_by(BALLOTS)
def a_late_vote_that_counts(model: Model) -> None:
    turn(model, "refusals of a late vote", "succeeded")


@caught_by(BALLOTS)
def a_vote_with_a_retired_key(model: Model) -> None:
    turn(model, "refusals of a retired key", "succeeded")


@caught_by(BALLOTS)
def a_vote_by_a_newcomer(model: Model) -> None:
    turn(model, "refusals of a vote without shares", "succeeded")


@caught_by(BALLOTS)
def a_ballot_closed_before_its_deadline(model: Model) -> None:
    turn(model, "refusals to close a ballot early", "succeeded")


@caught_by(BALLOTS)
def a_vote_shown_for_another_choice(model: Model) -> None:
    change_view(model, "standing", lambda standing: standing | {"choice": 7})


def an_export(model: Model) -> rec.Exported:
    return next(export for export in model.record.all(rec.Exported) if export.csv)


@caught_by("any_node_exports_a_dividend")
def an_export_without_its_last_row(model: Model) -> None:
    export = an_export(model)
    export.csv = "\n".join(export.csv.splitlines()[:-1])


@caught_by("any_node_exports_a_dividend")
def a_node_that_cannot_export(model: Model) -> None:
    an_export(model).csv = ""


@caught_by("any_node_exports_a_dividend")
def an_export_by_the_register_of_today(model: Model) -> None:
    export = an_export(model)
    books = model.books_at(export.fund, model.height)
    rows = exact_rows(books.register, books.payments[export.id].order["amount"])
    lines = (f"{id},{address},{shares},{amount / 10**6:.6f}\n" for id, address, shares, amount in rows)
    export.csv = "member,address,shares,amount\n" + "".join(lines)


@caught_by("imports_make_the_register_equal_the_sheet")
def an_import_that_leaves_out_a_member(model: Model) -> None:
    plan = model.record.all(rec.Planned)[-1]
    plan.csv = "\n".join(plan.csv.splitlines()[:-1])


@caught_by("imports_make_the_register_equal_the_sheet")
def an_import_by_one_officer(model: Model) -> None:
    before, after = model.record.all(rec.Planned)[:2]
    before.amount, before.csv = after.amount, after.csv


@caught_by("repeated_commands_pay_once")
def a_command_that_pays_again(model: Model) -> None:
    earned = model.record.all(rec.Earned)[2]
    earned.balances = {address: 2 * balance for address, balance in earned.balances.items()}


@caught_by("repeated_commands_pay_once")
def a_dividend_by_one_officer(model: Model) -> None:
    before, after = model.record.all(rec.Earned)[1:3]
    before.balances = after.balances
