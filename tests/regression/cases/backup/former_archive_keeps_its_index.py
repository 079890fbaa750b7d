"""Turning `chain.archive` off leaves the index by account on the disk for good, and that is most of an
archive.

An operator who is short of room turns an archive into a plain follower with a short window. The node drops
its old blocks, but never opens or deletes `data/accounts`, which holds a second state and up to 12 GiB of
entries. Neither the log nor the advice for a full disk names that folder. With --control the follower never
was an archive.
"""

import subprocess

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.net import Net
from harness.signing import Account, transfer

net = Net(1, 1, "200ms", start=False)
net.set(1, "archive", "false" if CONTROL else "true")
net.set(1, "keep_blocks", 16)
net.up()
sender = Account(net, 10**15)
for _ in range(30):
    sender.send(*[transfer(someone(str(it)), 1) for it in range(5000)])


def kilobytes(folder: str = "") -> int:
    path = net.home(1) / "data" / folder
    return int(subprocess.getoutput(f"du -sk {path}").split()[0]) if path.exists() else 0


assert net.reach(net.height() + 200, 1)
net.stop(1)
before = kilobytes()
net.set(1, "archive", "false")
net.start(1)
assert net.ready(1) == "ready" and net.reach(net.height() + 130, 1)
say(net.get(f"/v1/accounts/{sender.address}/history", 1))
say(f"the data took {before} KB before, and takes {kilobytes()} KB now")
is_named = "accounts" in net.whole_log(1)
verdict(
    kilobytes("accounts") > 1000 and not is_named,
    f"{kilobytes('accounts')} KB are an index that is never used",
)
