"""A chain runs 0.4.0 and rules 4. A treasurer who has today's commands creates a treasury on it, and pays a
dividend. An auditor then runs the `audit` of the chain's own release.

`create` has deployed the modules of rules 5, which that audit does not know. It passes without a word about
the dividend. With --control the commands of 0.4.0 create the treasury.
"""

from harness.case import BINARY, CONTROL, fourth_release, verdict
from harness.coop import Coop
from harness.net import Net

net = Net(block_time="100ms", binary=fourth_release())
net.binary = fourth_release() if CONTROL else BINARY
coop = Coop(3, net)
net.binary = BINARY
coop.do("dividend", 90, "--id", "q1")
net.binary = fourth_release()
audit = net.run("audit", "--genesis", net.dir / "genesis.json")
verdict(
    audit.returncode == 0 and '"q1"' not in audit.stdout,
    "the audit passes, and has not checked the dividend",
    "the audit checks the dividend",
)
