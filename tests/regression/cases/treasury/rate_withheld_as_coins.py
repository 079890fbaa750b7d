"""A list whose row of units says that `withheld` is a percentage withholds that many coins instead.

The row `,€,%` below the headings is skipped as decoration. So 25 coins are withheld from 400, and not 100,
and the member is paid too much. No stated sum can show it. With --control the cell says 25%, which is
refused.
"""

from harness.case import CONTROL, say, verdict
from harness.coop import Coop, file
from harness.statements import deductions

coop = Coop()
rows = "1001,400,25%\n" if CONTROL else ",€,%\n1001,400,25\n"
coop.run(
    "pay",
    file("refund.csv", "member,amount,withheld\n" + rows),
    "--id",
    "refund",
    "--rows",
    1,
    "--total",
    400,
    *deductions(coop.net, withheld=25),
)
paid = coop.coins(coop.account(1001))
say("the member was paid", paid)
verdict(paid not in (0, 300), "a rate was withheld as coins", "the rate was not taken for coins")
