"""`restore` plans on a mended state, cannot read what it has mended, and leaves the home unable to start.

A lone producer has given up a segment since its last backup. A sector of its state goes bad, under a dormant
account that the backup has too. The manual says that `restore` mends the one with the other. It begins to
write, and fails on that very chunk. So does every further try, with --partial too, and the node refuses to
start until one succeeds. With --control no sector is bad.
"""

from harness.addresses import as_stored, decode, someone
from harness.case import CONTROL, WORK, say, verdict
from harness.net import Net
from harness.signing import Account, transfer

net = Net(block_time="30ms", settings=["chain.keep_blocks=16"])
signer = Account(net, 10**15)
for first in range(0, 3000, 500):
    signer.send(*(transfer(someone(str(i)), 1) for i in range(first, first + 500)))
assert net.reach(net.height() + 80)
saved = net.json("backup", "--home", net.home(0), WORK / "backup")["final_height"]
assert net.reach(saved + 500)
net.stop()
net.files(0, "whole-*")[saved // 64 + 2].unlink()
net.up()
net.forget_missing(0)
assert net.reach(net.json("transfer", someone("ann"), 5)["height"] + 70)
net.stop()
for pack in [] if CONTROL else net.files(0, "state-*.pack"):
    data = bytearray(pack.read_bytes())
    while (at := data.find(as_stored(decode(someone("5")))) // 512 * 512) >= 0:
        data[at : at + 512] = bytes(512)
    pack.write_bytes(data)
    # A node leaves this when a read meets the damage.
    pack.with_name("state-suspect").touch()

words = ("restore", "--home", net.home(0), WORK / "backup")
is_restored = any(net.run(*words, *more).returncode == 0 for more in ([], [], ["--partial"]))
net.start(0, trust_disk=True)
state = net.ready(0, 30)
say(state, net.log(0))
if is_restored:
    say([net.get(f"/v1/accounts/{someone(it)}").get("balance") for it in ("5", "ann")])
verdict(not is_restored, f"no restore can finish, and the node ends with {state}", "a restore finishes")
