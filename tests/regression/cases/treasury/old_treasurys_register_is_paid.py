"""Through a cut-off node, `transfer` pays the register of a treasury that the node has missed.

Such a node took a payment to any address that is like a key's, as one contract's in 16 is. With --control
the register's address is like no key's.
"""

import time

from nacl.bindings import crypto_core_ed25519_is_valid_point as is_like_a_keys

from harness.addresses import decode, sheet, someone
from harness.case import CONTROL, broken, until, verdict, wait_for
from harness.laggard import Laggard

link = Laggard(block_time="100ms")
net, members = link.net, sheet([("a", someone("a"), 1)])
key, _ = net.user()
time.sleep(1)
link.cut = True
wait_for(lambda: net.get("/v1/status", 1)["stale"])
for _try in range(100):
    made = net.json("treasury", "create", members)
    parts = [made["register"], made["ballots"]]
    if found := [it for it in parts if is_like_a_keys(decode(it)) != CONTROL]:
        break
else:
    broken("no treasury had such an address")
target = found[0]
net.run("transfer", target, 5, "--wait", "none", "--timeout", "2s", key=key, api=net.api(1))
link.cut = False
verdict(until(lambda: net.balance(target), 12), "the money is stranded", "nothing was paid")
