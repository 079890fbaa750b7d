"""Release 0.5.0 reads the packs and the backup that this release writes for a chain on rules 5.

The binary under test pays 3,000 new accounts and saves its state. Release 0.5.0 then runs on that home, and
on a new one that it restores from the backup. It would take a compressed bucket for damage, and silently run
every block again.
"""

import re
import shutil

from harness.addresses import someone
from harness.case import BINARY, WORK, fifth_release, say, verdict
from harness.net import Net
from harness.signing import Account, transfer

net = Net(block_time="30ms", binary=fifth_release(), settings=["chain.keep_blocks=16"])
net.stop()
net.binary = BINARY
net.up()
signer, payees = Account(net, 10**15), [someone(str(i)) for i in range(3000)]
for first in range(0, len(payees), 500):
    signer.send(*(transfer(it, 1) for it in payees[first : first + 500]))
assert net.reach(net.height() + 200)
net.json("backup", "--home", net.home(0), WORK / "backup")
net.stop()
net.binary = fifth_release()


def is_sound() -> bool:
    # A node that finds this checks its saved states when it starts.
    (net.home(0) / "data/chain/state-suspect").touch()
    net.start(0, trust_disk=True)
    say(state := net.ready(0), net.log(0))
    has_all = state == "ready" and all(net.balance(it) == 1 for it in payees[::100])
    net.stop()
    return has_all


is_home_sound = is_sound()
shutil.rmtree(net.home(0) / "data")
restored = net.run("restore", "--home", net.home(0), WORK / "backup")
(last, rerun), *_ = re.findall(r"up to (\d+), and running (\d+) of them again", restored.stderr)
is_read = is_home_sound and is_sound() and int(rerun) < int(last) // 2
verdict(not is_read, "0.5.0 cannot read the state", "0.5.0 reads the home and the backup")
