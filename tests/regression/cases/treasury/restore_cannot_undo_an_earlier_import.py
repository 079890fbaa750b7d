"""A sheet that was cut short removes 2,000 members. Before anyone notices, a second whole sheet changes one
member's shares. The manual says that `--restore --same-people` then brings back all whom the mistake removed.
But each chunk of an import makes a revision, and only the latest import's chunks are known to belong
together. So the command takes them for leavers of different changes, and wants an address in each row.
With --control the later change is made with `--changes`.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file


def sheet(shares: list[int]) -> tuple[object, ...]:
    rows = "".join(f"{id},{it}\n" for id, it in enumerate(shares, 1001))
    totals = ("--members", len(shares), "--total-shares", sum(shares))
    return (file("sheet.csv", "member,shares\n" + rows), *totals, "--yes")


coop = Coop(3000)
mistake = coop.do("import", *sheet([10] * 1000))["revision"]
coop.do("import", *sheet([11] + [10] * 999), *["--changes"] * CONTROL)
undone = coop.run("import", *sheet([11] + [10] * 2999), "--undo", mistake)
verdict(undone.returncode, "the mistaken import cannot be undone as the manual says", "it is undone")
