"""A member's transfer of nothing to their own account is denied by a rerun with the name that it printed.

The member tries their key with a transfer of 0 to themselves. The sponsor pays, so it now gets a mark, which
is just the form of a name's stub. The rerun with --id says that "an id that differs only in its spaces has
been used", and does not report the payment. With --control the transfer goes to someone else.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop

coop = Coop()
net, (key, account) = coop.net, coop.join(1001)
words = ("transfer", net.payee("shop") if CONTROL else account, 0, "--account", account)
rerun = net.run(*words, "--id", net.json(*words, key=key)["name"], key=key)
verdict("sent before" not in rerun.stdout, "the rerun denies the member's own transfer", "it is reported")
