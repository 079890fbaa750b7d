"""Restoring damaged producers, as their logs advise, leaves a chain that no option starts.

Every producer has lost the same dormant account from its state, for which the remedy is `restore`. Last
week's backup has that account, and the homes have all else. But `restore` does not mend one state with other
chunks, so it refuses, and names `--partial`. With that each goes back to the backup's block, and waits there,
asking for the `--trust-disk` that it has been given. With --control no state is damaged.
"""

from harness.addresses import as_stored, decode, someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.net import Net
from harness.runbook import restart
from harness.signing import Account, transfer

net = Net(4, block_time="50ms", settings=["chain.keep_blocks=16"])
nodes, signer = range(net.count), Account(net, 10**15)
for first in range(0, 3000, 500):
    signer.send(*(transfer(someone(str(i)), 1) for i in range(first, first + 500)))
assert net.reach(net.height() + 80)
net.json("backup", "--home", net.home(0), WORK / "backup")
assert net.reach(net.height() + 300)
paid = net.json("transfer", someone("ann"), 5)["height"]
assert net.reach(paid + 5)
net.kill(*nodes)
for i in [] if CONTROL else nodes:
    for pack in (net.home(i) / "data/chain").glob("state-*.pack"):
        data = bytearray(pack.read_bytes())
        while (at := data.find(as_stored(decode(someone("5")))) // 512 * 512) >= 0:
            data[at : at + 512] = bytes(512)
        pack.write_bytes(data)
    # A node leaves this when a read meets the damage.
    (net.home(i) / "data/chain/state-suspect").touch()
for i in nodes:
    if net.run("restore", "--home", net.home(i), WORK / "backup").returncode:
        net.restore(i, WORK / "backup", "--partial")
restart(net, nodes)
is_kept = until(lambda: net.get(f"/v1/accounts/{someone('ann')}").get("balance") == "5000000", 30)
say(f"the payment is in block {paid}:", net.states(), net.log(0, 2))
verdict(not is_kept, "the restored producers do not get back to their final payment", "the payment stands")
