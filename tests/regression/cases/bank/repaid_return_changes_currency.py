"""A payment that the bank has returned is paid again in another currency, with the same figure.

A cooperative with an IBAN in the euro area keeps its coins in Swedish kronor, so it pays its dividend with
--currency SEK. One payment of 300 kronor comes back. The treasurer pays it again at the corrected account,
with --bank, --payer and --iban, and does not think of --currency, since the payment has one. The new file
orders 300 euros, eleven times the member's due. With --control the treasurer repeats --currency.

Promise: docs/tasks/bank-payouts.md, a return is paid again at a corrected account, and a payout "pays each
member once". Cause: crates/cli/src/commands/treasury/bank_payout.rs, BankArgs::instruction, takes the
currency from the cash-outs or the payer's IBAN, and bank_return.rs, run, never compares it with that of the
record whose rows it pays again.
"""

import os
import re
from typing import Any

from harness.banks import Bank
from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file

os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
coop, bank = Coop(members=3), Bank()


def details(serial: int) -> tuple[object, ...]:
    rows = f"member,name,iban\n1001,Ada Obi,{bank.account(serial)}\n"
    return ("--bank", file("details.csv", rows), "--bank-rows", 1, *bank.payer)


def ordered(id: str) -> list[tuple[str, str]]:
    coop.do("bank files", "--id", id, "--out", WORK / id)
    return re.findall(r'<InstdAmt Ccy="(\w+)">(.*?)<', next((WORK / id).iterdir()).read_text())


coop.do("dividend", 900, "--id", "d27", *details(1), "--currency", "SEK", "--new", 1)
first, letter = ordered("d27"), bank.read(next((WORK / "d27").iterdir()))
report = file("returns.xml", bank.report(letter, letter.credits))
again: tuple[Any, ...] = (
    "bank return",
    "--of",
    "d27",
    "--report",
    report,
    "--id",
    "r1",
    *details(2),
    "--changed",
    1,
)
if coop.run(*again, *["--currency", "SEK"] * CONTROL).returncode:
    verdict(False, "", "the command refuses to guess the currency")
second = ordered("r1")
say("the bank returned", first, "and is to pay", second)
verdict(first != second, f"{first} came back, and {second} is paid for it", "the same money is paid again")
