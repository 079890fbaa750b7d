"""Ada has lost her key. Ann proposes `move 1001 new`, which prints the new account and says that `invite`
makes its link. She invites that account, Bob approves that, and Ada claims it. Before he approves the move,
the registrar enters Ada's new shares, which lapses it, and then admits Zed. Zed is given the account that Ada
holds the key of, so she can spend his dividend. With --control the move is approved first.
"""

from harness.case import CONTROL, capture, say, verdict
from harness.coop import Coop, file

coop = Coop()
net = coop.net
coop.join(1001, "lost")
registrar, address = net.officer()
coop.do("appoint", address, "--registrar", "--changes-a-day", 100, "--shares-a-day", 5000)
(ann, _), (bob, _) = net.board(coop.at, 2, 2)

move = coop.run("move", 1001, "new", key=ann)
account = capture(r"the new account is (\w+)", move.stderr)
if CONTROL:
    coop.do("approve", capture(r"proposal +(\w+)", move.stdout), key=bob)
invited = coop.run("invite", account, "--url", "https://pay.coop.example", key=ann)
if invited.returncode != 0:
    verdict(False, "an account that is nobody's yet cannot be invited")
coop.do("approve", capture(r"proposal +(\w+)", invited.stderr), key=bob)
ada, own = coop.new_key("ada.json")
net.json("claim", capture(r",(https\S+)", invited.stdout), key=ada)

for row in ("1001,20", "2051,60"):
    coop.run("import", file("today.csv", f"member,shares\n{row}\n"), "--changes", key=registrar)
for officer in (ann, bob):
    coop.do("dividend", 1000, "--id", "dividend-2027", key=officer)
net.run("transfer", own, 600, "--account", coop.account(2051), key=ada)
say("Zed has", coop.coins(coop.account(2051)), "and Ada's own key has", coop.coins(own))
verdict(coop.coins(own), "another member has spent the joiner's dividend", "the joiner has a new account")
