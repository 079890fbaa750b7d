"""`cancel ID`, run again, says "nothing was cancelled" of a transfer that it did cancel.

A follower that is cut off holds a transfer, and `cancel ID` at the producer wins its nonce. The follower's
link returns, and the transfer fails with `nonce_used`. The same command now exits 1, and says that another
transaction "took its place (succeeded)", which is the cancel itself. A sender would conclude that a rival
payment was made. --control repeats it as `cancel --nonce N`, which 2ac5b6e mended.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, capture, verdict, wait_for
from harness.laggard import Laggard

link = Laggard()
net = link.net
time.sleep(2)
held = net.run("transfer", someone("shop"), 5, "--timeout", "3s", api=link.api_that_cuts()).stderr
id, nonce = capture(r"sending transaction (\w+)", held), capture(r"--nonce (\d+)", held)
assert net.run("cancel", id).returncode == 0
link.cut = False
wait_for(lambda: net.status(id) == "failed")
again = net.run("cancel", *(["--nonce", nonce] if CONTROL else [id]))
verdict(
    "nothing was cancelled" in again.stderr, "it denies a cancel that worked", "it says that it was cancelled"
)
