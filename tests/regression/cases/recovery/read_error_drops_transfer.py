"""A read error that passes makes a node delete an acknowledged transfer that was intact on its disk.

Node 0 of 4 acknowledges a transfer while the others are down. When all start again, its reads of one page of
the inbox give EIO (injected by strace). It takes the page for zeros, never reads it again, and deletes the
file as done with. No start on the healthy disk brings the transfer back. With --control no read fails.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict, wait_for
from harness.net import Net
from harness.signing import Account, transfer

net, payee = Net(4), someone("payee")
wait_for(lambda: net.height() > 3)
payer = Account(net)
for i in (1, 2, 3):
    net.kill(i)
(sent,) = payer.post([payer.sign(transfer(payee, 5))])
net.kill(0)
file = net.files(0, "inbox-*")[-1]
size = file.stat().st_size
fault = [] if CONTROL else ["-e", "inject=pread64:error=EIO:when=2..3"]
net.start(
    0, "strace", "-D", "-f", "-qq", "-o", WORK / "trace", "-P", file, "-e", "trace=pread64,ftruncate", *fault
)
for i in (1, 2, 3):
    net.start(i)
time.sleep(8)
net.kill(0)
say(
    net.log(0, 5),
    "".join(f"\n{'':10}{it}" for it in (WORK / "trace").read_text().splitlines() if "+++" not in it),
)
say(f"{file.name} had {size} bytes, and has {file.stat().st_size if file.exists() else 'been deleted'}")
net.start(0)
time.sleep(10)
say("all four are up on healthy disks:", net.states(), "; the transfer:", net.status(sent) or "unknown")
verdict(
    net.balance(payee) == 0,
    "an acknowledged transfer was deleted after a read error that passed",
    "the transfer was made",
)
