"""The chain has halted, so the newest manifest of its continuous backup stays the newest. It is cut short.
The manual says that the next check finds an object of another size. But no check reads the manifests, so the
metrics go on showing a whole and current backup, which `verify` and `restore` refuse. With --control the
newest parcel is cut instead, and the node mends that.
"""

import time

from harness.case import CONTROL, WORK, say, verdict
from harness.operating import await_backup, name_place
from harness.operators import Operators

place = WORK / "place"
net = Operators(4, start=False)
name_place(net, 0, place)
net.up()
await_backup(net, 0, 20)
net.kill(2, 3)
time.sleep(4)
newest = max(place.glob("blocks/*/*" if CONTROL else "manifests/*"))
newest.write_bytes(newest.read_bytes()[:100])
time.sleep(65)
metrics = {name: value for name, value in net.metrics(0).items() if name.startswith("backup")}
say(metrics)
is_refused = net.run("backup", "verify", place).returncode
verdict(is_refused and metrics["backup_height"] > 0, "the metrics promise a refused backup", "they agree")
