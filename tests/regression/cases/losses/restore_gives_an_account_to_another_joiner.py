"""After a restore, one joiner's account goes to another, who gets the payments that are meant for the first.

Dee joins on Monday and Eli on Tuesday. Both claim their accounts, and a customer pays Dee 200 by her payment
code. The chain is restored from Sunday's backup. The office repeats the lost changes with one sheet, and
invites both again. No command says that their addresses have changed places. The customer repeats the lost
payment, as the manual tells everyone to, and Eli gets it. So does everyone who scans Dee's code from then on.
With --control the backup is from Tuesday night.

Promise: docs/reference/members.md, a member's account has an address that "stays the same", and a joiner gets
one that the register "has never had". docs/tasks/recovery.md, step 6, has everyone repeat their payments, and
is silent on this.

Cause: `give_accounts` (crates/treasury/src/accounts.rs) and `NewAccounts::read` (new_accounts.rs) take the
lowest number that the *restored* register has not had. After a restart that declares a loss, they could go on
from a range that belongs to the new timeline, so that a lost account is nobody's until the board gives it
back by its address.
"""

from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

net = Operators(1)
coop = Coop(net=net)
customer, _ = net.user()
DEE, ELI = 2053, 2054


def admit(*ids: int) -> None:
    rows = "".join(f"{id},10,new\n" for id in ids)
    count = 3 + len({*ids} | admitted)
    totals = ("--members", count, "--total-shares", 10 * count)
    assert not coop.run(
        "import", file("day.csv", "member,shares,address\n" + rows), "--changes", *totals, "--yes"
    ).returncode
    admitted.update(ids)


admitted: set[int] = set()
if not CONTROL:
    net.json("backup", "--home", net.home(0), WORK / "nightly")
admit(DEE)
admit(ELI)
dees, elis = coop.join(DEE)[1], coop.join(ELI)[1]
payment = ("transfer", dees, 200, "--id", "invoice-7", "--memo", "eggs")
net.json(*payment, key=customer)
if CONTROL:
    net.json("backup", "--home", net.home(0), WORK / "nightly")

lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
if not CONTROL:
    admitted.clear()
    admit(DEE, ELI)
    coop.join(DEE, "dee-again"), coop.join(ELI, "eli-again")
net.run(*payment, key=customer)

assert coop.do("accounts")["accounts"] == 5
say("Dee's old address is now", {coop.account(DEE): "hers", coop.account(ELI): "Eli's"}.get(dees, "nobody's"))
say("Dee has", coop.coins(coop.account(DEE)), "coins, and Eli", coop.coins(coop.account(ELI)))
verdict(
    coop.coins(coop.account(ELI)) >= 200, "a payment to one member's address reached another", "it did not"
)
