"""Of two invitations whose first approvals share a block, neither voids the other.

One member is invited twice within a slot, as two officers or a script may do. Each command says that the
member's old links stop working, and both links work. With --control the second comes in a later block.
"""

import json
import subprocess

from harness.case import CONTROL, say, spawn, verdict
from harness.coop import Coop

coop = Coop(block_time="2s")
net, account = coop.net, coop.account(1001)
command = net.command("--json", *coop.words("invite", 1001, "--url", "https://pay.coop.example"))
assert net.reach(net.height() + 1)
first = spawn(*command, stdout=subprocess.PIPE)
if CONTROL:
    first.wait()
made = [json.loads(it.communicate()[0]) for it in (first, spawn(*command, stdout=subprocess.PIPE))]
say("they are in the blocks", [net.ended(it["transaction"])["ended_height"] for it in made])
denials = [net.get(f"/v1/accounts/{account}/keys?inviter={it['batch']}")["denial"] for it in made]
verdict(not any(denials), "both of the member's links work", "only one link works")
