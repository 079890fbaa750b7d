"""A withdrawal without --id is paid twice if a like one with --id comes between it and its rerun elsewhere.

A supplier has sent two bills of 100. A job pays the first without --id, and cannot print the outcome. The
treasurer pays the second with a new --id, as the manual says. The job is then tried again in a new container.
payments.md says that this sends nothing, but the command looks only at the latest like withdrawal.
With --control the second bill is paid first.
"""

import os
import subprocess

from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop

coop = Coop()
payee = coop.net.payee("supplier")
if CONTROL:
    coop.do("withdraw", payee, 100, "--id", "second-bill")
with open("/dev/full", "w") as full:
    assert subprocess.run(coop.net.command(*coop.words("withdraw", payee, 100)), stdout=full).returncode
if not CONTROL:
    coop.do("withdraw", payee, 100, "--id", "second-bill")
assert int(coop.coins(payee)) == 200
os.environ["XDG_STATE_HOME"] = str(WORK / "new container")
coop.run("withdraw", payee, 100)
verdict(int(coop.coins(payee)) > 200, "two bills were paid three times", "each bill was paid once")
