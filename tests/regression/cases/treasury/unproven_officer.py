"""The only officer makes a board of two, both needed, with a key that has never signed anything.

That is done at once. If nobody has that key, the money is locked for good. With --control it has signed.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net

net = Net()
treasury = net.treasury(sheet([("1", someone("a"), 10)]))["treasury"]
_, other = net.officer() if CONTROL else net.user()
is_done = net.run("treasury", "officers", treasury, net.address(), other, "--threshold", 2).returncode == 0
assert is_done or not CONTROL
verdict(is_done and not CONTROL, "the board needs a key that has never signed", "it does not")
