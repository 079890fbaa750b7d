"""If the folder of notes cannot be listed once, a rerun of a timed-out transfer pays again, with no warning.

strace makes the listing of that folder fail with EIO in the rerun. The command drops the error. --control
injects nothing.
"""

import signal
import subprocess
import time

from harness.case import CONTROL, WORK, say, until, verdict
from harness.net import Net

net = Net(2)
shop = net.payee("shop")
net.signal(signal.SIGSTOP, 1)
time.sleep(5)  # A command sends only once its node knows of the halt.
assert net.run("transfer", shop, 5, "--timeout", "5s").returncode != 0
net.signal(signal.SIGCONT, 1)
assert until(lambda: net.get(f"/v1/accounts/{shop}").get("balance") == "5000001", 20)
fault = [
    "strace",
    "-f",
    "-o",
    "/dev/null",
    "-P",
    WORK / "state/marrowgate/unresolved",
    "-e",
    "inject=getdents64:error=EIO:when=1",
] * (not CONTROL)
done = subprocess.run(
    list(map(str, fault)) + net.command("transfer", shop, 5), capture_output=True, text=True
)
say("rerun: exit", done.returncode, done.stderr.strip())
verdict(net.balance(shop) > 5000001, f"the shop has {net.balance(shop)}", "paid once")
