"""`bank put-back` pays a member's coins to their stolen key, although its own record has the new one.

After the night's backup, the board gives a member a new key, since the old one is stolen, and pays a dividend
by bank. That member gets coins at the new key. The chain is restored, and the treasurer forgets that one
`rekey` among the lost changes. `bank put-back` refuses if a member of the record is missing. But here it
finds that the record's key is unknown to the register, falls back on the id without a word, and pays the
thief. With --control the `rekey` is repeated.

Promise: docs/tasks/bank-payouts.md, "Members who had coins get them again". Cause:
crates/treasury/src/bank/put_back.rs, of_members, takes `by_key.or(by_id)`. A key that the register has never
had proves that a change is missing, since "a restored register gives out numbers and accounts again, but
never a key".
"""

import os

from harness.addresses import someone
from harness.banks import Bank
from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
net, bank = Operators(1), Bank()
coop, stolen, new = Coop(net=net), someone("stolen"), someone("new")
coop.do("rekey", 1003, stolen)
net.json("backup", "--home", net.home(0), WORK / "nightly")

coop.do("rekey", 1003, new)
details = file("details.csv", f"member,name,iban\n1001,Ada Obi,{bank.account(1)}\n")
coop.do("dividend", 900, "--id", "d27", "--bank", details, "--bank-rows", 1, *bank.payer, "--new", 1)
coop.do("bank files", "--id", "d27", "--out", WORK / "files")
assert coop.coins(new) == 300
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"

if CONTROL:
    coop.do("rekey", 1003, new)
coop.run("bank put-back", "--id", "d27", "--new", 1)
say("the stolen key has", coop.coins(stolen), "and the new one", coop.coins(new))
verdict(
    coop.coins(stolen) > 0,
    "the coins that were at the new key went to the stolen one",
    "the stolen key got nothing",
)
