"""A `keep-key` that a cut-off node has held undoes the member's later `drop-key`, and the stolen phone stays
for good.

Ada has asked to drop her phone's key. She thinks that she has found the phone, and runs `keep-key` at a node
that has just lost its link. It was not her phone, so she runs `drop-key` again at a sound node. That is
final, and says when the key will go. The link returns, the held transaction lands, and the removal is gone
with no notice. Long after the date that she was given, the thief empties the account. With --control the link
returns before her `drop-key`.

Promise: docs/reference/members.md, dropping another key "takes the delay". docs/reference/transactions.md,
"Orders", gives the reason why a late transaction must not count: "its signer may meanwhile have changed their
mind".

Cause: a `KeyChange` is no order. It has no basis and no expiry, so `Keyring::change`
(crates/ledger/src/world/keyrings/changes.rs) takes `Keep`, `Drop`, `Add`, `WithdrawObjection` and
`EndDispute` in whatever order they arrive. A `Drop` that finds its removal waiting changes nothing that a
late `Keep` could notice.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, capture, say, verdict
from harness.coop import Coop
from harness.laggard import Laggard

DELAY = 20
link = Laggard(block_time="1s")
coop = Coop(net=link.net)
net, account = coop.net, coop.account(1001)
(laptop, _), (phone, phones) = coop.new_key("laptop.json"), coop.new_key("phone.json")
net.json("claim", coop.invite(1001, "--delay", f"{DELAY}s")["links"][0]["link"], key=laptop)
net.json("account", "add-key", phones, "--account", account, key=laptop)
coop.do("dividend", 900, "--id", "d27")
drop = ("account", "drop-key", phones, "--account", account)
net.json(*drop, key=laptop)

assert net.reach(net.height(), 1)
keep = ("account", "keep-key", phones, "--account", account, "--wait", "none")
sent = net.run(*keep, key=laptop, api=link.api_that_cuts())
mistake = capture(r"sending transaction (\w+)", sent.stderr)
assert link.cut


def heal() -> None:
    link.cut = False
    assert net.ended(mistake, 15).get("final")


if CONTROL:
    heal()
dropped = net.run(*drop, key=laptop)
promised = time.time() + DELAY
assert dropped.returncode == 0 and "is dropped" in dropped.stdout
heal()
time.sleep(promised + 4 - time.time())
net.run("account", "show", account)
taken = net.run("transfer", someone("thief"), 300, "--account", account, key=phone)
say("the thief has", coop.coins(someone("thief")), "coins")
verdict(taken.returncode == 0, "the stolen key still spends after its removal was due", "it was removed")
