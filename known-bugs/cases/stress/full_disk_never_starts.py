"""A node whose disk has no free byte does not start, although it has been told to keep less.

Something else fills what is left of a producer's disk, and the node stops. Its operator lowers
`chain.keep_blocks`, as the manual says, which would free most of the disk. With --control a megabyte is
freed by hand first.
"""

import contextlib
import os

from harness.addresses import someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.disks import move_to_small_disk
from harness.net import Net
from harness.signing import Account, transfer

net = Net(
    4, block_time="50ms", settings=["chain.keep_blocks=100000", "chain.checkpoint_blocks=32"], start=False
)
net.set(3, "archive", "false")
data = net.home(3) / "data"
move_to_small_disk(data, "size=64m")
net.up()
sender = Account(net, 10**15)
for _ in range(60):
    sender.send(*[transfer(someone("payee"), 1) for _ in range(1000)])
assert net.reach(net.height() + 200, 3)


def fill() -> None:
    room = os.statvfs(data)
    with open(data / "stranger", "ab", buffering=0) as file:
        file.write(bytes(room.f_bavail * room.f_frsize))


def has_stopped() -> bool:
    with contextlib.suppress(OSError):
        fill()
    return not net.alive(3)


wait_for(has_stopped, 60)
has_stopped()
if CONTROL:
    os.truncate(data / "stranger", (data / "stranger").stat().st_size - (1 << 20))
net.edit(3, "keep_blocks = 100000", "keep_blocks = 10")
net.start(3)
state = net.ready(3, 30)
say(net.log(3, 8))
verdict(state != "ready" or not net.reach(net.height() + 100, 3), f"with a lower limit the node is {state}")
