"""`backup.to` is a folder at the top of a volume, as the manual's "/mnt/backups/node-a". The machine is
rebuilt, and that volume is not mounted yet. The producer makes the folder anew in the bare mount point, finds
it empty, and accepts `--trust-disk`. So the chain begins again at block 0, and the metrics show a current
backup, which lies on the machine's own disk. With --control the volume is mounted, and the producer refuses.
"""

import atexit
import subprocess

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, sh, until, verdict
from harness.faults import require_namespaces
from harness.operating import await_backup, lose_disks, name_place
from harness.operators import Operators

require_namespaces()
volume, mount_point = WORK / "volume", WORK / "mnt/backups"
volume.mkdir()
mount_point.mkdir(parents=True)
sh("mount", "--bind", volume, mount_point)
atexit.register(subprocess.run, ["umount", "--lazy", "--quiet", str(mount_point)])

net = Operators(1, start=False)
(mount_point / "node-a").mkdir()
name_place(net, 0, mount_point / "node-a")
net.up()
paid = net.json("transfer", someone("payee"), 5)
await_backup(net, 0, paid["height"] + 3)

lose_disks(net)
if not CONTROL:
    sh("umount", mount_point)
net.start(0, trust_disk=True)
until(lambda: not net.alive(0) or net.metrics(0).get("backup_height", 0) > paid["height"], 25)
say("the producer is", net.state(0), net.log(0, 3))
say({name: value for name, value in net.metrics(0).items() if name.startswith("backup")})
verdict(
    net.height() > 0 and net.balance(someone("payee")) == 0,
    "the producer could not read its backup, went on from block 0, and the payee has nothing",
    "the producer did not go on without its backup",
)
