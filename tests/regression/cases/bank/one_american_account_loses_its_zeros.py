"""F3043: one American account that was typed as a number loses its zeros, and the bank's file pays another
account.

The workbook's column of accounts is text. The treasurer adds Cy's row below it, and types 000987654 into a
cell that has no such format, so the cell holds the number 987654. The file says which cells are numbers, but
the command takes it without a word, and orders Cy's dividend to the account 987654. With --control that cell
is text.

Promise: a payout by bank pays the member's account. docs/tasks/bank-payouts.md warns only of the whole
column.

Cause: the guard in crates/cli/src/commands/treasury/bank_payout.rs is `has_first_zero`, which any one row
satisfies. crates/treasury/src/bank/details.rs does not ask whether an account's cell is a number among cells
of text.
"""

import openpyxl

from harness.banks import ROUTING, AmericanBank
from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop

coop, bank, book = Coop(), AmericanBank(), openpyxl.Workbook()
true = {"Ada": "000123456", "Ben": "004455667", "Cy": "000987654"}
rows = book.worksheets[0]
rows.append(["member", "name", "routing", "account", "type"])
for at, (name, account) in enumerate(true.items()):
    cell = int(account) if name == "Cy" and not CONTROL else account
    rows.append([str(1001 + at), name, ROUTING, cell, "checking"])
book.save(WORK / "details.xlsx")

by_bank = ("--bank", WORK / "details.xlsx", "--bank-rows", 3, *bank.payer, "--new", 3)
done = coop.run("dividend", 900, "--id", "d27", *by_bank, "--records", WORK / "records")
assert done.returncode == 0 or not CONTROL
if done.returncode == 0:
    coop.do("bank files", "--id", "d27", "--out", WORK / "files", "--records", WORK / "records")
    for it in (WORK / "files").iterdir():
        bank.pay(bank.read(it))
say("the bank has paid, in cents:", dict(bank.balances))
strangers = set(bank.balances) - set(true.values())
verdict(strangers, f"the bank has paid {strangers}, which is no member's account", "no stranger is paid")
