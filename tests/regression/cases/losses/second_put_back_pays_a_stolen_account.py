"""After an earlier restore, `bank put-back` again pays a member's coins to their stolen account.

The chain was restored once, long ago, and Di has joined since. After the night's backup her phone is stolen,
so the board moves her to a new account with `rekey`, and pays a dividend by bank. She gets coins at the new
account. The chain is restored again, and the treasurer forgets that `rekey`. `bank put-back` pays the thief
without a word. With --control there was no earlier restore, and the command refuses.

Promise: docs/tasks/bank-payouts.md, "Members who had coins get them again", and the fix of
`put_back_pays_a_stolen_key`.

Cause: `of_members` (crates/treasury/src/bank/put_back.rs) excuses an unknown address if the member's present
one `is_new_account`, which is any number from 2^26 up. It means "given after this loss", but every account
that was given after any earlier loss has such a number.
"""

import os

from harness.banks import Bank
from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators


def restore(backup: str) -> None:
    lose_disks(net)
    net.restore(0, WORK / backup)
    net.start(0, trust_disk=True)
    assert net.ready(0) == "ready" and net.reach(net.height() + 3)


os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
net, bank = Operators(1), Bank()
coop = Coop(net=net)
if not CONTROL:
    net.json("backup", "--home", net.home(0), WORK / "last-year")
    restore("last-year")
    coop.reconcile()
coop.do("import", file("joins.csv", "member,shares\n1004,10\n"), "--changes")
_, stolen = coop.join(1004)
net.json("backup", "--home", net.home(0), WORK / "nightly")

coop.do("rekey", 1004, "new")
new, details = coop.account(1004), file("details.csv", f"{bank.headings}\n1001,Ada Obi,{bank.account(1)}\n")
coop.do("dividend", 1200, "--id", "d27", "--bank", details, "--bank-rows", 1, *bank.payer, "--new", 1)
coop.do("bank files", "--id", "d27", "--out", WORK / "files")
assert new != stolen and coop.coins(new) == 300
restore("nightly")

coop.run("bank put-back", "--id", "d27", "--new", 1)
say("the stolen account has", coop.coins(stolen), "and the new one", coop.coins(new))
verdict(coop.coins(stolen) > 0, "her coins went to the stolen account", "the stolen account got nothing")
