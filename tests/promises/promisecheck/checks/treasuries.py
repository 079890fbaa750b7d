"""Approvals, the register, payments, ballots, exports and the treasury's commands."""

import csv
from collections import Counter
from collections.abc import Iterable
from decimal import Decimal
from functools import partial

from .. import abi, api
from .. import record as rec
from ..model import Model
from ..treasury import APPROVALS, CHECK_OF, Books, Register, view
from .registry import CHECKS, Evidence, check

Row = tuple[str, str, int, Decimal | int]


def wrong_results(model: Model, name: str) -> Evidence:
    for read in model.record.all(rec.Lookup):
        info, life = read.reply, model.lives.get(read.id)
        if info and info.status == "succeeded" and life and life.effect and life.effect.check == name:
            call = life.signed.transaction.action
            assert isinstance(call, api.Call)
            result = abi.decode_output(model.interface(call.contract), call.method, info.output or "")
            model.reached["treasury results compared"] += 1
            if not abi.agrees(result, life.effect.result):
                yield f"node {read.node}: {info.id} returned {result}, not {life.effect.result}"


def standing_approvals(model: Model, books: Books, served: abi.Json) -> tuple[abi.Json, abi.Json]:
    """Served and expected."""
    standing = {key: by for key, by in books.approvals.items() if key.stands(books)}
    listed = [(each["id"], sorted(each["approvers"])) for each in served]
    return sorted(listed), sorted((model.hashes.get(key, ""), sorted(by)) for key, by in standing.items())


def wrong_views(model: Model, name: str) -> Evidence:
    for read in model.record.all(rec.ViewRead):
        height, interface = read.reply.height, model.interface(read.contract)
        belongs = (
            APPROVALS if read.method in ("proposals", "officers") else CHECK_OF[model.roles[read.contract][1]]
        )
        if belongs != name or not model.setup.first_height <= height <= model.height:
            continue
        books, args = (
            model.books_at(read.contract, height),
            abi.decode_input(interface, read.method, read.input),
        )
        served = abi.decode_output(interface, read.method, read.reply.output)
        if read.method == "proposals":
            served, expected = standing_approvals(model, books, served)
        else:
            expected = view(books, read.method, args)
        if read.method == "officers":
            served["addresses"].sort()
        model.reached["treasury views compared"] += 1
        if not abi.agrees(served, expected):
            yield f"node {read.node} at height {height}: {read.method} {args} is {served}, not {expected}"


def follows_the_model(name: str, model: Model) -> Evidence:
    yield from model.departures[name]
    yield from wrong_results(model, name)
    yield from wrong_views(model, name)


CHECKS.update({name: partial(follows_the_model, name) for name in (APPROVALS, *CHECK_OF.values())})


def printed_rows(model: Model, text: str) -> list[Row]:
    decimals = model.setup.genesis.params.decimals
    return [
        (row["member"], row["address"], int(row["shares"]), Decimal(row["amount"]).scaleb(decimals))
        for row in csv.DictReader(text.splitlines())
    ]


def exact_rows(register: Register, amount: int) -> list[Row]:
    members = (register.members[id] for id in sorted(register.members))
    return [
        (member.id, member.address, member.shares, register.dividend(amount, member)) for member in members
    ]


@check
def any_node_exports_a_dividend(model: Model) -> Evidence:
    for export in model.record.all(rec.Exported):
        books = model.books_at(export.fund, model.height)
        payment = books.payments.get(export.id)
        exact = exact_rows(payment.register, payment.order["amount"]) if payment else []
        if payment:
            exact = [(id, payment.at_start.forward(to), shares, paid) for id, to, shares, paid in exact]
        if printed_rows(model, export.csv) != exact:
            yield f"node {export.node} exported other rows for {export.id}: {export.csv[:200]!r}"
        elif payment:
            model.reached["exports"] += 1
            model.reached["exports after the register changed"] += payment.register is not books.register
            model.reached["exports by a node without the dividend's block"] += (
                payment.height < export.first_height
            )


def register_of(members: Iterable[rec.Member]) -> Register:
    return Register({member.id: member for member in members}, ())


@check
def imports_make_the_register_equal_the_sheet(model: Model) -> Evidence:
    """It must also stay as it was while only one officer has approved."""
    register = register_of([])
    for entry in model.record.entries:
        if isinstance(entry, rec.Imported):
            before, register = register.members, register_of(entry.members)
            # A rekey keeps the ids, and does not count as an import.
            model.reached["imports"] += bool(before) and before.keys() != register.members.keys()
        elif isinstance(entry, rec.Planned):
            rows, exact = printed_rows(model, entry.csv), exact_rows(register, entry.amount)
            if rows != exact:
                yield f"node {entry.node} shows another register, as in {sorted(set(rows) ^ set(exact))[:2]}"


@check
def repeated_commands_pay_once(model: Model) -> Evidence:
    """And one officer's command pays nothing."""
    register, earned = register_of([]), Counter[str]()
    for entry in model.record.entries:
        if isinstance(entry, rec.Imported):
            register = register_of(entry.members)
        elif isinstance(entry, rec.Shared):
            earned.update({m.address: register.dividend(entry.amount, m) for m in register.members.values()})
        elif isinstance(entry, rec.Earned):
            for address, balance in entry.balances.items():
                if balance != earned[address]:
                    yield f"node {entry.node}: {address} holds {balance}, not {earned[address]}"
