"""`backup` exits with 0 for a running node that does not answer, however far behind that is.

docs/reference/backups.md: "A running node must be current within 10 s", and the backup has "every block that
was final when the command began". A follower is paused, a payment becomes final, and a nightly job backs the
follower up. The command takes a silent API for a stopped node, though the home is locked. It adds a remark
and succeeds, without the payment. With --control the follower is not paused.
"""

import json
import signal
import subprocess

from harness.addresses import someone
from harness.case import BINARY, CONTROL, WORK, say, verdict
from harness.operators import Operators

net = Operators(1, 1)
if not CONTROL:
    net.signal(signal.SIGSTOP, 1)
assert net.reach(net.height() + 20)
paid = net.json("transfer", someone("payee"), 5)["height"]
assert net.reach(paid + 3)
command = [str(it) for it in (BINARY, "--json", "backup", "--home", net.home(1), WORK / "backup")]
done = subprocess.run(command, capture_output=True, text=True)
say("the payment is in block", paid, "and backup exits with", done.returncode, done.stdout, done.stderr)
is_short = done.returncode == 0 and json.loads(done.stdout)["final_height"] < paid
verdict(is_short, "the backup succeeded without a final payment", "the backup has the payment, or failed")
