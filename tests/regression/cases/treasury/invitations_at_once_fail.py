"""One officer invites three members at once, and all but one command fail as overtaken.

With --control they run in turn.
"""

import json
import subprocess

from harness.case import CONTROL, spawn, verdict
from harness.coop import Coop

coop = Coop(block_time="1s")
net, runs = coop.net, {}
for member in (1001, 1002, 1003):
    words = coop.words("invite", member, "--url", "https://pay.coop.example")
    runs[member] = spawn(*net.command("--json", *words), stdout=subprocess.PIPE)
    if CONTROL:
        runs[member].wait()
for member, run in runs.items():
    printed = run.communicate()[0]
    if run.returncode != 0:
        verdict(True, f"the invitation of {member} failed")
    path = f"/v1/accounts/{coop.account(member)}/keys?inviter={json.loads(printed)['batch']}"
    assert not net.get(path)["denial"], "its link must work"
verdict(False, "", "all three links work")
