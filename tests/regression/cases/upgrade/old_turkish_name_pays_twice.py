"""What 0.2.0 paid under a Turkish name with a dotless i is paid again in capitals.

The search for old spellings tries only the sharp s and the final sigma. --control has no dotless i.
"""

from harness.addresses import someone
from harness.case import CONTROL, second_release, verdict
from harness.net import Net

name = "Ocak 2027" if CONTROL else "Kas\u0131m 2027"
net, clerk = Net(binary=second_release()), someone("clerk")
net.json("transfer", clerk, 10, "--id", name)
net.upgrade()
net.run("transfer", clerk, 10, "--id", name.upper())
verdict(net.balance(clerk) > 10 * 10**6, "the name was paid twice", "it was paid once")
