"""`transfer` pays a treasury's register, which it promises to refuse, when its node is cut off and has not
heard of that treasury.

The node answers 503 to "is this a contract?", and the command takes that for no. With --control the link is
not cut.
"""

import threading
import time

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, verdict
from harness.laggard import Laggard

link = Laggard()
net = link.net
time.sleep(1)
link.cut = not CONTROL
register = net.json("treasury", "create", sheet([("m1", someone("m1"), 1)]))["register"]
time.sleep(5)
threading.Timer(3, lambda: setattr(link, "cut", False)).start()
done = net.run("transfer", register, 500, api=net.api(1))
say("the register has", net.balance(register) / 10**6)
verdict(net.balance(register) > 0, "the command paid the register", "the command refused")
