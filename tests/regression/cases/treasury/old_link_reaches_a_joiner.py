"""Under 0.4.0, the next free account was invited, and Ada has not used her link yet. After the upgrade Zed
joins, by a whole sheet or else by a sheet of changes. Neither may give him that account, which Ada could
claim. With --control nobody was invited.
"""

from harness.case import CONTROL, capture, fourth_release, verdict
from harness.coop import Coop, file
from harness.operators import Operators

net = Operators(1, binary=fourth_release())
coop = Coop(net=net)
coop.join(1001, "lost")
clerk, address = net.officer()
coop.do("appoint", address, "--clerk")
account = capture(r"the new account is (\w+)", coop.run("move", 1001, "new", key=clerk).stderr)
if not CONTROL:
    coop.invite(account)
coop.do("import", file("today.csv", "member,shares\n1001,20\n"), "--changes")
net.upgrade()

whole = file("all.csv", "member,shares\n1001,20\n1002,10\n1003,10\n2051,5\n")
if coop.run("import", whole, "--members", 4, "--total-shares", 45).returncode:
    coop.do("import", file("today.csv", "member,shares\n2051,5\n"), "--changes")
verdict(
    not CONTROL and coop.account(2051) == account, "a joiner has an invited account", "his account is his"
)
