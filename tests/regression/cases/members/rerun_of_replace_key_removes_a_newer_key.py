"""F1823: a rerun of `replace-key` takes away the key that the member has added since.

Ada has lost her phone, and the only officer gives her account the key of a borrowed laptop. Once that works
she adds her new phone. The officer, who is unsure whether the first command went through, runs it again. It
does not say that this was done before, and begins a new replacement. After the delay her phone cannot pay,
and its key can never be added again. With --control the rerun comes before she adds the phone.

Promise: "After a time-out or a crash, run the same command again" (docs/tasks/treasurer.md).

Cause: `replace_key` (crates/cli/src/commands/treasury/accounts.rs) knows a rerun only by `is_replaced_by`,
which asks whether the key is the account's only one. The order has no id. If the key is one of the account's
already, the command could name the keys that would go, and demand an option for that.
"""

from harness.addresses import someone
from harness.case import CONTROL, until, verdict, wait_for
from harness.coop import Coop

coop = Coop()
net, account = coop.net, coop.account(1001)
coop.do("dividend", 900, "--id", "d27")
(lost, _), (laptop, laptops), (phone, phones) = (coop.new_key(it) for it in ("lost", "laptop", "phone"))
net.json("claim", coop.invite(1001, "--delay", "4s")["links"][0]["link"], key=lost)


def keys() -> list[str]:
    return list(net.json("account", "show", account)["keys"])


coop.do("replace-key", 1001, laptops)
wait_for(lambda: keys() == [laptops])
if CONTROL:
    coop.run("replace-key", 1001, laptops)
net.json("account", "add-key", phones, "--account", account, key=laptop)
if not CONTROL:
    coop.run("replace-key", 1001, laptops)
until(lambda: phones not in keys(), 8, 0.5)
paid = net.run("transfer", someone("shop"), 1, "--account", account, key=phone)
net.run("account", "add-key", phones, "--account", account, key=laptop)
verdict(paid.returncode, "the rerun has removed the member's newer key for good", "her phone still pays")
