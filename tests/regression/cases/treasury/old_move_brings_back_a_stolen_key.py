"""Running an old `move` again brings back a stolen key, and a refund goes to its thief.

Ada moves to a second key, and asks for a cash-out with it. That key is stolen, so she moves to a third. The
treasurer runs the first `move` again, and later cancels the cash-out. With --rekey all three commands are
`rekey`. With --control none is run again.
"""

import sys

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net

net, third = Net(block_time="100ms"), someone("ada's third")
key, stolen = net.user()
treasury = net.treasury(sheet([(it, someone(it), 10) for it in ("ada", "ben")]))["treasury"]
move = ("treasury", "rekey" if "--rekey" in sys.argv else "move", treasury, "ada")
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")
net.json(*move, stolen)
net.json("treasury", "cash-out", treasury, 50, key=key)
reference = net.json("treasury", "statement", treasury, "ada")["cash_outs"][0]["reference"]
net.json(*move, third)
if not CONTROL:
    again = net.run(*move, stolen)
    assert not again.returncode or "--not-lost" in again.stderr, "the refusal does not give the step"
before = net.balance(stolen)
net.json("treasury", "cash-out", treasury, "--cancel", reference)
is_robbed = net.balance(stolen) > before
assert is_robbed or net.balance(third), "nobody got the refund"
verdict(is_robbed, "the stolen key got Ada's refund", "her present key got it")
