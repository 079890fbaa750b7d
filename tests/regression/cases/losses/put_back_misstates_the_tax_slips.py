"""After `bank put-back`, a dividend is in the wrong year's totals, and its statements have shares that it did
not go by.

The bank pays a dividend at the end of a year. A member then gives shares away, the year ends, and a restore
loses both. The treasurer follows the manual: repeats the lost change, and puts the payout back. The old
year's `totals` now lack the dividend that the bank paid in it, and the new year's have it, so both years' tax
slips are wrong. `statements` also shows today's shares, 5 and 15, beside equal amounts. With --control the
backup is made after the dividend.

Promise: docs/reference/treasury.md, `totals` and `statements` "count the payouts that began in the period",
and "any node can export every row of any past dividend, from which an auditor can recompute it". Cause:
crates/treasury/src/bank/put_back.rs, of_members, uploads a plain list by the present register. Neither the
order nor its rows carry the record's time or shares, so totals::counted goes by the time of the put-back.
"""

import os
import time

from harness.banks import Bank
from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
net, bank = Operators(1), Bank()
coop = Coop(net=net)
if not CONTROL:
    net.json("backup", "--home", net.home(0), WORK / "nightly")
details = file("details.csv", f"member,name,iban\n1001,Ada Obi,{bank.account(1)}\n")
coop.do("dividend", 900, "--id", "d27", "--bank", details, "--bank-rows", 1, *bank.payer, "--new", 1)
coop.do("bank files", "--id", "d27", "--out", WORK / "files")
if CONTROL:
    net.json("backup", "--home", net.home(0), WORK / "nightly")
coop.do("move-shares", 1001, 1003, 5, "--id", "gift")
years_end = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
time.sleep(2)
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"

coop.do("move-shares", 1001, 1003, 5, "--id", "gift")
if not CONTROL:
    coop.do("bank put-back", "--id", "d27", "--new", 1)
old_year = sum(float(row["paid"]) for row in coop.table("totals", "--to", years_end))
shares = {row["member"]: row["shares"] for row in coop.table("statements")}
say("the old year's totals have", old_year, "of 900, and the statements have the shares", shares)
wrong = [f"the year in which the bank paid has {old_year} of 900"] * (old_year != 900)
wrong += [f"equal parts are shown with the shares {shares}"] * bool(set(shares.values()) - {"10", ""})
verdict(wrong, "; ".join(wrong), "the dividend keeps its year and its shares")
