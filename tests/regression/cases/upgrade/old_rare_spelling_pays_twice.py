"""What the earlier release paid under a name of many words is paid again once its spaces are left out.

That release left only a hash of the name, and the command tries only the likeliest spellings. With --control
release 0.3.0 makes the first payment too.
"""

from harness.addresses import someone
from harness.case import BINARY, CONTROL, second_release, third_release, verdict
from harness.moved import moved_net
from harness.signing import COIN

net, shop, name = moved_net(), someone("shop"), "rent of the hall for the month of May"
net.binary = third_release() if CONTROL else second_release()
net.json("transfer", shop, 10, "--id", name)
net.binary = BINARY
net.run("transfer", shop, 10, "--id", name.replace(" ", ""))
verdict(net.balance(shop) > 10 * COIN, "both spacings were paid", "the second was refused")
