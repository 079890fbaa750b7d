"""After blocks that were given up, `restore` takes a forged receipt from a backup, and the node serves it.

The parcel with an old payment is replaced by one with another fee, which so has no seal.
No hash of the chain covers a fee, and no state is left to run that block on. With --control no segment is
lost, and the block is run again.
"""

import struct

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.loopback import http
from harness.net import Net
from harness.operating import await_backup, lose_disks, name_place

place = WORK / "place"
net = Net(block_time="20ms", settings=["chain.archive=true", "chain.keep_blocks=16"])
assert net.reach(260)
paid = net.json("transfer", someone("ann"), 5)
assert net.reach(paid["ended_height"] + 200)
net.stop()
if not CONTROL:
    net.files(0, "whole-*")[1].unlink()
name_place(net, 0, place, 64)
net.up()
if not CONTROL:
    net.forget_missing(0)
await_backup(net, 0, net.height())
digest, fee = bytes.fromhex(net.block(paid["ended_height"])[1]["hash"]), int(paid["fee"])
lose_disks(net)
for parcel in list(place.glob("blocks/*/*")):
    data = bytearray(parcel.read_bytes())
    # An item is a zero, the block's hash, and its bytes after their length. They end with its receipts.
    if (at := data.find(b"\0" + digest)) >= 0:
        end = at + 37 + struct.unpack_from("<I", data, at + 33)[0]
        data[data.rindex(fee, at, end)] = fee + 1
        parcel.unlink()
        parcel.with_name(parcel.name + "0").write_bytes(data)
net.restore(0, place)
net.start(0, trust_disk=True)
assert net.ready(0, 60) == "ready"
url = f"{net.api(0)}/v1/transactions/{paid['id']}"
until(lambda: http(url)[0] == 200, 10)
say(reply := http(url)[1])
verdict(int(reply.get("fee", fee)) != fee, "the node serves a forged fee", "no false fee is served")
