"""While a dividend runs, the tax that it withholds is taken for spent, and the treasury is said to be short.

The treasury holds 10,000 coins, and shares all of them with 25% withheld. While that runs, the treasurer
pays the 2,500 of tax, as the manual's next step says. The command refuses, because "the treasury will be
2500 short, once it has paid the dividend". In truth it then holds just those 2,500. With --control the
payout has ended.
"""

from harness.case import CONTROL, broken, verdict
from harness.coop import Coop

coop = Coop(members=25_000, block_time="500ms")
net = coop.net
tax_office = net.payee("tax office")
payout = net.begin("running", *coop.words("dividend", 10_000, "--withhold", 25, "--id", "dividend-2027"))
if CONTROL:
    net.ended(payout)
words = ("withdraw", tax_office, 2500, "--from", "tax", "--id", "tax-2027")
tax = coop.run(*words)
net.ended(payout)
if "fills it only when it ends" in tax.stderr:
    tax = coop.run(*words)
if tax.returncode and "short" not in tax.stderr:
    broken("the tax was refused for another reason")
verdict(
    tax.returncode and coop.coins(coop.at) >= 2500,
    "the treasury was said to be short of coins that it had",
    "the tax is paid",
)
