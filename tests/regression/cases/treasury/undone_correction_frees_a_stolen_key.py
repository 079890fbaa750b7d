"""A stolen key stays in use after a mistaken `correct` that named it has been undone.

Ada asks for a cash-out. Her key is stolen, and she gets a new one. The treasurer gives Ben her old address by
mistake, insists if he must, and undoes that. The thief then cancels her cash-out, and gets its coins. With
--own-row he gives it to Ada herself. With --control he makes no mistake.
"""

import sys

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net

net, bens = Net(), someone("ben")
key, stolen = net.user()
treasury = net.treasury(sheet([("ada", stolen, 10), ("ben", bens, 10)]))["treasury"]
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")
net.json("treasury", "cash-out", treasury, 50, key=key)
reference = net.json("treasury", "statement", treasury, "ada")["cash_outs"][0]["reference"]
net.json("treasury", "rekey", treasury, "ada", someone("ada"))
member, right = ("ada", someone("ada")) if "--own-row" in sys.argv else ("ben", bens)
if not CONTROL:
    if net.run("treasury", "correct", treasury, member, stolen).returncode:
        net.json("treasury", "correct", treasury, member, stolen, "--not-lost")
    net.json("treasury", "correct", treasury, member, right)
before = net.balance(stolen)
net.run("treasury", "cash-out", treasury, "--cancel", reference, key=key)
verdict(net.balance(stolen) > before, "the stolen key got Ada's coins", "it got nothing")
