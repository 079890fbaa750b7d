"""Formulas that the writing library did not compute lose members or their shares, without a word.

openpyxl saves every formula with no result, also those of a workbook that it only opened and saved. A row
that is all formulas (a member linked from another worksheet) then counts as blank and is skipped, and so is
the =SUM() that would have caught it. XlsxWriter saves a placeholder 0 and marks the workbook fullCalcOnLoad:
such shares are read as 0. A spreadsheet shows all three members with their shares in both. --control writes
the values in place of the formulas.
"""

import json

import openpyxl
import xlsxwriter

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.counts import totals
from harness.net import Net

net, bad = Net(), False
ann, bob, cat = map(someone, "abc")
book = openpyxl.Workbook()
linked = ["2", bob, 60] if CONTROL else ["=Joiners!A1", "=Joiners!B1", "=Joiners!C1"]
for row in [
    ["member", "address", "shares"],
    ["1", ann, 10],
    linked,
    ["3", cat, 30],
    ["Total", None, "=SUM(C2:C4)"],
]:
    book.active.append(row)
book.create_sheet("Joiners").append(["2", bob, 60])
book.save(WORK / "openpyxl.xlsx")
with xlsxwriter.Workbook(WORK / "xlsxwriter.xlsx") as book:
    page = book.add_worksheet()
    for line, row in enumerate(
        [
            ["member", "address", "shares"],
            ["1", ann, 10],
            ["2", bob, 60 if CONTROL else "=50+10"],
            ["3", cat, 30],
        ]
    ):
        page.write_row(line, 0, row)
for name in ("openpyxl", "xlsxwriter"):
    done = net.attempt("--json", "treasury", "create", WORK / f"{name}.xlsx", *totals(3, 100))
    if done.returncode:
        say(name, "is refused:", done.stderr)
        continue
    treasury = json.loads(done.stdout)["treasury"]
    net.json("transfer", treasury, 100)
    net.json("treasury", "dividend", treasury, 100, "--id", "q1")
    got = {
        it["member"]: int(it["amount"]) / 1e6
        for it in net.json("treasury", "export", treasury, "--id", "q1")["rows"]
    }
    say(f"{name}: members 1, 2 and 3 are owed 10, 60 and 30 coins, and got", got)
    bad |= got != {"1": 10, "2": 60, "3": 30}
verdict(
    bad,
    "a workbook with formulas that have no result was misread, and member 2 got nothing",
    "no workbook was misread",
)
