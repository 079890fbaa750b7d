"""A node deletes a sound parcel that its operator has just put back, with the last copy of some blocks.

A node has given up a segment, which only its continuous backup holds. That parcel gets a bad sector, and
the log names it. The manual says to mend it. The operator takes it out to do so, and puts a sound one back a
moment later. Meanwhile the node has dropped it from the manifest and queued its name for deletion, which it
carries out 20 s later without looking again. With --control the parcel is mended in place.
"""

import json

from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.net import Net
from harness.operating import await_backup, lose_disks, name_place

place = WORK / "place"
net = Net(block_time="30ms", settings=["chain.keep_blocks=16"], start=False)
net.up()
assert net.reach(300)
net.stop()
name_place(net, 0, place, 64)
net.up()
await_backup(net, 0, 350)
net.stop()
net.files(0, "whole-*")[1].unlink()
net.up()
net.forget_missing(0)
await_backup(net, 0, net.height())
net.stop()

(parcel,) = place.glob("blocks/*/000000000001_*")
sound = parcel.read_bytes()
parcel.write_bytes(sound[:512] + bytes(512) + sound[1024:])
net.up()
wait_for(lambda: parcel.name in net.whole_log(0), 60, "a report of the damage")
say(net.log(0, 2))
if not CONTROL:
    parcel.unlink()
    # A few seconds pass.
    until(lambda: net.metrics().get("backup_height", 0) > 0, 10)
parcel.write_bytes(sound)
say("the sound parcel is back")
is_deleted = until(lambda: not parcel.exists(), 35)
say("it is", "deleted" if is_deleted else "still there", net.log(0, 2))
lose_disks(net)
net.run("backup", "verify", place)
lacking = json.loads(net.run("--json", "restore", "--home", net.home(0), place).stdout)["lacking"]
verdict(lacking, f"the node has deleted the last copy of blocks {lacking}", "every block is restored")
