"""A list whose deductions are formulas that were never computed withholds nothing, without a word.

A library has saved 0 for each formula, and LibreOffice has kept the zeros and dropped the request to compute
them, as in F201. A sheet of changes refuses such a cell, and a whole sheet needs totals that cover it. A
list's total covers only its amounts, so the member gets 400 in place of 300. With --control the request is
still there.
"""

import xlsxwriter

from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop

coop = Coop()
with xlsxwriter.Workbook(WORK / "refund.xlsx") as book:
    book.calc_on_load = CONTROL
    page = book.add_worksheet()
    page.write_row(0, 0, ["member", "amount", "withheld"])
    page.write_row(1, 0, [1001, 400, "=B2*0.25"])
    page.write_row(2, 0, [1002, 600, "=B3*0.25"])
coop.run("pay", WORK / "refund.xlsx", "--id", "refund", "--rows", 2, "--total", 1000)
paid = coop.coins(coop.account(1001))
say("the member was paid", paid)
verdict(paid == 400, "uncomputed formulas withheld nothing", "the formulas were not taken for zeros")
