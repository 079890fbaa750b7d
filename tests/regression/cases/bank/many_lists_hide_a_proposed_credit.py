"""After about 900 lists, `bank files` again writes a file whose credit awaits approval.

The story is that of bank_file_repeats_a_proposed_credit, in a treasury that has paid a list a day for some
years, under release 0.6.0. Ann gives a file to `bank return --rejected`. Carol runs `bank files`, gets that
file with no word of the credit, and uploads it. Bob approves, and its member has the money and the coins.
With --control the treasury has paid 10 lists.

Promise: docs/tasks/bank-payouts.md, `bank files` "leaves out any file of which a payment has come back, even
while its credit awaits approval". Cause: crates/treasury/src/bank/returns.rs, rows_being_credited, takes
`uploads("")` for all uploads. That view (contracts/fund/src/lists.rs, with_id) gives one page of 200 KiB in
the order of the ids, and a list's upload stays after it is paid.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness.banks import Bank
from harness.case import CONTROL, WORK, say, sixth_release, verdict
from harness.coop import Coop, file

os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
coop, bank = Coop(members=3, binary=sixth_release(), block_time="100ms"), Bank()


def pay_a_list(day: int) -> None:
    amount = f"1.{day:04}"
    sheet = file(f"{day}.csv", f"member,amount\n1003,{amount}\n")
    id = f"deliveries-of-milk-to-the-northern-dairy-on-day-{day:04}"
    coop.do("pay", sheet, "--id", id, "--rows", 1, "--total", amount)


with ThreadPoolExecutor(6) as pool:
    say("lists paid:", len(list(pool.map(pay_a_list, range(10 if CONTROL else 950)))))
coop.net.upgrade()

(ann, _), (bob, _), (carol, _) = coop.net.board(coop.at, 3, 2)
details = file("details.csv", f"member,name,iban\n1001,Ada Obi,{bank.account(1)}\n")
terms = ("--id", "d27", "--bank", details, "--bank-rows", 1, *bank.payer, "--new", 1)
coop.do("approve", coop.do("dividend", 900, *terms, key=ann)["proposal"], "--new", 1, key=bob)
coop.do("bank files", "--id", "d27", "--out", WORK / "anns", key=ann)
[mistaken] = (WORK / "anns").iterdir()
credit = coop.do("bank return", "--of", "d27", "--rejected", mistaken, "--id", "r1", key=ann)["proposal"]
coop.run("bank files", "--id", "d27", "--out", WORK / "carols", key=carol)
for path in (WORK / "carols").glob("*.xml"):
    bank.pay(bank.read(path))
coop.do("approve", credit, key=bob)

got = coop.coins(coop.account(1001)) + bank.balances[bank.account(1)] / 100
verdict(got > 300, f"the member is due 300, and has {got}", "the member was paid once")
