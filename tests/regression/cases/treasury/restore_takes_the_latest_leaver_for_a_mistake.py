"""A mistaken import gives 1002 a wrong address, and removes nobody. Then Ada, member 1001, leaves, and her id
goes to Zed. The treasurer undoes the mistake by the right sheet and --restore, with the --same-people that
the move demands. The command takes the register's latest change for the mistake, so Zed's shares land on
Ada's account, and she spends his dividend. With --control she leaves before the mistake, and it asks.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file


def sheet(rows: str, shares: int) -> tuple[object, ...]:
    totals = ("--members", len(rows.split()), "--total-shares", shares, "--yes")
    return (file("sheet.csv", "member,address,shares\n" + rows.replace(" ", "\n")), *totals)


coop = Coop()
(ada, adas), (_, right), (_, wrong) = coop.join(1001), coop.net.officer(), coop.net.officer()
coop.do("rekey", 1002, right)
leaving = (file("today.csv", "member,shares\n1001,remove\n"), "--changes")
if CONTROL:
    coop.do("import", *leaving)
mistake = coop.do("rekey", 1002, wrong)["revision"]
coop.do("import", *leaving)
coop.do("correct", 1002, right, "--not-lost")
coop.run("import", *sheet(f"1001,,80 1002,{right},10 1003,,10", 100), "--undo", mistake)
coop.do("dividend", 1000, "--id", "dividend-2027")
spent = coop.net.run("transfer", coop.net.address(), 800, "--account", adas, key=ada).returncode == 0
verdict(spent, "a leaver has spent the joiner's dividend", "the joiner is not taken for the leaver")
