"""Once cash-outs are stopped, a payout goes back to a guessed currency, and 300 kronor become 300 euros.

The board has offered cash-outs in SEK, so a coin is a krona. It ends the offer with `bank stop`. The
treasurer pays a dividend by bank from the cooperative's German account, with no --currency, since the
treasury has one. The file orders 300 EUR for each 300 coins. (Likewise, a board that has changed its currency
with `bank offer`, as the manual says, gets the former one back with `bank stop`.) With --control the offer
stands.

Promise: docs/tasks/bank-payouts.md, "A treasury has one currency, so the command refuses any other than that
of its cash-outs or its last payout. The board changes it with `treasury bank offer`." Cause:
crates/treasury/src/bank/currency.rs, Currency::of, reads only the present `cash_out_terms`, and neither the
last offer nor the currency of the cash-outs that the fund has.
"""

import os
import re

from harness.banks import Bank
from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop, file

os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
coop, bank = Coop(members=3), Bank()
coop.do("bank offer", "--currency", "SEK", "--minimum", 5)
key, account = coop.join(1002)
coop.net.json("transfer", account, 100)
coop.do("cash-out", 50, "--account", account, key=key)
if not CONTROL:
    coop.do("bank stop")

details = file("details.csv", f"member,name,iban\n1001,Ada Obi,{bank.account(1)}\n")
terms = ("--id", "d27", "--bank", details, "--bank-rows", 1, *bank.payer, "--new", 1)
if coop.run("dividend", 900, *terms).returncode:
    verdict(False, "", "the command refuses to guess the currency")
coop.do("bank files", "--id", "d27", "--out", WORK / "files")
[ordered] = re.findall(r'<InstdAmt Ccy="(\w+)">(.*?)<', next((WORK / "files").iterdir()).read_text())
verdict(ordered[0] != "SEK", f"a coin is a krona, and the file orders {ordered}", "it is paid in kronor")
