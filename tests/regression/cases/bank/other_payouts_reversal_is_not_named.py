"""A reversal or an unmarked return of an earlier payout is dropped in silence, and the command succeeds.

In May a payment of d26 came back, and was credited. June's statement has an ordinary return of d27, and two
entries of d26: the reversal of May's return, and a booked credit with another payment's reference that the
bank has not marked as a return. The treasurer gives it to `bank return --of d27`, and relies on the command
to name what belongs to other payouts. It names nothing, and exits with 0. One member of d26 is paid twice and
one not at all, and nothing tells the treasurer to give the statement for d26 too. With --control the two are
plain returns.

Promise: K8, `bank return` "names what it leaves out", and docs/tasks/bank-payouts.md, "Every other entry is
held back". Cause: crates/treasury/src/bank/reconcile.rs, findings, lists a `Subject::Other` only if it is
`Rejected` or `Returned`, and skips one that is `Reversed` or `Unclear` even if its id has a reference's form.
ac286bb7 caused the silence about the unmarked return, for which 0.6.0 refused the report by that reference.
"""

import os

from harness.banks import Bank, Credit, booking, statement
from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop, file

os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
coop, bank = Coop(members=3), Bank()
rows = "".join(f"{member},Ada Obi,{bank.account(member)}\n" for member in (1001, 1002))
details = ("--bank", file("details.csv", "member,name,iban\n" + rows), "--bank-rows", 2, *bank.payer)


def paid(id: str, amount: int, *counts: object) -> list[Credit]:
    coop.do("dividend", amount, "--id", id, *details, *counts)
    coop.do("bank files", "--id", id, "--out", WORK / id)
    return bank.read(next((WORK / id).iterdir())).credits


first, second = paid("d26", 900, "--new", 2)
may = file("may.xml", statement(booking(first, "CRDT", "AC06")))
coop.do("bank return", "--of", "d26", "--report", may, "--id", "may")
later = paid("d27", 600)[0]

entries = booking(first, "DBIT").replace("<Sts>", "<RvslInd>true</RvslInd><Sts>") + booking(second, "CRDT")
if CONTROL:
    entries = booking(first, "CRDT", "AC06") + booking(second, "CRDT", "AC04")
june = file("june.xml", statement(entries + booking(later, "CRDT", "AC04")))
done = coop.run("bank return", "--of", "d27", "--report", june, "--id", "june")
unnamed = [it.reference for it in (first, second) if it.reference not in done.stderr + done.stdout]
verdict(unnamed, f"the command exits with {done.returncode}, and never names {unnamed}", "it names both")
