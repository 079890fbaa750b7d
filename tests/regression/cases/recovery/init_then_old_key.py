"""A producer whose lost home is made again with `init`, its saved key and `genesis join` gets a clean vote
record, and erases final blocks.

`Home::join` means to give no clean record to "a key that was brought from elsewhere", but it goes by the mark
UNUSED-KEY, which does not say which key it is about. Three of four producers lose their disks while the
fourth is down. Each operator makes a home as the first time, and puts the saved key.json in place of the new
one before `genesis join`.

Right (docs/internals/consensus.md): any number of empty disks cost no safety, and the three wait for
--trust-disk. Wrong: they start the chain again from block 1 at once, with other final blocks.

--control puts the saved key in place after `genesis join`.
"""

import shutil

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.operators import Operators

net, payee = Operators(4), someone("payee")
net.json("transfer", payee, 500)
height = net.height()
before = net.block(height)[1]["hash"]
say(f"final block {height} is {before}, and the payee has {net.balance(payee)}")
net.stop()
for i in range(3):
    key = (net.home(i) / "key.json").read_bytes()
    shutil.rmtree(net.home(i))
    net.json("init", "--home", net.home(i), f"--advertise=127.0.0.1:{net.port + 2 * i + 1}")
    if not CONTROL:
        (net.home(i) / "key.json").write_bytes(key)
    net.join_home(i)
    (net.home(i) / "key.json").write_bytes(key)
    net.start(i)
if not net.reach(height + 5, seconds=20):
    verdict(False, "", "the producers on empty disks wait, and no final block was replaced")
after = net.block(height)[1]["hash"]
say(f"final block {height} is now {after}, and the payee has {net.balance(payee)}")
verdict(
    after != before,
    "producers on empty disks replaced final blocks, with no --trust-disk",
    "the final block stands",
)
