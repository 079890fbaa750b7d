"""Nothing says how long ago a continuous backup was last read back whole.

`marrowgate_backup_height` is too hopeful until damage is found, and changed bytes are found only in their
turn. Here the backup is far larger than what the node reads at its start. So the age of the check must go on
growing, also across a restart, and must fall once the node may read it all. With --control it may from the
start.
"""

import time

from harness.case import CONTROL, WORK, say, until, verdict
from harness.load import bulk
from harness.net import Net
from harness.operating import await_backup

settings = [f"backup.to={WORK / 'place'}", "backup.daily_check_bytes=1"]
(WORK / "place").mkdir()
net = Net(block_time="100ms", sets=["ordinary_units=1000000"], settings=settings)


def age() -> float:
    await_backup(net, 0, net.height())
    return net.metrics().get("backup_check_age_seconds", -1)


age()
began = time.time()
bulk(net, 60, 10)
age()
if not CONTROL:
    net.stop()
    net.up()
    waited = time.time() - began
    say(f"{waited:.0f} s after the last whole check, its age is", shown := age())
    if shown < waited:
        verdict(True, "the check is not shown to be old")
net.stop()
net.edit(0, "daily_check_bytes = 1\n", f"daily_check_bytes = {10**13}\n")
restarted = time.time()
net.up()
is_fresh = until(lambda: 0 <= age() <= time.time() - restarted, 10)
verdict(not is_fresh, "a whole check is not shown", "the age is that of the last whole check")
