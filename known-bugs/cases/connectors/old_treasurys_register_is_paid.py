"""Through a cut-off node, `transfer` pays the register of a treasury that the earlier release's command
made.

Such a node takes a payment to any address that is like a key's. Only this release's signer avoids those
for contracts, so one register in 16 of the earlier release's passes. With --control this release makes
them.
"""

import time

from nacl.bindings import crypto_core_ed25519_is_valid_point as is_like_a_keys

from harness.addresses import decode, sheet, someone
from harness.case import BINARY, CONTROL, second_release, until, verdict, wait_for
from harness.laggard import Laggard

link = Laggard(block_time="100ms")
net, members = link.net, sheet([("a", someone("a"), 1)])
key, _ = net.user()
time.sleep(1)
link.cut = True
wait_for(lambda: net.get("/v1/status", 1)["stale"])
net.binary = BINARY if CONTROL else second_release()
for _try in range(40):
    made = net.json("treasury", "create", members)
    if found := [made[it] for it in ("register", "ballots") if is_like_a_keys(decode(made[it]))]:
        break
net.binary, target = BINARY, found[0] if found else made["register"]
net.run("transfer", target, 5, "--wait", "none", "--timeout", "2s", key=key, api=net.api(1))
link.cut = False
verdict(until(lambda: net.balance(target), 12), "the money is stranded", "nothing was paid")
