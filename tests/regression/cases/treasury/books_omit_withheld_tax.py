"""The books leave out a list that pays no cash, and with it the tax that was withheld.

A refund is credited to the members' equity: a quarter is withheld for tax, and the rest is retained. The list
is paid, and the tax slips of `totals` have 250 withheld. `books`, whose figure the treasurer is told to pay
to the tax office, has no line for it and says that 0 was withheld. The audit passes both files. With
--control one member gets a cent in cash.
"""

from decimal import Decimal

from harness.case import CONTROL, say, verdict
from harness.coop import Coop, file
from harness.statements import deductions

coop = Coop(settings=["chain.archive=true"])
net, retained = coop.net, "299.99" if CONTROL else "300.00"
rows = f"member,amount,withheld,retained\n1001,400.00,100.00,{retained}\n1002,600.00,150.00,450.00\n"
sums = deductions(net, withheld=250, retained=Decimal(retained) + 450)
coop.do("pay", file("refund.csv", rows), "--id", "refund-2027", "--rows", 2, "--total", 1000, *sums)
books, totals = (file(f"{it}.csv", coop.run(it).stdout) for it in ("books", "totals"))
net.run("audit", "--genesis", net.dir / "genesis.json", "--books", books, "--totals", totals)
booked, slips = (sum(Decimal(row["withheld"]) for row in coop.table(it)) for it in ("books", "totals"))
say("withheld by the books:", booked, "and by the tax slips:", slips)
verdict(booked != slips, "the books lack tax that was withheld", "the books have all that was withheld")
