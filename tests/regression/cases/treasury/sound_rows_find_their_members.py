"""The checks of who a row is must let sound rows in: a list with the address that its member has since left,
an undoing that follows a later change, and the links of a register that takes several batches.
"""

from harness.case import verdict
from harness.coop import Coop, file

coop, wrong = Coop(), []
net = coop.net
(_, old), third = coop.join(1001), coop.account(1003)
coop.do("move", 1001, "new")
refund = file("refund.csv", f"member,address,amount\n1001,{old},50\n")
coop.run("pay", refund, "--id", "refund", "--rows", 1, "--total", 50)
if coop.coins(coop.account(1001)) != 50:
    wrong.append("a list")

mistake = coop.do("import", file("cut.csv", "member,shares\n1001,10\n1002,10\n"))["revision"]
coop.do("import", file("today.csv", "member,shares\n1002,20\n"), "--changes")
right = file("right.csv", "member,shares\n1001,10\n1002,20\n1003,10\n")
undo = ("import", right, "--members", 3, "--total-shares", 40, "--yes")
assert f"add --undo {mistake}" in coop.run(*undo).stderr
if coop.run(*undo, "--undo", mistake).returncode or coop.account(1003) != third:
    wrong.append("an undoing")

clerk, address = net.officer()
coop.do("appoint", address, "--clerk")
for step in (1, 2):
    joiners = file("joiners.csv", "member,shares\n" + "".join(f"{it},1\n" for it in range(2000, 4000, step)))
    proposal = coop.do("import", joiners, "--changes", "--yes", key=clerk)["proposal"]
coop.do("approve", proposal, "--yes")
invited = coop.do("invite", "--url", "https://pay.coop.example")
assert len(invited["batches"]) > 1
for at in (0, -1):
    if net.run("claim", invited["links"][at]["link"], key=coop.new_key(f"key{at}.json")[0]).returncode:
        wrong.append("a link")
verdict(wrong, f"sound input is refused: {wrong}", "each finds its member")
