"""Ada has left, and Zed has got her id. The treasurer tells them apart by their addresses, as the manual
says. The row that removed Ada, which has her address, is entered again, and removes Zed. A list's row with
Ada's address and a mistyped id pays the member with that id. With --control ids and addresses agree.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop = Coop()
adas = coop.account(1001)
leaving = file("leaving.csv", f"member,shares,address\n1001,remove,{adas}\n")
coop.do("import", leaving, "--changes")

refund = file("refund.csv", f"member,address,amount\n{1001 if CONTROL else 1002},{adas},50\n")
coop.run("pay", refund, "--id", "refund", "--rows", 1, "--total", 50)
wrong = ["pays another member"] * bool(coop.coins(coop.account(1002)))

joining = file("joining.csv", f"member,shares,address\n{2051 if CONTROL else 1001},5,new\n")
coop.do("import", joining, "--changes")
coop.run("import", leaving, "--changes")
wrong += ["removes another member"] * (coop.do("show")["members"] != 3)
verdict(wrong, f"a row with Ada's address {' and '.join(wrong)}", "a row with Ada's address is only hers")
