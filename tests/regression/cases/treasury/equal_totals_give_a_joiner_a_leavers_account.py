"""`--restore` gives a joiner a true leaver's account unasked, if he takes over her id and her shares.

A mistaken import swaps the shares of 1002 and 1003. Then Ada, member 1001, leaves, and her id and her ten
shares go to Zed. The treasurer undoes the mistake by the right sheet and `--restore`, without --same-people.
Its totals are those from before Ada left, so her leaving is taken for the mistake. Zed's shares land on her
account, and she spends his dividend. With --control Zed has eleven shares, and the command asks.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file


def sheet(*shares: int) -> tuple[object, ...]:
    rows = "".join(f"{1001 + at},{it}\n" for at, it in enumerate(shares))
    return (
        file("sheet.csv", "member,shares\n" + rows),
        "--members",
        3,
        "--total-shares",
        sum(shares),
        "--yes",
    )


coop = Coop()
ada, adas = coop.join(1001)
coop.do("import", *sheet(10, 5, 15))
mistake = coop.do("import", *sheet(10, 15, 5))["revision"]
coop.do("import", file("today.csv", "member,shares\n1001,remove\n"), "--changes")

coop.run("import", *sheet(11 if CONTROL else 10, 5, 15), "--undo", mistake)
coop.do("dividend", 3000, "--id", "dividend-2027")
spent = coop.net.run("transfer", coop.net.address(), 900, "--account", adas, key=ada).returncode == 0
verdict(spent, "a leaver has spent the joiner's dividend", "the joiner is not taken for the leaver")
