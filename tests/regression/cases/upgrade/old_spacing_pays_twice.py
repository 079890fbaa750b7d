"""What the earlier release paid as "2027 Q1" is paid again as "2027Q1".

That release left nothing on the chain but a hash of the name with its space. With --control release 0.3.0
makes the first payment too.
"""

from harness.addresses import someone
from harness.case import BINARY, CONTROL, second_release, third_release, verdict
from harness.moved import moved_net
from harness.signing import COIN

net, shop = moved_net(), someone("shop")
net.binary = third_release() if CONTROL else second_release()
net.json("transfer", shop, 10, "--id", "2027 Q1")
net.binary = BINARY
net.run("transfer", shop, 10, "--id", "2027Q1")
verdict(net.balance(shop) > 10 * COIN, "both spacings were paid", "the second was refused")
