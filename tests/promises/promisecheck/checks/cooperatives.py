"""What a cooperative's commands print, against what its officers and members ordered."""

import csv
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from decimal import Decimal
from xml.etree import ElementTree

from .. import record as rec
from ..model import Model
from .registry import Evidence, check

PARTS = ("amount", "withheld", "retained", "paid")
Rows = dict[str, tuple[int, ...]]
"""Each member's `PARTS`."""


@dataclass
class Year:
    """What one treasury must show."""

    payments: dict[str, Rows] = field(default_factory=dict)
    lines: list[tuple[str, str, int, int, int]] = field(default_factory=list)
    """Those of the books: kind, name, amount, withheld and retained."""
    balances: Counter[str] = field(default_factory=Counter)
    asked: list[tuple[str, int]] = field(default_factory=list)
    requests: dict[str, tuple[str, int]] = field(default_factory=dict)
    """The member and the amount that each reference had when it was first shown."""
    stages: dict[str, str] = field(default_factory=dict)
    runs: dict[str, list[str]] = field(default_factory=dict)

    def pay(self, kind: str, id: str, rows: dict[str, list[int]]) -> None:
        self.payments[id] = {it: (*row, row[0] - row[1] - row[2]) for it, row in rows.items()}
        _, withheld, retained, paid = map(sum, zip(*self.payments[id].values(), strict=True))
        self.lines.append((kind, id, -paid, withheld, retained))
        self.balances.update({it: row[-1] for it, row in self.payments[id].items()})


def part(order: rec.Declared, exact: int) -> list[int]:
    """The docs do not say which way a half is rounded. This takes the usual way, up."""
    steps = exact // order.round_to
    steps *= steps * order.round_to >= order.minimum
    return [steps * order.round_to, (steps * order.withheld_ppm + 500_000) // 10**6 * order.round_to, 0]


def units(model: Model, coins: str | None) -> int:
    return int(Decimal(coins or 0).scaleb(model.setup.genesis.params.decimals))


def table(printed: rec.Printed) -> list[dict[str, str]]:
    return list(csv.DictReader(printed.text.splitlines()))


def years(model: Model) -> Iterator[tuple[rec.Printed | rec.Owned, Year]]:
    """Everything that was shown, with its treasury as it then was."""
    by_fund: dict[str, Year] = defaultdict(Year)
    for entry in (each for each in model.record.entries if isinstance(each, rec.Yearly)):
        year = by_fund[entry.fund]
        match entry:
            case rec.Deposited():
                year.lines.append(("deposit", entry.memo, entry.amount, 0, 0))
            case rec.Declared():
                total = sum(entry.shares.values())
                rows = {
                    it: part(entry, entry.amount * shares // total) for it, shares in entry.shares.items()
                }
                year.pay("dividend", entry.id, rows)
            case rec.Listed():
                year.pay("list", entry.id, entry.rows)
            case rec.CashedOut():
                year.asked.append((entry.member, entry.amount))
                year.balances[entry.member] -= entry.amount
                year.lines.append(("cash-out", "", entry.amount, 0, 0))
            case rec.GivenBack():
                member, amount = year.requests[entry.reference]
                year.balances[member] += amount
                year.stages[entry.reference] = "returned" if entry.id else "cancelled"
                year.lines.append(("returns" if entry.id else "cancelled", entry.id or "", -amount, 0, 0))
            case rec.Printed(command="bank list"):
                for row in table(entry):
                    year.requests.setdefault(row["reference"], (row["member"], units(model, row["amount"])))
                    year.stages.setdefault(row["reference"], "asked")
            case rec.Printed(command="bank export") if entry.id not in year.runs:
                year.runs[entry.id] = [it for it, stage in year.stages.items() if stage == "asked"]
                year.stages |= dict.fromkeys(year.runs[entry.id], "exported")
        if isinstance(entry, rec.Printed | rec.Owned):
            yield entry, year


def outputs(model: Model, command: str) -> Iterator[tuple[rec.Printed, Year]]:
    for entry, year in years(model):
        if isinstance(entry, rec.Printed) and entry.command == command:
            model.reached[f"outputs of `{command}`"] += 1
            yield entry, year


def differences(printed: rec.Printed, shown: Counter[object], due: Counter[object]) -> Evidence:
    if shown != due:
        extra, lacking = list(shown - due)[:2], list(due - shown)[:2]
        yield f"node {printed.node}: `{printed.command}` {printed.id} has {extra} and lacks {lacking}"


def wrong_rows(model: Model, printed: rec.Printed, due: Rows) -> Evidence:
    """A member who gets nothing need have no row."""
    shown = ((row["member"], tuple(units(model, row.get(it)) for it in PARTS)) for row in table(printed))
    return differences(
        printed, *(Counter[object](row for row in rows if any(row[1])) for rows in (shown, due.items()))
    )


@check
def lists_and_withholding_are_exact(model: Model) -> Evidence:
    for printed, year in outputs(model, "export"):
        yield from wrong_rows(model, printed, year.payments[printed.id])
    for owned, year in years(model):
        if isinstance(owned, rec.Owned):
            for member, balance in owned.balances.items():
                if balance != year.balances[member]:
                    yield f"node {owned.node}: member {member} holds {balance}, not {year.balances[member]}"


@check
def books_have_every_line_once(model: Model) -> Evidence:
    for printed, year in outputs(model, "books"):
        shown, balance = Counter[object](), 0
        for row in table(printed):
            kind, amounts = row["kind"], [units(model, row[it]) for it in PARTS[:3]]
            if (balance := balance + amounts[0]) != units(model, row["balance"]):
                yield f"node {printed.node}: the books do not come to {balance} in {row}"
            if kind in ("dividend", "list", "returns") and len(set(row["approvers"].split())) != 2:
                yield f"node {printed.node}: the books do not name both approvers in {row}"
            if kind not in ("opening", "closing"):
                shown[kind, "" if kind in ("cash-out", "cancelled") else row["name"], *amounts] += 1
        yield from differences(printed, shown, Counter(year.lines))
    for printed, year in outputs(model, "totals"):
        totals: Rows = defaultdict(lambda: (0,) * len(PARTS))
        for member, parts in (row for rows in year.payments.values() for row in rows.items()):
            totals[member] = tuple(map(sum, zip(totals[member], parts, strict=True)))
        yield from wrong_rows(model, printed, totals)


@check
def a_cash_out_is_paid_once(model: Model) -> Evidence:
    for printed, year in outputs(model, "bank list"):
        rows = table(printed)
        asked = Counter[object]((row["member"], units(model, row["amount"])) for row in rows)
        yield from differences(printed, asked, Counter(year.asked))
        stages = Counter[object]((row["reference"], row["stage"]) for row in rows)
        yield from differences(printed, stages, Counter(year.stages.items()))
    for printed, year in outputs(model, "bank export"):
        shown = Counter[object](
            (it.findtext(".//{*}EndToEndId"), units(model, it.findtext(".//{*}InstdAmt")))
            for it in ElementTree.fromstring(printed.text).iterfind(".//{*}CdtTrfTxInf")
        )
        due = Counter[object]((it, year.requests[it][1]) for it in year.runs[printed.id])
        yield from differences(printed, shown, due)


@check
def elections_seat_those_with_most_votes(model: Model) -> Evidence:
    for held in model.record.all(rec.Elected):
        voters, shares = Counter[str](), Counter[str]()
        for member, marks in held.votes.items():
            voters.update(marks)
            shares.update(dict.fromkeys(marks, held.shares[member]))
        has_quorum = len(held.votes) >= held.quorum
        votes = (shares if held.by_shares else voters) if has_quorum else Counter()
        chosen = {it for it in votes if sum(n >= votes[it] for n in votes.values()) <= held.seats}
        tied = {it for it in votes if sum(n > votes[it] for n in votes.values()) < held.seats} - chosen
        abstained = sum(not marks for marks in held.votes.values())
        counts = {it: (voters[it], shares[it]) for it in voters}
        due, told = (has_quorum, chosen, tied, len(held.votes), abstained, counts), held.result
        shown = (
            *(told["has_quorum"], set(told["chosen"]), set(told["tied"])),
            *(told["turnout"]["members"], told["abstained"]["members"]),
            {it["choice"]: (it["voters"], int(it["shares"])) for it in told["tally"] if it["voters"]},
        )
        model.reached["elections"] += 1
        if shown != due:
            yield f"ballot {told['ballot']} has the result {shown}, not {due}"
