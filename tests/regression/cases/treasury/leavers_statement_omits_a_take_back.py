"""Member 1002 never claims their account and leaves. The board takes their 600 coins back. When they turn
up, the manual says to repay the sum that their statement shows. But it shows the dividend as paid, and
nothing as taken back, by their id or by their address. With --control they have not left.
"""

import time

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop = Coop()
account = coop.account(1002)
coop.do("dividend", 1800, "--id", "dividend-2026")
coop.invite(1002, "--expires", "3s")
if not CONTROL:
    coop.do("import", file("today.csv", "member,shares\n1002,remove\n"), "--changes")
time.sleep(4)
coop.do("take-back", "--all")
assert coop.coins(account) == 0
lacks = ["taken back" not in coop.run("statement", it).stdout for it in (1002, account)]
verdict(any(lacks), "the statement omits what was taken back", "the statement shows what was taken back")
