"""A halt of the chain does not extend the delay of a change of keys, unless the delay's very end falls in it.

An impostor has the board replace Ada's key. Her delay is 30 s here, in place of 7 days. Just afterwards the
chain is down for 25 s, so she can neither see the warning nor object. It returns shortly before the old date.
She objects some 10 s after that, when the chain has run for under half of her delay. The account is the
impostor's by then, with her money. With --control the chain stays down until the old date has passed. She
then gets the halt's whole length on top.

Promise: docs/reference/members.md, "the new key takes over once the account's delay has passed... A halt of
the chain extends it", and tests/promises/PROMISES.md, "the delay, which a halt extends".

Cause: `Facts::moved_deadline` (crates/ledger/src/world/facts.rs), which `World::next_due` (keyrings.rs) uses,
adds only a halt that covers the deadline. It should add every halt since the change began.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.coop import Coop

DELAY = 30
coop = Coop()
net, account = coop.net, coop.account(1001)
coop.do("dividend", 900, "--id", "d27")
(ada, _), (impostor, impostors) = coop.new_key("ada.json"), coop.new_key("impostor.json")
net.json("claim", coop.invite(1001, "--delay", f"{DELAY}s")["links"][0]["link"], key=ada)

coop.do("replace-key", 1001, impostors, "--wait", "confirmed")
began = time.time()
net.stop()
stopped = time.time()
time.sleep(began + (DELAY + 1 if CONTROL else DELAY - 5) - time.time())
net.up()
halt = time.time() - stopped
time.sleep(10)
lived = time.time() - began - halt
say(f"the chain was down for {halt:.0f} s, and has run for {lived:.0f} s of the delay of {DELAY} s")
assert lived < DELAY - 8

net.run("account", "object", "--account", account, key=ada)
taken = net.run("transfer", someone("impostor"), 300, "--account", account, key=impostor)
verdict(taken.returncode == 0, "the account was taken before its delay had run", "the member could object")
