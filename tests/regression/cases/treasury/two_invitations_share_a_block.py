"""Of two invitations whose first approvals share a block, neither voids the other.

One member is invited twice within a slot, as two officers or a script may do. Each command says that the
member's old links stop working, and both links work. With --control the second comes in a later block.
Under rules 6 the second command fails, and prints no link.
"""

import json
import subprocess

from harness.case import CONTROL, RULES_5, say, spawn, verdict
from harness.coop import Coop

coop = Coop(block_time="2s")
net, account = coop.net, coop.account(1001)
command = net.command("--json", *coop.words("invite", 1001, "--url", "https://pay.coop.example"))
assert net.reach(net.height() + 1)
first = spawn(*command, stdout=subprocess.PIPE)
if CONTROL:
    first.wait()
runs = (first, spawn(*command, stdout=subprocess.PIPE))
printed = [it.communicate()[0] for it in runs]
made = [json.loads(text) for it, text in zip(runs, printed, strict=True) if it.returncode == 0]
assert len(made) == 2 or not RULES_5, "under rules 5 both succeed"
assert b"".join(printed).count(b"#/claim/") == len(made), "a run that fails prints no link"
say("they are in the blocks", [net.ended(it["transaction"])["ended_height"] for it in made])
denials = [net.get(f"/v1/accounts/{account}/keys?inviter={it['batch']}")["denial"] for it in made]
working = sum(not it for it in denials)
assert working, "one link must work"
verdict(working > 1, "both of the member's links work", "only one link works")
