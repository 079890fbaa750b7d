"""Every disk is lost, and one of the last parcels of the continuous backup is gone. `restore` names its few
blocks as missing, and advises `--partial` to go on without them. That goes back to the backup's last state,
up to 1,024 blocks earlier, and drops all the sound, certified blocks between that and the damage, with a
payment among them. With --control the parcels after the damaged one are lost too, and more is restored.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.operating import await_backup, lose_disks, name_place
from harness.operators import Operators

place, payee = WORK / "place", someone("payee")
net = Operators(1, block_time="50ms", start=False)
name_place(net, 0, place)
net.up()
assert net.reach(250)
paid = net.json("transfer", payee, 5)["height"]
await_backup(net, 0, paid + 100)
lose_disks(net)

*_, damaged, later, last = sorted(it for it in place.glob("blocks/*/*") if "#" not in it.name)
assert int(damaged.name.split("_")[0]) > paid
for parcel in [damaged, later, last] if CONTROL else [damaged]:
    parcel.unlink()
say(f"the payment is in block {paid}, and {damaged.name} is lost")
assert net.run("restore", "--home", net.home(0), place).returncode
net.restore(0, "--partial", place)
net.edit(0, f'to = "{place}"', "")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready", net.log(0, 3)
verdict(net.balance(payee) == 0, "a payment from well before the damage is lost", "the payment is there")
