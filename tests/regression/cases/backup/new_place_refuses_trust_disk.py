"""A producer's continuous backup is lost with its disk, and it is restored from a single backup. It refuses
`--trust-disk`. The manual says: "To give those blocks up instead, change or remove `backup.to`". The operator
changes it to a new, empty folder, and the producer still exits with 78. The case takes that step if the
refusal offers it. Otherwise, and with --control, the line is removed, and the new folder is named afterwards.
"""

import shutil

from harness.case import CONTROL, WORK, say, verdict
from harness.operating import await_backup, lose_disks, name_place
from harness.operators import Operators

old, new = WORK / "volume/old", WORK / "new"
old.mkdir(parents=True)
new.mkdir()
net = Operators(1, start=False)
name_place(net, 0, old)
net.up()
await_backup(net, 0, 5)
net.json("backup", "--home", net.home(0), WORK / "single")
lose_disks(net)
shutil.rmtree(old.parent)
net.restore(0, WORK / "single")
net.start(0, trust_disk=True)
assert net.ready(0) == "exit 78"
say(net.whole_log(0))

is_removed = CONTROL or "change" not in net.whole_log(0).rpartition("--trust-disk could lose")[2]
if is_removed:
    assert "remove `backup.to`" in net.whole_log(0)
    net.edit(0, f'to = "{old}"', '#to = ""')
else:
    name_place(net, 0, new)
net.start(0, trust_disk=True)
state = net.ready(0)
say(state, net.whole_log(0))
if is_removed and state == "ready":
    assert net.reach(net.height() + 10)
    net.stop()
    name_place(net, 0, new)
    net.up()
    await_backup(net, 0, net.height())
verdict(state != "ready", "the manual's step does not start the producer", "the producer runs")
