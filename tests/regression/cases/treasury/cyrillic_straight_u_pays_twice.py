"""Since the fix of F343, an id with the Cyrillic straight U for a Latin Y is paid again.

The two capitals have one shape, and docs/reference/treasury.md says that such ids are the same.
--control has a Cyrillic A for the Latin one instead.
"""

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net

net, shop = Net(), someone("shop")
treasury = net.treasury(sheet(crowd(3)))["treasury"]
for id in ("MAY-2027", "M\u0410Y-2027" if CONTROL else "MA\u04ae-2027"):
    net.run("treasury", "withdraw", treasury, shop, 10, "--id", id)
verdict(net.balance(shop) > 10 * 10**6, "two ids that look the same were both paid", "one was paid")
