"""`bank files` writes a file again whose credit awaits its last approval, and its members are paid twice.

Ann writes a dividend's files, and sees a mistake in the second before she uploads it. As the manual says, she
gives it to `bank return --rejected` and deletes it. That credit needs a second officer. Meanwhile Carol, who
does the uploading, runs `bank files` for her own copies. She gets the deleted file too, with no word of the
credit that the chain shows, and uploads each file once. Bob approves the credit, and that file's member has
the money and the coins. With --control Bob approves before Carol runs her command.

Promise: docs/tasks/bank-payouts.md, `bank files` "leaves out any file of which a payment has come back", and
"A payout by bank pays each member once, in coins or in one file" (PROMISES.md). F3041 fixed it for a sole
officer. Cause: crates/treasury/src/bank/files.rs, write_files, asks returned_rows (returns.rs), which reads
only credits that are carried out and final. It looks neither at the fund's pending proposals nor at its
confirmed state.
"""

import os

from harness.banks import Bank
from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file

os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
coop, bank = Coop(members=3), Bank()
(ann, _), (bob, _), (carol, _) = coop.net.board(coop.at, 3, 2)
accounts = {member: bank.account(member) for member in (1001, 1002)}
rows = "".join(f"{member},Ada Obi,{iban}\n" for member, iban in accounts.items())
details = ("--bank", file("details.csv", "member,name,iban\n" + rows), "--bank-rows", 2, *bank.payer)
dividend = coop.do("dividend", 900, "--id", "d27", *details, "--file-rows", 1, "--new", 2, key=ann)
coop.do("approve", dividend["proposal"], "--new", 2, key=bob)

coop.do("bank files", "--id", "d27", "--out", WORK / "anns", key=ann)
mistaken = max((WORK / "anns").iterdir())
credit = coop.do("bank return", "--of", "d27", "--rejected", mistaken, "--id", "r1", key=ann)["proposal"]
mistaken.unlink()
if CONTROL:
    coop.do("approve", credit, key=bob)
if coop.run("bank files", "--id", "d27", "--out", WORK / "carols", key=carol).returncode:
    coop.do("approve", credit, key=bob)
    coop.do("bank files", "--id", "d27", "--out", WORK / "carols", key=carol)
for path in (WORK / "carols").iterdir():
    bank.pay(bank.read(path))
coop.run("approve", credit, key=bob)

got = {it: coop.coins(coop.account(it)) + bank.balances[iban] / 100 for it, iban in accounts.items()}
say("each is due 300, and has", got)
verdict(
    max(got.values()) > 300, f"a member was paid by the bank and in coins: {got}", "everyone was paid once"
)
